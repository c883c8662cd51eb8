#include "roles/etcd/member/certificate_register.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/pki/authority.h"
#include "plumbing/pki/certificate.h"

namespace ripplemap {
namespace {

TEST(CertificateRegister, ListsEachCertificateOfARevokedKeyThoughOnlyAnotherMembersDiskKnewIt) {
  const Authority authority;
  const Micros now = SystemClock().Now();
  const TemporaryFolder first, second;
  const Credentials leaked = authority.Issue({Role::kEtcd, "etcd-2"});
  const Holder holder = HolderOf(leaked.certificate).value_or(Holder());
  const Credentials next = authority.Issue(holder.identity, {}, kCertificateLifetime, holder.since);
  Credentials renewed = leaked;
  renewed.certificate = authority.Renew(leaked.certificate, now);
  WriteFile(first.path() / "original", leaked.certificate);
  Revocations revoked;
  {
    CertificateRegister before(first.path());
    before.Add(OwnCertificates(first.path() / "original", renewed));
    before.Add(OwnCertificates("", next));
    before.Save(revoked, next, now);
  }

  WriteFile(second.path() / "certificates", "damaged");
  CertificateRegister other(second.path());
  other.Add(CertificateRegister(first.path()).List());
  const auto is_listed = [&](const Credentials& one) {
    other.Save(revoked, next, now);
    return ReadFile(other.revoked_file()).find(absl::HexStringToBytes(SerialOf(one.certificate))) !=
           std::string::npos;
  };
  EXPECT_FALSE(is_listed(leaked));
  RevocationList list;
  *list.Add() = RevocationOf(holder);
  revoked.Add(list);
  EXPECT_TRUE(is_listed(leaked));
  std::filesystem::remove(other.revoked_file());
  EXPECT_TRUE(is_listed(renewed));
  EXPECT_FALSE(is_listed(next));
}

}  // namespace
}  // namespace ripplemap

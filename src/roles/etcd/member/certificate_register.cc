#include "roles/etcd/member/certificate_register.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "plumbing/pki/certificate.h"

namespace ripplemap {
namespace {

constexpr uint32_t kFormat = 1;
constexpr Micros kKeptExpired = 365 * kDay;  // in case a clock is fast

}  // namespace

SeenList OwnCertificates(const std::string& original_file, const Credentials& credentials) {
  std::vector<std::string> certificates = {credentials.certificate};
  for (const std::string& file :
       {original_file, credentials.followed.value_or(Credentials::Files()).certificate}) {
    try {
      certificates.push_back(FirstCertificate(ReadFile(file)));
    } catch (const Error& error) {
      LogDebug("can't read a certificate", {{"cause", error.what()}});  // as while its folder is replaced
    }
  }
  SeenList list;
  for (const std::string& certificate : certificates) {
    const std::optional<Holder> holder = HolderOf(certificate);
    if (!holder) continue;
    pb::SeenCertificate& seen = *list.Add();
    seen.set_serial(SerialOf(certificate));
    seen.set_role(std::string(RoleName(holder->identity.role)));
    seen.set_name(holder->identity.name);
    seen.set_since_us(holder->since);
    seen.set_expires_us(ValidityOf(certificate).expires);
  }
  return list;
}

CertificateRegister::CertificateRegister(std::filesystem::path folder) : folder_(std::move(folder)) {
  try {
    if (!exists(own_file())) return;
    pb::SeenCertificates saved;
    if (!saved.ParseFromString(ReadFile(own_file())) || saved.format() != kFormat)
      throw Error("{} is damaged, or a later release's", own_file().native());
    Add(saved.certificates());
  } catch (const std::exception& error) {
    LogWarning("the other members must tell which certificates are in use", {{"cause", error.what()}});
  }
}

void CertificateRegister::Add(const SeenList& certificates) {
  const absl::MutexLock lock(&mutex_);
  for (const pb::SeenCertificate& one : certificates) {
    if (!one.serial().empty() && std::ranges::all_of(one.serial(), absl::ascii_isxdigit) &&
        one.since_us() > 0)
      seen_.try_emplace(one.serial(), one);
  }
}

SeenList CertificateRegister::List() const {
  const absl::MutexLock lock(&mutex_);
  SeenList list;
  for (const auto& entry : seen_) *list.Add() = entry.second;
  return list;
}

void CertificateRegister::Save(const Revocations& revoked, const Credentials& signer, Micros now) {
  {
    const absl::MutexLock lock(&mutex_);
    std::erase_if(seen_, [&](const auto& entry) { return entry.second.expires_us() < now - kKeptExpired; });
  }
  pb::SeenCertificates all;
  all.set_format(kFormat);
  *all.mutable_certificates() = List();
  std::vector<std::string> serials;
  for (const pb::SeenCertificate& one : all.certificates()) {
    if (one.since_us() <= revoked.Through(one.role(), one.name())) serials.push_back(one.serial());
  }
  // Without the file, etcd would refuse everyone.
  if (listed_ != serials || !exists(revoked_file())) {
    WriteFileDurably(revoked_file(), ListOfRevoked(serials, signer));
    listed_ = serials;
  }
  if (std::string text = all.SerializeAsString(); text != saved_) {
    WriteFileDurably(own_file(), text);
    saved_ = std::move(text);
  }
}

}  // namespace ripplemap

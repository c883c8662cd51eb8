#include "plumbing/node/renewals.h"

#include <absl/strings/escaping.h>
#include <unistd.h>

#include "plumbing/base/clock.h"
#include "plumbing/base/durable_file.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "plumbing/config/config.h"
#include "plumbing/node/keyring.h"
#include "plumbing/rpc/rpc.h"
#include "proto/membership.grpc.pb.h"

namespace ripplemap {
namespace {

std::string AsGivenFile(const pb::Config& config) { return config.tls().authority() + ".as-given"; }

}  // namespace

bool IsUsableRenewal(const std::string& renewal, const std::string& certificate) {
  return IsRenewalOf(renewal, certificate) && ValidityOf(renewal).begins() <= SystemClock().Now();
}

std::filesystem::path RenewalFolder::FileFor(const std::string& certificate) const {
  return folder_ / (absl::BytesToHexString(KeyDigest(certificate)) + ".pem");
}

std::optional<std::string> RenewalFolder::Find(const std::string& certificate) const {
  std::optional<std::string> saved = ReadIfPresent(FileFor(certificate));
  return saved && IsUsableRenewal(*saved, certificate) ? saved : std::nullopt;
}

void RenewalFolder::Save(const std::string& renewal) const {
  if (ReadIfPresent(FileFor(renewal)) == renewal) return;
  CreateFolderDurably(folder_);
  WriteFileDurably(FileFor(renewal), renewal);
}

// Certificates are no secret, and the keyring checks their signatures, so anybody may answer.
void RecallRenewals(const pb::Config& config, Keyring& keyring) {
  for (const pb::Peer& controller : config.controllers()) try {
      const Micros now = SystemClock().Now();
      pb::Certificates expired;
      for (const std::string& due : keyring.Due(now)) {
        if (ValidityOf(due).expires <= now) expired.add_pems(due);
      }
      if (expired.pems().empty() || controller.join_address().empty()) return;
      pb::Certificates kept;
      pb::Membership::Stub stub(DialStranger(controller.join_address()));
      CheckRpc(stub.RecallRenewals(Within(kDialPatience).get(), expired, &kept), controller.name());
      for (const std::string& renewal : kept.pems()) {
        if (keyring.Trusts(renewal)) keyring.Take(renewal);
      }
    } catch (const std::exception& error) {
      LogWarning("can't fetch the renewal of an expired certificate", {{"cause", error.what()}});
    }
}

std::string AuthorityAsGiven(const pb::Config& config, const std::string& present) {
  const std::optional<std::string> given = ReadIfPresent(AsGivenFile(config));
  return given && IsRenewalOf(present, *given) ? *given : present;
}

void RenewInPlace(const pb::Config& config) {
  for (const std::string& file : {config.tls().authority(), config.tls().certificate()}) {
    const std::string certificate = ReadFile(file);
    if (SystemClock().Now() < ValidityOf(certificate).half_spent() || access(file.c_str(), W_OK) != 0)
      continue;
    pb::CheckInRequest request;
    request.add_renew(certificate);
    for (const pb::Peer& controller : config.controllers()) {
      if (controller.join_address().empty()) continue;
      try {
        pb::CheckInReply reply;
        pb::Membership::Stub stub(Dial(controller, Role::kController, LoadCredentials(config.tls())));
        CheckRpc(stub.CheckIn(Within(kSecond).get(), request, &reply), controller.name());
        if (reply.renewed().empty() || !IsUsableRenewal(reply.renewed(0), certificate)) continue;
        if (file == config.tls().authority())
          WriteFileDurably(AsGivenFile(config), AuthorityAsGiven(config, certificate));
        WriteFileDurably(file, reply.renewed(0));
        break;
      } catch (const Error& error) {
        LogDebug("a later command will renew the certificate", {{"cause", error.what()}});
      }
    }
  }
}

}  // namespace ripplemap

#include "roles/cluster/join.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "plumbing/base/clock.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/base/file.h"
#include "plumbing/config/config.h"
#include "plumbing/config/yaml.h"
#include "plumbing/pki/certificate.h"
#include "plumbing/pki/join_refusal.h"
#include "plumbing/rpc/rpc.h"
#include "proto/membership.grpc.pb.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

constexpr std::string_view kTokenPrefix = "rmj1.";
constexpr size_t kDigestBytes = 32;
constexpr Micros kCallTimeout = 20 * kSecond;
constexpr Micros kRetryPause = 500 * kMillisecond;

// The certificate with the pinned key, and nothing else that came with it.
std::optional<std::string> Pinned(const std::string& offered, const std::string& pin) try {
  return KeyDigest(offered) == pin ? std::optional(FirstCertificate(offered)) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

// One try at one controller. It says nothing secret until the controller has shown the authority's signature.
grpc::Status Ask(const std::string& address, const std::string& pin, const pb::JoinRequest& request,
                 pb::JoinReply& reply) {
  pb::AuthorityCertificate authority;
  grpc::Status status =
      pb::Membership::Stub(DialStranger(address)).GetAuthority(Within(kDialPatience).get(), {}, &authority);
  if (!status.ok()) return status;
  const std::optional<std::string> pinned = Pinned(authority.pem(), pin);
  if (!pinned) return {grpc::UNAVAILABLE, "it has another cluster's authority"};
  status = pb::Membership::Stub(Dial(address, {Role::kController, ""}, {.authority = *pinned}))
               .Join(Within(kCallTimeout).get(), request, &reply);
  if (status.ok()) reply.set_authority(Pinned(reply.authority(), pin).value_or(*pinned));
  return status;
}

pb::JoinReply AskAny(const std::vector<std::string>& controllers, const std::string& pin,
                     const pb::JoinRequest& request, Micros patience) {
  for (const std::string& address : controllers) {
    if (!Endpoint::Parse(address)) throw Error("--controller: expected ADDRESS:PORT, not {:?}", address);
  }
  for (const Micros deadline = SystemClock().Steady() + patience;; SleepFor(kRetryPause)) {
    std::vector<std::string> reasons;
    for (const std::string& address : controllers) {
      pb::JoinReply reply;
      const grpc::Status status = Ask(address, pin, request, reply);
      if (status.ok()) return reply;
      if (status.error_code() == grpc::INVALID_ARGUMENT) throw Error("{}", status.error_message());
      reasons.push_back(address + ": " + status.error_message());
    }
    if (SystemClock().Steady() >= deadline)
      throw Error("no controller can let this host join ({})", fmt::join(reasons, "; "));
  }
}

bool HasJoined(const fs::path& config_file, const std::string& pin) {
  if (!fs::exists(config_file)) return false;
  if (KeyDigest(ReadFile(LoadConfig(config_file).tls().authority())) == pin) return true;
  throw Error("{} is of another cluster, or of an authority that was replaced; add --again to replace it",
              config_file.native());
}

// What the operator has edited in an earlier config stays.
void KeepSettings(const fs::path& file, pb::Config& config) {
  if (!fs::exists(file)) return;
  pb::Config before;
  ParseYaml(ReadFile(file), file, before);
  config.set_metrics_listen(before.metrics_listen());
  config.set_data_dir(before.data_dir());
  config.set_log_level(before.log_level());
  *config.mutable_agent() = before.agent();
  config.mutable_agent()->set_joined(true);
}

}  // namespace

std::string FormatJoinToken(const pb::JoinToken& token) {
  return std::string(kTokenPrefix) + absl::WebSafeBase64Escape(token.SerializeAsString());
}

pb::JoinToken ParseJoinToken(std::string text) {
  std::erase_if(text, absl::ascii_isspace);
  pb::JoinToken token;
  std::string bytes;
  if (!text.starts_with(kTokenPrefix) ||
      !absl::WebSafeBase64Unescape(text.substr(kTokenPrefix.size()), &bytes) ||
      !token.ParseFromString(bytes) || token.seal().size() != kDigestBytes || token.controllers().empty())
    throw Error("that is not a whole join token; `ripplemap token` prints one, which begins with {}",
                kTokenPrefix);
  return token;
}

bool JoinCluster(const JoinOptions& options) {
  pb::JoinRequest request;
  std::vector<std::string> controllers = options.controllers;
  std::string pin;
  if (options.service_account_token_file.empty()) {
    const pb::JoinToken& token = *request.mutable_token() = ParseJoinToken(options.token);
    request.set_name(options.name);
    pin = token.pin();
    if (controllers.empty()) controllers.assign(token.controllers().begin(), token.controllers().end());
  } else {
    request.set_service_account_token(ReadFile(options.service_account_token_file, kMebibyte));
    absl::StripAsciiWhitespace(request.mutable_service_account_token());
    pin = KeyDigest(ReadFile(options.authority_file, kMebibyte));
  }

  const fs::path config_file = options.folder / "config.yaml";
  if (fs::exists(config_file) && !LoadConfig(config_file).has_agent())
    throw Error("--out: {} is not an agent's config", config_file.native());
  if (!options.again && HasJoined(config_file, pin)) return false;
  CreateFolderDurably(options.folder);
  const Descriptor lock = LockFolder(options.folder);
  // The name goes to this key, so it must outlast an answer that is lost.
  const fs::path pending = options.folder / "joining.key";
  const auto ask = [&] {
    if (!fs::exists(pending)) WriteFileDurably(pending, NewKey(), kSecretFile);
    request.set_key_request(KeyRequest(ReadFile(pending)));
    return AskAny(controllers, pin, request, options.patience);
  };
  pb::JoinReply reply;
  try {
    reply = ask();
  } catch (const Error& refusal) {
    if (refusal.what() != KeyIsRevoked(options.name)) throw;
    fs::remove(pending);
    reply = ask();
  }
  const std::string key = ReadFile(pending);
  CheckCredentials({.authority = reply.authority(), .certificate = reply.certificate(), .key = key});
  pb::Config& config = *reply.mutable_config();
  KeepSettings(config_file, config);
  const auto put = [&](const char* name, const std::string& content, mode_t mode) {
    WriteFileDurably(options.folder / name, content, mode);
    return name;
  };
  config.mutable_tls()->set_authority(put("authority.pem", reply.authority(), kPublicFile));
  config.mutable_tls()->set_certificate(put("certificate.pem", reply.certificate(), kPublicFile));
  config.mutable_tls()->set_key(put("key.pem", key, kSecretFile));
  WriteFileDurably(config_file, ToYaml(config));
  fs::remove(pending);
  return true;
}

}  // namespace ripplemap

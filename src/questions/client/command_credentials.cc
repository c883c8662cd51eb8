#include "questions/client/command_credentials.h"

#include "plumbing/base/durable_file.h"
#include "plumbing/base/log.h"
#include "plumbing/config/config.h"
#include "plumbing/node/renewals.h"
#include "plumbing/pki/notices.h"
#include "plumbing/rpc/notice_board.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

void RecallNotices(const DurableFile& file, const std::string& authority) try {
  pb::NoticeOffer saved;
  saved.ParseFromString(file.Load().value_or(""));
  for (const pb::Notice& notice : saved.notices()) HeldNotices().Take(notice, authority);
} catch (const Error& error) {
  LogWarning("can't read the revocations that earlier commands have heard of", {{"cause", error.what()}});
}

void SaveNotices(const DurableFile& file) try {
  pb::NoticeOffer saved;
  *saved.mutable_notices() = HeldNotices().List();
  fs::create_directories(file.path().parent_path());
  file.Save(saved.SerializeAsString());
} catch (const std::exception& error) {
  LogDebug("the next command must hear of the revocations again", {{"cause", error.what()}});
}

}  // namespace

fs::path StateFile(const pb::Config& config, const Credentials& credentials, std::string_view kind) {
  const std::string id = ClusterId(config, {.authority = AuthorityAsGiven(config, credentials.authority)});
  const std::string name = fmt::format("ripplemap/{}.{}", id, kind);
  if (const char* state = secure_getenv("XDG_STATE_HOME")) return fs::path(state) / name;
  if (const char* home = secure_getenv("HOME")) return fs::path(home) / ".local/state" / name;
  return {};
}

Credentials CommandCredentials(const pb::Config& config) {
  RenewInPlace(config);
  Credentials credentials = LoadCredentials(config.tls());
  const DurableFile file(StateFile(config, credentials, "revocations"));
  RecallNotices(file, credentials.authority);
  const std::string recalled = HeldNotices().Digest();
  SwapWithAll(HeldNotices(), DialAll(config.controllers(), Role::kController, credentials),
              config.controllers_size() / 2 + 1, credentials.authority, kSecond);
  if (HeldNotices().Digest() != recalled) SaveNotices(file);
  return credentials;
}

}  // namespace ripplemap

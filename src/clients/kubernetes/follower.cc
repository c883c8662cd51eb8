#include "clients/kubernetes/follower.h"

#include <algorithm>
#include <utility>

namespace ripplemap::kubernetes {
namespace {

constexpr int kPage = 500;
constexpr int kShrinking = 8;  // of pages, after one that is too long
// A server that sends nothing for this long has nothing waiting to be sent.
constexpr Micros kLull = 200 * kMillisecond;
constexpr Micros kPatience = 2 * Follower::kRound;
// A read that needs etcd's quorum. Without that, a server still serves watches, which stay silent.
constexpr const char* kQuorumRead = "/api/v1/namespaces/kube-system";

}  // namespace

std::string ListAll(ApiClient& api, const std::string& path, const std::function<void(const Json&)>& take,
                    std::string_view label_selector) {
  JsonParser parser;
  int limit = kPage;
  for (std::string rest;;) {
    std::string text;
    try {
      text = api.Call({.path = fmt::format("{}?limit={}&labelSelector={}{}", path, limit,
                                           Escaped(label_selector), rest)});
    } catch (const TooLong&) {
      if (limit == 1) throw;
      limit = std::max(limit / kShrinking, 1);
      continue;
    }
    const Json page = parser.Parse(text);
    const Json metadata = page["metadata"];
    if (metadata["resourceVersion"].Text().empty()) throw Error("the answer for {} is not a list", path);
    for (const Json& object : page["items"].Items()) take(object);
    if (metadata["continue"].Text().empty()) return metadata["resourceVersion"].String();
    rest = "&continue=" + Escaped(metadata["continue"].Text());
  }
}

Follower::Follower(ApiClient& api, std::string path, Sink sink, const Clock& clock,
                   std::string_view label_selector)
    : api_(api),
      path_(std::move(path)),
      label_selector_(label_selector),
      sink_(std::move(sink)),
      clock_(clock) {}

void Follower::Step() {
  const bool was_interrupted = std::exchange(interrupted_, true);
  if (was_interrupted && !version_.empty() && !ServerKnowsVersion()) version_.clear();
  if (version_.empty()) {
    List();
  } else {
    try {
      Watch();
    } catch (const Refusal& refusal) {
      if (refusal.status() != Refusal::kGone) throw;
      version_.clear();
    }
  }
  interrupted_ = false;
}

void Follower::List() {
  const Micros began = clock_.Now();
  sink_.lose_track();
  absl::flat_hash_set<std::string> listed;
  version_ = ListAll(
      api_, path_,
      [&](const Json& object) {
        uids_.insert(*listed.insert(object["metadata"]["uid"].String()).first);
        sink_.put(object);
      },
      label_selector_);
  for (const std::string& uid : uids_) {
    if (!listed.contains(uid)) sink_.remove(uid);
  }
  uids_ = std::move(listed);
  sink_.vouch(began);
}

void Follower::Watch() {
  const Micros began = clock_.Now();
  const Micros began_steady = clock_.Steady();
  const auto elapsed = [&] { return clock_.Steady() - began_steady; };
  std::optional<Micros> caught_up;  // these count from the start
  Micros waiting_since = 0;
  JsonParser parser;
  const std::string query = fmt::format(
      "?watch=true&allowWatchBookmarks=true&timeoutSeconds={}&resourceVersion={}{}", kRound / kSecond,
      Escaped(version_), label_selector_.empty() ? "" : "&labelSelector=" + Escaped(label_selector_));
  api_.CallForLines({.path = path_ + query, .patience = kPatience}, [&](std::string_view line) {
    const Json event = parser.Parse(line);
    const std::string_view type = event["type"].Text();
    const Json object = event["object"];
    if (type == "ERROR") throw Refusal(static_cast<int>(object["code"].Number()), object["message"].Text());
    const std::string uid = object["metadata"]["uid"].String();
    if (type == "BOOKMARK") {
      caught_up = 0;  // it was made during this watch, and waited behind all earlier changes
    } else {
      uids_.insert(uid);
      sink_.put(object);  // a deleted object's last state may be news too
    }
    if (type == "DELETED") {
      uids_.erase(uid);
      sink_.remove(uid);
    }
    version_ = object["metadata"]["resourceVersion"].Text();
    waiting_since = elapsed();
  });
  const Micros lasted = std::min(elapsed(), kRound);
  if (lasted - waiting_since >= kLull) caught_up = lasted - kLull;
  if (!caught_up) return;
  api_.Call({.path = kQuorumRead, .patience = kPatience});
  sink_.vouch(began + *caught_up);
}

// After etcd is restored from a backup, a watch from a later version waits in silence.
bool Follower::ServerKnowsVersion() {
  try {
    api_.Call(
        {.path = path_ + "?limit=1&resourceVersionMatch=NotOlderThan&resourceVersion=" + Escaped(version_),
         .patience = kPatience});
    return true;
  } catch (const Refusal& refusal) {
    if (refusal.status() != Refusal::kTimeout && refusal.status() != Refusal::kGone) throw;
    return false;
  }
}

}  // namespace ripplemap::kubernetes

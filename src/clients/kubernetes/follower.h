#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <string>

#include "clients/kubernetes/api_client.h"
#include "clients/kubernetes/json.h"
#include "plumbing/base/clock.h"

namespace ripplemap::kubernetes {

// Hands over every object of a collection as it is now, a page at a time. Returns the list's version.
std::string ListAll(ApiClient& api, const std::string& path, const std::function<void(const Json&)>& take,
                    std::string_view label_selector = "");

// Follows one collection, such as /api/v1/pods, by list and watch, and knows up to when it has every change.
// The API has no heartbeat, so each watch lasts only a few seconds, and its orderly end is the sign of life.
class Follower {
 public:
  static constexpr Micros kRound = 3 * kSecond;

  struct Sink {
    std::function<void(const Json& object)> put;
    std::function<void(const std::string& uid)> remove;
    // Every change that the server had made by then has been handed over.
    std::function<void(Micros time)> vouch;
    // A list begins. The next time that is vouched for says nothing of what came and went since the last.
    std::function<void()> lose_track;
  };

  Follower(ApiClient& api, std::string path, Sink sink, const Clock& clock,
           std::string_view label_selector = "");

  // Makes one list or one watch. If it throws Error, the next step goes on from there.
  void Step();

 private:
  void List();
  void Watch();
  bool ServerKnowsVersion();

  ApiClient& api_;
  const std::string path_;
  const std::string label_selector_;
  const Sink sink_;
  const Clock& clock_;
  std::string version_;  // empty while a list is needed
  bool interrupted_ = false;
  absl::flat_hash_set<std::string> uids_;
};

}  // namespace ripplemap::kubernetes

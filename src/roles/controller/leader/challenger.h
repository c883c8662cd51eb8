#pragma once

#include <optional>
#include <string>

#include "plumbing/base/clock.h"
#include "roles/controller/archive/archive.h"
#include "roles/controller/registry/registry.h"

namespace ripplemap::controller {

// Ends the claim of a leader that doesn't answer this controller, unless it answers a challenge in etcd. The
// lease would end it too, but etcd renews every lease when its own leader changes. Not thread-safe.
class Challenger {
 public:
  static constexpr Micros kTimeToAnswer = kSecond;

  // All must outlive it.
  Challenger(Registry& registry, Archive& archive, const Clock& clock)
      : registry_(registry), archive_(archive), clock_(clock) {}

  // Does what is due; call it many times a second, with the last claim seen in etcd. It may wait for a
  // silent controller. Returns whether it ended a claim.
  bool Step(const std::string& leader_token);

 private:
  bool IsSilent(const std::string& controller);

  Registry& registry_;
  Archive& archive_;
  const Clock& clock_;
  std::string suspect_;
  std::optional<Micros> challenged_at_;
};

}  // namespace ripplemap::controller

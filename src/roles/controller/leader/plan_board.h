#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "engine/catalog/catalog.h"
#include "plumbing/base/clock.h"
#include "proto/collector.pb.h"

namespace ripplemap::controller {

// The newest plan for each host, and the leader's licence to send it. Thread-safe.
//
// Plans are fresh only for kFreshness after the leader last asked etcd and learned that it leads and what
// the policy is. So whatever fails, no injector marks that long after a pause or a change of leader.
class PlanBoard {
 public:
  static constexpr Micros kFreshness = 1900 * kMillisecond;

  explicit PlanBoard(const Clock& clock) : clock_(clock) {}

  void Post(uint64_t term, std::shared_ptr<const Catalog> catalog, std::vector<pb::HostPlan> changed);
  // `asked_at` is by the steady clock, from before etcd was asked.
  void Vouch(const pb::Policy& policy, Micros asked_at);

  // The site's plans, cut down to the policy at once, without waiting for the mapper. With `paused` they have
  // no trials, and only let the injectors earn budget. Nothing if there are no fresh plans.
  std::optional<pb::PlanPush> MakePush(const std::string& site, bool paused);
  // What stands for that push, if it would have the same plans as the site's last one.
  std::optional<pb::PlanRenewal> MakeRenewal(const std::string& site, bool paused);

  // Null before the first Post.
  std::shared_ptr<const Catalog> catalog() const;

 private:
  struct Pushed {
    uint64_t serial = 0;
    bool paused = false;
  };

  void Restrict(bool paused, pb::InstancePlan& instance) const;

  const Clock& clock_;
  mutable std::mutex mutex_;
  uint64_t term_ = 0;
  uint64_t serial_ = 0;
  std::shared_ptr<const Catalog> catalog_;
  std::vector<pb::HostPlan> plans_;
  std::map<std::string, Pushed> pushed_;  // by site, since the plans or the policy last changed
  pb::Policy policy_;
  Micros fresh_until_ = 0;
};

}  // namespace ripplemap::controller

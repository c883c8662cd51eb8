// Follows the threads of the owners that the plan names, from just before a span begins until a little after
// each one's window in it. A span's windows are fixed before it begins, so none of its coins can move them.
// Only a fault, a pause, an exemption or the host's bound on events ends one early.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "plumbing/base/kernel_clocks.h"
#include "proto/plan.pb.h"
#include "proto/recording.pb.h"
#include "roles/agent/followed_span.h"
#include "roles/agent/owners/owners.h"
#include "roles/agent/threads/follower.h"

namespace ripplemap {

// Not thread-safe.
class Following {
 public:
  // The most kernel events in a span, of one process and of the host.
  static constexpr uint32_t kMostOfProcess = 300'000;
  static constexpr uint64_t kMostOfHost = 1'000'000;

  // `owners` must outlive it. Only Sensor::kOwners follows anything.
  Following(Sensor sensor, const Owners& owners);

  void SetPlan(const pb::HostPlan& plan);
  // Call it every few milliseconds. A plan that is no longer fresh begins no window.
  void Tick(const ClockReading& clocks, bool plan_is_fresh);
  // Call it once for each span, at its seal.
  FollowedSpan Take(SpanId span, const ClockReading& clocks);

  // For operators. It is empty unless the kernel has refused.
  const std::string& why_not() const { return why_not_; }
  Follower::Counts counts() const { return follower_ ? follower_->counts() : Follower::Counts(); }

 private:
  struct Window {
    FollowedProcess process;
    uint32_t key = 0;  // its owner's
    Offset until = 0;
    bool ended = false;
  };

  void Begin(SpanId span);
  // Returns whether any has ended just now.
  bool EndWindows(Micros now);
  void Attach();

  const Owners& owners_;
  std::optional<Follower> follower_;
  std::vector<pb::Recording::Follow> orders_;
  std::set<uint32_t> stopped_;  // the keys of the owners whose orders the leader has cut
  std::map<SpanId, std::vector<Window>> windows_;
  SpanId begun_ = 0;
  uint64_t events_before_ = 0;  // that span
  std::string why_not_;
};

}  // namespace ripplemap

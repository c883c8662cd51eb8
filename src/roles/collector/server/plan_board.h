#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "plumbing/base/clock.h"
#include "proto/collector.pb.h"
#include "roles/collector/store/disk.h"

namespace ripplemap {

// The plans that the leading controller last pushed. The highest fencing number is kept on disk, so that a
// restart doesn't let a deposed controller back in. Thread-safe.
class PlanBoard {
 public:
  // No push keeps a plan fresh for longer.
  static constexpr Micros kMaxFreshness = kMinute;

  struct Posting {
    // The same object for as long as the host's plan is unchanged. Null if it has none.
    std::shared_ptr<const pb::HostPlan> plan;
    uint64_t fence = 0;
    uint64_t serial = 0;
    Micros fresh_for = 0;
  };

  PlanBoard(Disk& disk, const Clock& clock);

  // Both throw Error while an earlier call is stuck on the disk.
  pb::PlanPushReply Push(const pb::PlanPush& push);
  pb::PlanPushReply Renew(const pb::PlanRenewal& renewal);
  Posting For(const std::string& host) const;
  uint64_t fence() const { return For({}).fence; }

 private:
  // Most hosts report to another collector, so a plan is parsed only when it is asked for.
  struct Plan {
    explicit Plan(std::string bytes) : shares(std::move(bytes)) {}

    std::string shares;
    std::once_flag once;
    pb::HostPlan joined;
  };
  using Plans = absl::flat_hash_map<std::string, std::shared_ptr<Plan>>;

  using Deadlines = google::protobuf::RepeatedPtrField<pb::CollectorTime>;

  Micros FreshUntil(Micros fresh_for, const Deadlines& deadlines) const;
  pb::PlanPushReply Admit(uint64_t fence, uint64_t serial) const;
  void CheckNotStuck() const;
  void SaveFence(uint64_t fence);

  Disk& disk_;
  const Clock& clock_;
  const uint64_t run_;
  std::mutex pushing_;  // to change the fields below takes both locks
  std::atomic<bool> saving_ = false;
  mutable std::mutex mutex_;
  Plans plans_;
  uint64_t fence_ = 0;
  uint64_t serial_ = 0;
  std::optional<uint64_t> plans_serial_;  // of the push that brought them
  Micros fresh_until_ = 0;
};

}  // namespace ripplemap

#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <optional>
#include <string>
#include <tuple>

#include "engine/health/call_timer.h"

namespace ripplemap {

inline constexpr Micros kHealthPeriod = 30 * kSecond;

// Counts one host's calls to services, by caller and callee.
//
// The kernel names no owner for a connection that failed. So a refusal counts for a service only if nothing
// else on the host has called that callee in the last hour.
class HealthMeter {
 public:
  // Null unless the agent has timed the channel itself.
  using AgentsTimes = std::function<const pb::CallCounts*(const Channel&)>;

  // Returns the counts once in each kHealthPeriod.
  std::optional<pb::HealthPeriod> Add(const HostSpan& span, const AgentsTimes& agents_times = {});

 private:
  struct Caller {
    CallTimer timer;
    SpanId called = 0;
  };

  ServiceId OnlyCallerOf(ServiceId callee) const;

  // By callee, caller, and the owner's name if it is no service.
  absl::btree_map<std::tuple<ServiceId, ServiceId, std::string>, Caller> callers_;
  absl::btree_map<std::pair<ServiceId, ServiceId>, pb::CallCounts> counts_;  // by caller and callee
  Micros covered_ = 0;
};

}  // namespace ripplemap

#pragma once

#include <optional>
#include <set>

#include "engine/recording/route_names.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// What a host's agent has worked out for one span, as far as the catalog bears out the names that it used.
class AgentsWork {
 public:
  // The span must outlive it.
  explicit AgentsWork(const HostSpan& span);

  // Its clock, logs and sums.
  pb::HostPulses TakePulses() { return std::move(pulses_); }
  bool ignores_interfaces() const { return pulses_.ignores_interfaces(); }
  // False for an earlier release's, for a flow exporter's span, and if the agent has misnamed some traffic.
  bool CanSum() const { return lacking_.has_value(); }
  bool HasSummed(ServiceId service) const;
  // The latencies of all of an outbound channel's calls, or null.
  const pb::CallCounts* TimesOf(const Channel& channel) const;

 private:
  const HostSpan& span_;
  pb::HostPulses pulses_;
  RouteNames names_;
  std::optional<std::set<ServiceId>> lacking_;
};

}  // namespace ripplemap

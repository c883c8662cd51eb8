#pragma once

#include <optional>
#include <set>

#include "engine/health/health_meter.h"
#include "engine/recording/route_names.h"

namespace ripplemap {

// What a host's agent has worked out for one span, as far as the catalog bears out the names that it used.
class AgentsWork {
 public:
  explicit AgentsWork(const HostSpan& span);

  bool ignores_interfaces() const { return notes_.ignores_interfaces(); }
  // The latencies of all of an owner's calls to a service, or null. The unknown owner has no `callers`.
  const pb::CallCounts* TimesOf(ServiceId callee, std::span<const ServiceId> callers) const;
  // It refers to this.
  HealthMeter::Told ForHealth() const;

 private:
  pb::AgentNotes notes_;
  RouteNames names_;
  EndedPorts ended_;
  std::optional<std::set<ServiceId>>
      lacking_;  // none if the agent has timed nothing, or has misnamed some calls
};

}  // namespace ripplemap

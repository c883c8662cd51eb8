#pragma once

#include <optional>
#include <set>

#include "engine/recording/route_names.h"

namespace ripplemap {

// What a host's agent has worked out for one span, as far as the catalog bears out the names that it used.
class AgentsWork {
 public:
  // The span must outlive it.
  explicit AgentsWork(const HostSpan& span);

  bool ignores_interfaces() const { return notes_.ignores_interfaces(); }
  // The latencies of all of an outbound channel's calls, or null.
  const pb::CallCounts* TimesOf(const Channel& channel) const;

 private:
  const HostSpan& span_;
  pb::AgentNotes notes_;
  RouteNames names_;
  std::optional<std::set<ServiceId>>
      lacking_;  // none if the agent has timed nothing, or has misnamed some calls
};

}  // namespace ripplemap

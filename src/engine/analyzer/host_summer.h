#pragma once

#include <map>
#include <set>

#include "engine/pulse/slot_summer.h"
#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Sums the latencies of some of one host's services by slot. An agent does so for its busy ones, and the
// analyzer for the others.
class HostSummer {
 public:
  // Adds an instance for each of the services that took requests. It forgets what it has learned of any
  // other.
  void Sum(const HostSpan& span, Offset first_slot_at, const std::set<ServiceId>& services,
           pb::HostPulses& pulses);

 private:
  std::map<ServiceId, SlotSummer> summers_;
};

// As Served::untimed_calls.
bool HasUntimedCalls(ServiceId service, const HostSpan& span);

}  // namespace ripplemap

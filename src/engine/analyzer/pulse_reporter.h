#pragma once

#include <set>

#include "engine/analyzer/agents_work.h"
#include "engine/analyzer/call_teller.h"
#include "engine/analyzer/host_summer.h"
#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Makes the part of one host's reports that pulses need. It passes on the agent's logs and sums, sums
// the latencies that the agent hasn't, and tells who may call whom.
class PulseReporter {
 public:
  // `span` must be complete, and later than the last. The `busy` services are left to an agent that can sum.
  pb::HostPulses Report(const Catalog& catalog, const HostSpan& span, const std::set<ServiceId>& busy,
                        AgentsWork& agents);
  // The services that want sums, as of that span.
  const std::set<ServiceId>& timed() const { return timed_; }

 private:
  CallTeller calls_;
  std::set<ServiceId> timed_;
  HostSummer summer_;
};

}  // namespace ripplemap

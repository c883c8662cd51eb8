#pragma once

#include <map>
#include <optional>
#include <vector>

#include "engine/analyzer/call_teller.h"
#include "engine/pulse/slot_summer.h"
#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Makes the part of one host's reports that pulses need. It passes on the agent's logs, sums each instance's
// latencies by slot, and tells who may call whom.
class PulseReporter {
 public:
  // `span` must be complete, and later than the last.
  pb::HostPulses Report(const Catalog& catalog, const HostSpan& span);

 private:
  void SumLatencies(const HostSpan& span, pb::HostPulses& pulses);

  CallTeller calls_;
  std::map<ServiceId, SlotSummer> summers_;
  Offset first_slot_at_ = 0;
  std::optional<SpanId> first_slot_found_;
};

}  // namespace ripplemap

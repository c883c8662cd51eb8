#pragma once

#include <map>
#include <optional>
#include <vector>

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
  // Returns whether any is new.
  bool NoteCalls(const Catalog& catalog, const HostSpan& span);
  void TellCalls(SpanId span, pb::HostPulses& pulses);
  bool MayCall(ServiceId service) const;
  void SumLatencies(const HostSpan& span, pb::HostPulses& pulses);

  // By callers and callee, as in pb::HostPulses::Calls: the last span with such a call.
  std::map<std::vector<ServiceId>, std::map<ServiceId, SpanId>> calls_;
  SpanId calls_told_ = 0;
  std::map<ServiceId, SlotSummer> summers_;
  Offset first_slot_at_ = 0;
  std::optional<SpanId> first_slot_found_;
};

}  // namespace ripplemap

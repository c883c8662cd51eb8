#include "roles/agent/pulse_logs.h"

#include "engine/pulse/pulser_io.h"

namespace ripplemap {

void PulseLogs::Add(const Event& event) {
  if (event.kind != kEventSlot && event.kind != kEventPulse) return;
  Span& span = spans_[event.slot.span];
  PulseLog& log = span.logs[event.slot.service];
  if (event.kind == kEventSlot) return LogSlot(event.slot, log);
  PulseLog::Mark& mark = MarkAt(event.slot.slot, log);
  mark.requests += event.extra_turn != 0 ? 0 : 1;
  mark.held += event.detail != kPulsePassed ? 1 : 0;
  log.costs.charged += event.detail == kPulseCharged ? 1 : 0;
  if (event.marked != 0) span.holds.push_back({event.time_ns, event.slot.service, event.slot.slot});
}

std::map<ServiceId, PulseLog> PulseLogs::Take(SpanId span,
                                              const std::function<uint16_t(uint64_t time_ns)>& held_us) {
  Span taken = std::move(spans_[span]);
  spans_.erase(spans_.begin(), spans_.upper_bound(span));
  for (const Hold& hold : taken.holds)
    MarkAt(hold.slot, taken.logs[hold.service]).held_us += held_us(hold.time_ns);
  return std::move(taken.logs);
}

}  // namespace ripplemap

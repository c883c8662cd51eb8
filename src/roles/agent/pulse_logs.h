#pragma once

#include <functional>
#include <map>
#include <vector>

#include "engine/pulse/slots.h"
#include "roles/agent/kernel/bpf/shared.h"

namespace ripplemap {

// Gathers the slots in which a host's instances took part, and what they held. Not thread-safe.
class PulseLogs {
 public:
  // It passes over all but kEventSlot and kEventPulse. They may come in any order.
  void Add(const Event& event);

  // One log for each service that had an order and a request in the span. Earlier spans are forgotten.
  // `held_us` tells how long the request with an event's time waited.
  std::map<ServiceId, PulseLog> Take(SpanId span, const std::function<uint16_t(uint64_t time_ns)>& held_us);

 private:
  struct Hold {
    uint64_t time_ns = 0;
    ServiceId service = kNoService;
    uint16_t slot = 0;
  };
  struct Span {
    std::map<ServiceId, PulseLog> logs;
    std::vector<Hold> holds;
  };

  std::map<SpanId, Span> spans_;
};

}  // namespace ripplemap

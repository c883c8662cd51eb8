#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <vector>

#include "engine/span/host_span.h"

namespace ripplemap {

// Finds the client hosts whose requests come on a timer. Other timers may run in step with those, so what an
// owner does while it is idle says nothing of what else it does during them.
class TimerWatch {
 public:
  // Takes an inbound channel, and tells for each of its peers whether it may be such a host.
  std::vector<bool> Add(SpanId span, const Channel& channel);

 private:
  struct Rhythm {
    Micros last = 0;
    std::array<Micros, 3> gaps{};  // the newest first
    float repeating = 1;           // the share of recent gaps that were like one of those before them
  };

  absl::flat_hash_map<std::pair<ServiceId, HostId>, Rhythm> clients_;
};

}  // namespace ripplemap

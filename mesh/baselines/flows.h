#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "engine/span/host_span.h"

namespace ripplemesh::baselines {

// A request and its reply. The published methods were made for connections, and take each as one.
struct Flow {
  ripplemap::Micros start = 0;
  std::optional<ripplemap::Micros> end;
  ripplemap::ServiceId service = 0;
  bool local = false;
};

// One host's flows in one span, by rising start. Times are the span's start plus the records' offsets.
struct Flows {
  std::vector<Flow> inbound;
  std::vector<Flow> outbound;
};

// A reply ends the oldest flow that is open on its connection.
Flows PairMessages(const ripplemap::HostSpan& span);

}  // namespace ripplemesh::baselines

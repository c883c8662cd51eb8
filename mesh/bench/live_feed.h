#pragma once

#include <optional>

#include "mesh/bench/agents.h"
#include "mesh/bench/traffic.h"

namespace ripplemesh::bench {

// Simulated traffic that follows the plans which its agents are given. Both must outlive it. One thread at a
// time may call it, beside the one that sends.
class LiveFeed {
 public:
  LiveFeed(Traffic& traffic, Agents& agents) : traffic_(traffic), agents_(agents) {}

  // Encodes one span while it simulates the next.
  SpanFeed Next();

 private:
  Traffic& traffic_;
  Agents& agents_;
  std::optional<sim::SealedSpan> simulated_;
};

// How overdue the first batch is of a span that began at that steady time; negative if it is not yet due.
ripplemap::Micros Overdue(ripplemap::Micros span_start);

}  // namespace ripplemesh::bench

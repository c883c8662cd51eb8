#pragma once

#include <optional>
#include <span>

#include "engine/depends/exchanges.h"
#include "engine/pulse/slots.h"

namespace ripplemap {

// Sums the times of one instance's calls to one callee, or of its own requests, for the gain's upper bound.
// Unlike a remainder, such a time needs no guess of which request made the call, or of when it met a hold.
class TimeSummer {
 public:
  // For each channel of a span. Adds to `begun` and `carried`, and to the counts of turns.
  void Add(const Channel& channel, std::span<const Exchange> exchanges, Offset first_slot_at,
           std::span<SlotSum, kSlotsPerSpan> slots, StreamTotals& totals);
  void EndSpan();

 private:
  float count_ = 0;  // these two fade
  float sum_ms_ = 0;
  std::optional<float> mean_ms_;  // as it was before the span
};

}  // namespace ripplemap

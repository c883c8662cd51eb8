#pragma once

#include <array>
#include <span>

#include "engine/pulse/exchanges.h"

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
  struct Bin {
    float count = 0;
    float ms = 0;
  };

  std::array<Bin, 32> bins_{};  // they fade
  float mean_ms_ = 0;
  float longest_ms_ = 0;  // to which slower ones are cut; 0 until it has seen enough
};

}  // namespace ripplemap

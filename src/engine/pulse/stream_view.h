#pragma once

#include <array>

#include "engine/pulse/slots.h"

namespace ripplemap {

// What earlier spans showed of a stream. It fades.
struct StreamPast {
  StreamTotals totals;
  float spans = 0;
  float usual_late = 0;
  // Limits on a slot's values, as StreamView gives them.
  float lowest_narrow = 0;
  float highest_wide = 0;
  float largest_rest = 0;
  float largest_slower = 0;
};

// One span of a stream, as all tests of it read it.
class StreamView {
 public:
  // Adds the span to `past`, of which the view copies the earlier state. Keeps `stream`.
  StreamView(const CallStream& stream, StreamPast& past);

  const CallStream& stream() const { return stream_; }
  const StreamTotals& totals() const { return stream_.totals; }
  const StreamPast& past() const { return past_; }
  const SlotSum& operator[](size_t slot) const { return slots_[slot]; }
  // The recent level of SlotSum::late, from slots that no pulse in this one can have reached.
  float UsualLate(size_t slot) const { return usual_late_[slot]; }

  // In estimates of the gain, a slot counts for no more than this weight, so that a rush can't widen them.
  float fullest() const { return fullest_; }
  float Damping(size_t slot) const { return fullest_ / std::max(fullest_, slots_[slot].weight); }
  // The damped excess of a slot, alone and with its neighbours.
  float Narrow(size_t slot) const { return Damping(slot) * slots_[slot].excess; }
  float Wide(size_t slot) const;

 private:
  const CallStream& stream_;
  StreamPast past_;
  bool whole_;
  float fullest_;
  std::array<SlotSum, kSlotsPerSpan> slots_{};
  std::array<float, kSlotsPerSpan> usual_late_{};
};

}  // namespace ripplemap

#pragma once

#include <array>

#include "engine/pulse/slots.h"

namespace ripplemap {

// What earlier spans showed of a stream. It fades.
struct StreamPast {
  StreamTotals totals;
  float spans = 0;
};

// One span of a stream, as all tests of it read it.
class StreamView {
 public:
  using BySlot = std::array<float, kSlotsPerSpan>;

  // Adds the span to `past`. Keeps `stream`.
  StreamView(const CallStream& stream, StreamPast& past);

  const CallStream& stream() const { return stream_; }
  const StreamTotals& totals() const { return stream_.totals; }
  const SlotSum& operator[](size_t slot) const { return slots_[slot]; }

  // In estimates of the gain, a slot counts for no more than this weight, so that a rush can't widen them.
  float Damping(size_t slot) const { return fullest_ / std::max(fullest_, slots_[slot].weight); }
  // It has the later calls, since one that waits for a tick can swallow a hold.
  float Narrow(size_t slot) const { return Damping(slot) * (slots_[slot].excess + slots_[slot].later); }
  float most_by_holds() const;  // that one for each remainder adds to it
  // The excess of all calls that were under way in each slot or beside it, made up for the untimed ones. So
  // it has all that a mark there added, though clocks differ.
  const BySlot& around() const { return around_; }
  float around_by_holds() const { return around_by_holds_; }  // about the most that holds add to it

 private:
  const CallStream& stream_;
  float fullest_;
  std::array<SlotSum, kSlotsPerSpan> slots_{};
  BySlot around_{};
  float around_by_holds_ = 0;
};

}  // namespace ripplemap

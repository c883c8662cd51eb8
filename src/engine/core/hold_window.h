#pragma once

#include "engine/core/lag_law.h"
#include "engine/core/stream.h"

namespace ripplemap {

// Counts the outputs that come while a hold lasts. Held work has done nothing until the hold is over, so it
// can't have got in an output's way, at a lock, a queue or an event loop.
//
// It can still hasten an output that doesn't wait for it. An event loop rounds its timeouts up to whole
// milliseconds, some of them twice, and runs the timers that are due whenever a message wakes it. So a sham
// counts only its first millisecond, and a mark also the time in which those outputs would have left anyway.
// If a mark still has fewer, some were waiting for the input, for a worker that blocks on it, or for a loop
// that sleeps until it comes. In each case a slow input makes a slow output.
class HoldWindow {
 public:
  static constexpr Offset kAfterSham = kMillisecond;  // at most
  static constexpr Offset kHastened = 1250;
  static constexpr Offset kAfterMark = kAfterSham + kHastened;

  // Whether a trial with this hold tells anything.
  static bool Fits(Offset hold) { return hold > kHastened; }
  // The outputs from `first` up to, but not including, `end` count.
  struct Bounds {
    Offset first = 0;
    Offset end = 0;
  };
  static Bounds Of(const Stream& input, const Flip& flip);

  explicit HoldWindow(const LagLaw& law, Offset hold = kAfterMark);

  // The log likelihood ratio of "held" to "not held". It falls with each output, wherever that comes.
  double Score(size_t outputs) const;
  // As LagLaw::Information().
  double Information() const;

 private:
  double caused_;     // the chance of one that the input causes
  double by_chance_;  // the mean number of others
};

}  // namespace ripplemap

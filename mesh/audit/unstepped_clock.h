// Lengths of time must be measured on a clock that nobody can set, but packets are stamped with the time of
// day.
#pragma once

#include <vector>

#include "plumbing/base/time.h"

namespace ripplemesh {

using ripplemap::Micros;

// The time of day as it would be had it not been stepped since this process first asked.
Micros UnsteppedNow();

// How far the time of day is ahead of that.
Micros ClockStep();

// A stretch of unstepped time in which the time of day was `step` ahead of it.
struct ClockStay {
  Micros from = 0;
  Micros until = 0;
  Micros step = 0;
};

// Remembers the steps of the time of day, from frequent looks at it. Not thread-safe.
class StepLog {
 public:
  StepLog(Micros now, Micros step) : stays_{{now, now, step}} {}

  void Look(Micros now, Micros step);
  // The step that was in force when the clock gave `stamp`, which was shortly before the last look. A step
  // that is shorter than that delay may be misplaced.
  Micros StepAt(Micros stamp) const;
  // Each step happened in the gap between two of them.
  const std::vector<ClockStay>& stays() const { return stays_; }

 private:
  std::vector<ClockStay> stays_;
};

}  // namespace ripplemesh

#pragma once

#include "engine/span/message.h"

namespace ripplemap {

// Follows how far one clock is ahead of another, from events that both have stamped. The difference is taken
// to be an offset that drifts at a steady rate, and a Kalman filter estimates the two. One stamp that is far
// off is ignored. Several in a row mean that a clock was set, and the offset is then taken from the last.
class ClockFit {
 public:
  // `at` is by the second clock, and should rise from call to call.
  void Add(Micros at, Offset ahead);

  // Whether it has had stamps lately enough to be right within a few milliseconds.
  bool IsSure(Micros at) const;
  // 0 until it has had a stamp.
  Offset AheadAt(Micros at) const;

 private:
  void Restart(Micros at, Offset ahead);

  Micros at_ = 0;      // of the last stamp that it believed
  double offset_ = 0;  // in microseconds, at that time
  double drift_ = 0;   // in microseconds a second
  // Their variances and covariance, and the variance of one stamp.
  double offset_doubt_ = 0;
  double drift_doubt_ = 0;
  double shared_doubt_ = 0;
  double noise_ = 0;
  int misses_ = 0;  // in a row
};

}  // namespace ripplemap

#pragma once

#include <numeric>
#include <utility>

#include "plumbing/base/time.h"

namespace ripplemap::netflow {

// Measures the step in which an exporter's clock really moves, whatever its fields' unit: the greatest common
// divisor of the gaps between successive starts, over the last whole run of 32 gaps.
class TickMeter {
 public:
  // The coarsest tick that can time a hold of a few milliseconds.
  static constexpr Micros kFine = kMillisecond;

  void Add(Micros start) {
    const Micros gap = start - std::exchange(last_, start);
    if (gap == 0 || gap == start) return;
    if (current_ == 0 || current_ > kFine) current_ = std::gcd(current_, gap);
    if (++gaps_ % kWindow == 0) previous_ = std::exchange(current_, 0);
  }

  // 0 until measured. A fine tick is only known to be at most kFine.
  Micros tick() const { return previous_ != 0 ? previous_ : current_; }
  // Unlike !fine(), this waits for a whole run of gaps.
  bool coarse() const { return previous_ > kFine; }
  bool fine() const { return tick() != 0 && tick() <= kFine; }

 private:
  static constexpr unsigned kWindow = 32;

  Micros last_ = 0;
  Micros current_ = 0;
  Micros previous_ = 0;
  unsigned gaps_ = 0;
};

}  // namespace ripplemap::netflow

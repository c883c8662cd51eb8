#include "mesh/audit/unstepped_clock.h"

#include <cstdlib>

#include "plumbing/base/kernel_clocks.h"

namespace ripplemesh {
namespace {

// Above the error of reading two clocks.
constexpr Micros kSmallestStep = 100;

Micros FirstOffset() {
  static const Micros kOffset = ripplemap::ReadClocks().wall_offset;
  return kOffset;
}

}  // namespace

Micros UnsteppedNow() { return FirstOffset() + ripplemap::MonotonicNow(); }

Micros ClockStep() { return ripplemap::ReadClocks().wall_offset - FirstOffset(); }

void StepLog::Look(Micros now, Micros step) {
  if (std::abs(step - stays_.back().step) >= kSmallestStep) stays_.push_back({now, now, step});
  stays_.back().until = now;
}

Micros StepLog::StepAt(Micros stamp) const {
  const ClockStay& last = stays_.back();
  if (stays_.size() == 1) return last.step;
  const ClockStay& before = stays_[stays_.size() - 2];
  const Micros time = stamp - last.step;
  return time >= before.until && time <= last.until + kSmallestStep ? last.step : before.step;
}

}  // namespace ripplemesh

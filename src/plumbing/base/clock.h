#pragma once

#include <atomic>
#include <stop_token>

#include "plumbing/base/time.h"

namespace ripplemap {

// A source of time. Any thread may call it.
class Clock {
 public:
  virtual ~Clock() = default;
  // The time of day, which can jump either way.
  virtual Micros Now() const = 0;
  // Time from an arbitrary start. It never goes back, and goes on while the machine is suspended.
  virtual Micros Steady() const = 0;
};

const Clock& SystemClock();

// A clock that moves only when told.
class ManualClock final : public Clock {
 public:
  explicit ManualClock(Micros now = 0) : now_(now) {}
  Micros Now() const override { return now_; }
  Micros Steady() const override { return now_; }
  void Advance(Micros by) { now_ += by; }

 private:
  std::atomic<Micros> now_;
};

// Sleeps in real time. Returns false, at once, if a stop is or has been requested.
bool SleepFor(Micros duration, const std::stop_token& stop = {});

}  // namespace ripplemap

#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "plumbing/base/time.h"

namespace ripplemesh {

// A stretch of time, by the clock of UnsteppedNow, in which a CPU ran nothing that was due.
struct Stall {
  ripplemap::Micros from = 0;
  ripplemap::Micros until = 0;
  int cpu = 0;
};

// Whether the caller, and so the probe, may run on more than one.
bool HasSecondCpu();

// Watches each CPU that the caller may run on, with a real-time thread that does nothing but sleep. What
// makes that thread late is the machine's fault, and no program's.
class TimerProbe {
 public:
  // Throws Error without the right to real-time priority. At a low one, it also waits for busy threads.
  // A stall is measured short by up to `sleep`.
  explicit TimerProbe(int priority = 90, ripplemap::Micros sleep = ripplemap::kMillisecond);

  std::vector<Stall> Finish();
  // When the kernel's tick was overdue. One CPU counts the ticks for all, so a stall of any may do that, and
  // TCP's timers that are set meanwhile run short. Call it after Finish.
  const std::vector<Stall>& late_ticks() const { return late_ticks_; }

 private:
  void Watch(int cpu, const std::stop_token& stop);

  const ripplemap::Micros sleep_;
  std::mutex mutex_;
  std::vector<Stall> stalls_;
  std::vector<Stall> late_ticks_;
  std::vector<std::jthread> threads_;
};

}  // namespace ripplemesh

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
  explicit TimerProbe(int priority = 90);

  std::vector<Stall> Finish();

 private:
  void Watch(int cpu, const std::stop_token& stop);

  std::mutex mutex_;
  std::vector<Stall> stalls_;
  std::vector<std::jthread> threads_;
};

}  // namespace ripplemesh

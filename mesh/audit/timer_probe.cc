#include "mesh/audit/timer_probe.h"

#include <pthread.h>
#include <sched.h>

#include <chrono>

#include "mesh/audit/unstepped_clock.h"
#include "plumbing/base/error.h"

namespace ripplemesh {
namespace {

// A stall is measured short by up to this much.
constexpr Micros kSleep = 1000;
constexpr Micros kShortestStall = 150;  // above the ordinary cost of waking

}  // namespace

bool HasSecondCpu() {
  cpu_set_t allowed;
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 && CPU_COUNT(&allowed) > 1;
}

TimerProbe::TimerProbe(int priority) {
  const sched_param rank = {.sched_priority = priority};
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (!CPU_ISSET(cpu, &allowed)) continue;
    const pthread_t thread =
        threads_.emplace_back([this, cpu](const std::stop_token& stop) { Watch(cpu, stop); }).native_handle();
    cpu_set_t only;
    CPU_ZERO(&only);
    CPU_SET(cpu, &only);
    if (pthread_setaffinity_np(thread, sizeof only, &only) != 0 ||
        pthread_setschedparam(thread, SCHED_FIFO, &rank) != 0) {
      throw ripplemap::Error("the timer probe needs real-time priority (CAP_SYS_NICE)");
    }
  }
}

void TimerProbe::Watch(int cpu, const std::stop_token& stop) {
  Micros woke = UnsteppedNow();
  while (!stop.stop_requested()) {
    const Micros due = woke + kSleep;
    std::this_thread::sleep_for(std::chrono::microseconds(kSleep));
    woke = UnsteppedNow();
    if (woke - due < kShortestStall) continue;
    const std::scoped_lock lock(mutex_);
    stalls_.push_back({.from = due, .until = woke, .cpu = cpu});
  }
}

std::vector<Stall> TimerProbe::Finish() {
  threads_.clear();
  return std::move(stalls_);
}

}  // namespace ripplemesh

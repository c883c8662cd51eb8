#include "mesh/audit/timer_probe.h"

#include <pthread.h>
#include <sched.h>

#include <chrono>
#include <ctime>
#include <utility>

#include "mesh/audit/unstepped_clock.h"
#include "plumbing/base/error.h"

namespace ripplemesh {
namespace {

constexpr Micros kShortestStall = 150;  // above the ordinary cost of waking

// Reads the clock that moves only with the kernel's tick, or its step.
Micros Coarse(int (*read)(clockid_t, timespec*)) {
  timespec time{};
  read(CLOCK_MONOTONIC_COARSE, &time);
  return time.tv_sec * ripplemap::kSecond + time.tv_nsec / 1000;
}

}  // namespace

bool HasSecondCpu() {
  cpu_set_t allowed;
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 && CPU_COUNT(&allowed) > 1;
}

TimerProbe::TimerProbe(int priority, Micros sleep) : sleep_(sleep) {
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
  const Micros tick = Coarse(clock_getres);
  Micros ticked = Coarse(clock_gettime);
  Micros tick_due = woke + tick;
  while (!stop.stop_requested()) {
    const Micros due = woke + sleep_;
    std::this_thread::sleep_for(std::chrono::microseconds(sleep_));
    const Micros slept = std::exchange(woke, UnsteppedNow());
    if (const Micros now = Coarse(clock_gettime); std::exchange(ticked, now) != now) {
      const std::scoped_lock lock(mutex_);
      if (slept > tick_due) late_ticks_.push_back({.from = tick_due, .until = slept, .cpu = cpu});
      tick_due = woke + tick;
    }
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

#include "roles/agent/kernel/detour.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "plumbing/base/clock.h"
#include "plumbing/base/kernel_clocks.h"

namespace ripplemap {
namespace {

constexpr Micros kBeat = 250;
constexpr Micros kStuck = 3 * kBeat;
constexpr sched_param kHighest = {.sched_priority = 99};
constexpr sched_param kNextHighest = {.sched_priority = 98};
constexpr sched_param kOrdinary = {};

// Runs `step` at each beat, ahead of all else on those CPUs, or never if that isn't allowed.
std::jthread StartBeating(const cpu_set_t& cpus, std::function<void()> step) {
  std::jthread thread([step = std::move(step)](const std::stop_token& stop) {
    for (; !stop.stop_requested(); SleepFor(kBeat)) step();
  });
  if (pthread_setaffinity_np(thread.native_handle(), sizeof cpus, &cpus) != 0 ||
      pthread_setschedparam(thread.native_handle(), SCHED_FIFO, &kHighest) != 0) {
    return {};
  }
  return thread;
}

}  // namespace

void RunWithDetour(const std::function<void()>& work) {
  cpu_set_t all;
  if (sched_getaffinity(0, sizeof all, &all) != 0 || CPU_COUNT(&all) < 2 ||
      sched_getscheduler(0) != SCHED_OTHER) {
    work();
    return;
  }
  cpu_set_t here;
  CPU_ZERO(&here);
  CPU_SET(sched_getcpu(), &here);
  cpu_set_t others;
  CPU_XOR(&others, &all, &here);

  const pid_t worker = gettid();
  const auto lower = [&] { sched_setscheduler(worker, SCHED_OTHER, &kOrdinary); };
  const absl::Cleanup restore = [&] {
    lower();
    sched_setaffinity(0, sizeof all, &all);
  };
  std::atomic<Micros> last_beat = MonotonicNow();
  std::atomic<bool> raised = false;
  // It shares the worker's CPU, so it runs as soon as any other thread could.
  const std::jthread pulse = StartBeating(here, [&] {
    last_beat = MonotonicNow();
    if (raised.exchange(false)) lower();
  });
  std::jthread watch;
  if (pulse.joinable() && sched_setaffinity(0, sizeof here, &here) == 0) {
    watch = StartBeating(others, [&] {
      if (raised || MonotonicNow() - last_beat < kStuck) return;
      sched_setscheduler(worker, SCHED_FIFO, &kNextHighest);
      raised = true;
    });
  }
  work();
}

}  // namespace ripplemap

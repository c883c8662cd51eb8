#include "roles/agent/kernel/cpu_vigil.h"

#include <pthread.h>

#include <algorithm>

#include "plumbing/base/clock.h"
#include "plumbing/base/kernel_clocks.h"

namespace ripplemap {

CpuVigil::CpuVigil(const Programs& programs) : programs_(programs) {
  sched_getaffinity(0, sizeof allowed_, &allowed_);  // if it fails, no CPU is kept awake
  sem_init(&called_, 0, 0);
  thread_ = std::jthread([this](const std::stop_token& stop) { Spin(stop); });
}

CpuVigil::~CpuVigil() {
  thread_.request_stop();
  sem_post(&called_);
  thread_.join();
  sem_destroy(&called_);
}

void CpuVigil::KeepAwake(int cpu, Micros until) {
  const Micros now = MonotonicNow();
  const Micros more = until - std::max<Micros>(now, until_);
  const Micros paid_at = std::max(paid_at_, now) + more * kTimeForEachSpin;
  if (more <= 0 || paid_at > now + kMostSaved * kTimeForEachSpin || !CPU_ISSET(cpu, &allowed_)) return;
  if (cpu != cpu_) {
    // Moving a thread that runs would wait for its CPU, which may have stalled.
    if (spinning_ || now < until_) return;
    cpu_set_t one;
    CPU_ZERO(&one);
    CPU_SET(cpu, &one);
    if (pthread_setaffinity_np(thread_.native_handle(), sizeof one, &one) != 0) return;
    cpu_ = cpu;
  }
  paid_at_ = paid_at;
  until_ = until;
  sem_post(&called_);
}

void CpuVigil::Spin(const std::stop_token& stop) {
  constexpr Micros kGiveWay = 200;
  constexpr sched_param kNoPriority{};
  sched_setscheduler(0, SCHED_IDLE, &kNoPriority);
  while (!stop.stop_requested()) {
    sem_wait(&called_);
    spinning_ = true;
    while (MonotonicNow() < until_) {
      if (programs_.IsAloneOnCpu()) continue;
      sched_yield();  // the scheduler may still count a thread that has gone to sleep, until it next chooses
                      // one
      if (!programs_.IsAloneOnCpu()) SleepFor(kGiveWay);
    }
    spinning_ = false;
  }
}

}  // namespace ripplemap

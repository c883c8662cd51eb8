#pragma once

#include <sched.h>
#include <semaphore.h>

#include <atomic>
#include <thread>

#include "roles/agent/kernel/programs.h"

namespace ripplemap {

// A virtual CPU that halts gives its real one away, and a busy hypervisor may be milliseconds late in giving
// it back. So while a hold lasts, one thread spins on the CPU whose timer will end it.
//
// - The thread takes only time that the CPU would idle. The lowest priority can't ensure that, since the
// scheduler
//   weighs whole cgroups. So the thread watches its CPU's queue, and sleeps while anything else is there.
// - It serves one CPU at a time, and for at most a tenth of the time.
// - No release depends on it, and it stops with its process.
class CpuVigil {
 public:
  static constexpr Micros kTimeForEachSpin = 10;  // that must pass, for each microsecond of spinning
  static constexpr Micros kMostSaved = 100 * kMillisecond;  // of spinning, for a burst of holds

  // `programs` must outlive it. It keeps to the CPUs of the calling thread.
  explicit CpuVigil(const Programs& programs);
  ~CpuVigil();

  // Does nothing if the thread is needed elsewhere, or its time is spent. `until` is monotonic. For one
  // thread.
  void KeepAwake(int cpu, Micros until);

 private:
  void Spin(const std::stop_token& stop);

  const Programs& programs_;
  cpu_set_t allowed_{};
  int cpu_ = -1;
  Micros paid_at_ = 0;  // when all spinning so far will have been earned
  std::atomic<Micros> until_ = 0;
  std::atomic<bool> spinning_ = false;
  sem_t called_{};
  std::jthread thread_;
};

}  // namespace ripplemap

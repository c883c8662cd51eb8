#pragma once

#include <sched.h>

namespace ripplemap {

// While it lasts, this thread and all that it starts keep to a few CPUs. Linux itself now and then reorders
// or drops a packet when a connection's two ends race on two CPUs, so strict tests use one.
class CpuLimit {
 public:
  explicit CpuLimit(int cpus) {
    sched_getaffinity(0, sizeof before_, &before_);
    cpu_set_t few;
    CPU_ZERO(&few);
    const int current = sched_getcpu();
    for (int i = 0; i < CPU_SETSIZE && CPU_COUNT(&few) < cpus; ++i) {
      const int cpu = (current + i) % CPU_SETSIZE;
      if (CPU_ISSET(cpu, &before_)) CPU_SET(cpu, &few);
    }
    sched_setaffinity(0, sizeof few, &few);
  }
  CpuLimit(const CpuLimit&) = delete;
  CpuLimit& operator=(const CpuLimit&) = delete;
  ~CpuLimit() { sched_setaffinity(0, sizeof before_, &before_); }

  // Until a limit ends. It does nothing if there is no other CPU.
  static void KeepOff(int cpu) {
    cpu_set_t others;
    sched_getaffinity(0, sizeof others, &others);
    CPU_CLR(cpu, &others);
    sched_setaffinity(0, sizeof others, &others);
  }

 private:
  cpu_set_t before_;
};

}  // namespace ripplemap

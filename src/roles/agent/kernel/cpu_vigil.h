#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <thread>

#include "roles/agent/kernel/programs.h"

struct ring_buffer;

namespace ripplemap {

// A hypervisor may wake a halted CPU late. So while a hold lasts, a thread of the lowest priority spins on
// the CPU that will end it. No release depends on that thread.
class CpuVigil {
 public:
  // `programs` must outlive it. Throws Error.
  explicit CpuVigil(const Programs& programs);

 private:
  class Spinner {
   public:
    explicit Spinner(int cpu);
    ~Spinner() { SpinUntil(kEnd); }
    void SpinUntil(Micros time);

   private:
    static constexpr Micros kEnd = INT64_MAX;
    std::atomic<Micros> until_ = 0;
    std::jthread thread_;
  };

  std::map<int, Spinner> spinners_;  // by CPU
  std::unique_ptr<ring_buffer, void (*)(ring_buffer*)> notices_;
  std::jthread thread_;
};

}  // namespace ripplemap

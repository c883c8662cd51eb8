#pragma once

#include <sched.h>

#include <atomic>
#include <memory>
#include <set>
#include <thread>

#include "roles/agent/kernel/cpu_vigil.h"
#include "roles/agent/kernel/programs.h"

struct ring_buffer;

namespace ripplemap {

// A second timer for each hold, on another CPU than the hold's own. It ends a hold whose CPU has stalled,
// on a host too quiet for another packet to do so. No release depends on it.
class HoldWatchdog {
 public:
  // Make it in the programs' network namespace. `programs` must outlive it. Throws Error.
  explicit HoldWatchdog(Programs& programs);

  // Whether each hold's own CPU is also kept awake. It is not at first.
  void SetKeepAwake(bool keep_awake) { keep_awake_ = keep_awake; }

 private:
  void Watch(const HoldNotice& hold);
  void Step();

  Programs& programs_;
  cpu_set_t cpus_{};
  std::atomic<bool> keep_awake_ = false;
  CpuVigil vigil_{programs_};
  std::set<Micros> overdue_;  // the times at which it is still to look
  std::unique_ptr<ring_buffer, void (*)(ring_buffer*)> notices_;
  std::jthread thread_;
};

}  // namespace ripplemap

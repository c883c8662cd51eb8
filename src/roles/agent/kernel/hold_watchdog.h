#pragma once

#include <sched.h>

#include <memory>
#include <thread>

#include "roles/agent/kernel/programs.h"

struct ring_buffer;

namespace ripplemap {

// A second timer for each hold, on another CPU than the hold's own. It ends a hold whose CPU has stalled,
// on a host too quiet for another packet to do so. No release depends on it.
class HoldWatchdog {
 public:
  // Make it in the programs' network namespace. `programs` must outlive it. Throws Error.
  explicit HoldWatchdog(Programs& programs);

 private:
  void Watch(const HoldNotice& hold);

  Programs& programs_;
  cpu_set_t cpus_{};
  std::unique_ptr<ring_buffer, void (*)(ring_buffer*)> notices_;
  std::jthread thread_;
};

}  // namespace ripplemap

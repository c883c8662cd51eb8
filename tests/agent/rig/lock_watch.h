#pragma once

#include <atomic>
#include <filesystem>
#include <thread>
#include <vector>

#include "mesh/audit/timer_probe.h"

namespace ripplemap {

// Finds when others on the machine keep the kernel's one lock on interfaces, as they do for seconds to delete
// a lab. A holder spends that time waiting for RCU. So the lock is others' while a listing is stuck, and no
// child of the calling thread, such as an agent, waits for RCU.
class LockWatch {
 public:
  LockWatch();

  std::vector<ripplemesh::Stall> Finish();

 private:
  bool ChildMayHoldLock() const;

  const std::filesystem::path children_;
  std::atomic<uint64_t> listings_ = 0;  // odd during one
  std::vector<ripplemesh::Stall> kept_by_others_;
  std::jthread lister_;
  std::jthread watcher_;
};

}  // namespace ripplemap

#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "roles/agent/threads/timed_trace.h"

namespace ripplemap {

struct FollowedProcess {
  uint32_t owner = 0;       // any of its owner IDs, which the rows repeat. Processes may share one
  uint64_t task = 0;        // as in ProcessId
  uint64_t started_ns = 0;  // the same
};

// Follows the threads of some processes in the kernel, and makes a row for each call of a request. The hooks
// are attached only while a process is followed.
//
// Where events are lost, the process's open requests get no witness, and it is followed afresh. So every row
// can be used. Not thread-safe. Only the constructor waits for the kernel.
class Follower {
 public:
  static constexpr size_t kMostProcesses = 1024;

  struct Counts {
    uint64_t events = 0;
    uint64_t gaps = 0;  // how often a process's events broke off, by a full ring or a spent allowance
  };

  // Loads the programs. Throws Error if the kernel refuses them.
  Follower();
  ~Follower();

  // From now on follows these processes, up to kMostProcesses, and no others. Those that stay are followed
  // without a break. Each may make `allowance` events until the next call; a request with two calls takes
  // about 15 to 100. A call over a Unix socket gets a row only if both of its ends are followed.
  void Follow(std::span<const FollowedProcess> processes, uint32_t allowance);

  // Links the kernel's new events. Call it every few milliseconds, also while nothing is followed. Throws
  // Error if the hooks could not be attached.
  void Poll();

  // The rows of the replies that came before `until`, by the monotonic clock, and were not taken before. They
  // say what is known by now, so ask about a second later.
  std::vector<TimedTrace> Take(Micros until);

  Counts counts() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace ripplemap

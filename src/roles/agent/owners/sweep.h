#pragma once

#include <deque>
#include <map>

#include "roles/agent/owners/inspector.h"

namespace ripplemap {

// Finds the servers that traffic doesn't show, such as an idle standby, by going through all processes of the
// host and its containers again and again. The kernel then reports each like a sender. Not thread-safe.
class Sweep {
 public:
  // `inspector` must outlive this.
  explicit Sweep(Inspector& inspector) : inspector_(inspector) {}

  // Call it every few milliseconds. The first call makes a whole sweep, and any other takes a moment.
  void Poll();
  // Has the next sweep report that network's oldest process, which in a pod is its sandbox's.
  void Want(uint64_t network) { wanted_.insert(network); }
  // Has sweeps report the processes that hold these sockets, in place of the last ones. A worker or a client
  // that has been idle since before the agent is found in no other way. The first call makes a sweep due.
  void WantHolders(std::set<uint32_t> inodes);

 private:
  void Visit(const ListedProcess& process);

  Inspector& inspector_;
  std::deque<ListedProcess> waiting_;
  std::set<uint64_t> wanted_;
  std::optional<std::set<uint32_t>> wanted_inodes_;
  std::map<std::pair<uint64_t, uint64_t>, Listeners>
      listeners_;     // by task and cgroup, of those that this sweep has passed
  Micros spent_ = 0;  // on this sweep
  Micros next_sweep_ = 0;
};

}  // namespace ripplemap

#pragma once

#include <array>
#include <string_view>

#include "plumbing/base/time.h"
#include "roles/agent/kernel/hooks.h"
#include "roles/agent/kernel/netlink.h"
#include "roles/agent/kernel/programs.h"

namespace ripplemap {

// The devices whose token buckets time the holds, so that no release waits for a process. bpf/line.h says
// how. Failures throw Error.
//
// Each lane is a macvlan, because a macvlan hands each packet to its lower device's egress hook from within
// the qdisc's own run. So packets return in order, with their route and conntrack entry. The lower
// device is one end of a veth pair that carries nothing.
class DelayLine {
 public:
  // For taking its programs off one by one. If others keep the kernel's lock busy, the rest go with the
  // devices.
  static constexpr Micros kLongestVacating = 1500 * kMillisecond;
  static constexpr const char* kExitName = "rmap-exit";
  static constexpr const char* kPeerName = "rmap-peer";

  // Creates the devices, or takes over those that a killed agent left. Both must outlive the line.
  DelayLine(Netlink& route, const Hooks& hooks);
  DelayLine(const DelayLine&) = delete;
  DelayLine& operator=(const DelayLine&) = delete;
  // Removes the devices, unless they are still a killed agent's. Packets in the line are lost.
  ~DelayLine();

  static bool HasDevice(std::string_view name);

  // The interface index of each lane, and last that of the probes.
  const std::array<int, kLaneCount + 1>& lanes() const { return lanes_; }

  // The interface programs of the last agent that opened this line; zeros if there was none.
  WatcherIds Watchers() const;

  // Sets up the qdiscs, and starts the line. It must be empty.
  void Open(const Programs::Entries& programs);
  // Puts back any of its programs that another tool has removed.
  void Attach(const Programs::Entries& programs) const;

 private:
  void Remove();
  void CreatePair();
  void CreateLane(const char* name);
  void BringUp(int ifindex);

  Netlink& route_;
  const Hooks& hooks_;
  bool owned_ = false;
  std::array<int, kLaneCount + 1> lanes_{};
  int exit_ = 0;
  int peer_ = 0;
};

// Gives a lane the qdiscs that make its holds last this long.
void SetLaneHold(Netlink& route, int ifindex, Micros hold);

}  // namespace ripplemap

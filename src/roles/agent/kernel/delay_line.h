#pragma once

#include "plumbing/base/time.h"
#include "roles/agent/kernel/netlink.h"
#include "roles/agent/kernel/programs.h"

namespace ripplemap {

// A device whose HTB classes time the holds, so that no release waits for a process. Failures throw Error.
//
// It is a macvlan, because a macvlan hands each packet to its lower device's egress hook from within the
// qdisc's own run. So packets return in order, with their socket, route and conntrack entry. The lower device
// is one end of a veth pair that carries nothing.
class DelayLine {
 public:
  static constexpr const char* kEntryName = "rmap-line";
  static constexpr const char* kExitName = "rmap-exit";
  static constexpr const char* kPeerName = "rmap-peer";

  // Creates the devices, or takes over those that a killed agent left. `route` must outlive the line.
  explicit DelayLine(Netlink& route);
  DelayLine(const DelayLine&) = delete;
  DelayLine& operator=(const DelayLine&) = delete;
  // Removes the devices, unless they are still a killed agent's. Packets in the line are lost.
  ~DelayLine();

  int ifindex() const { return entry_; }

  // The interface programs of the last agent that opened this line; zeros if there was none.
  WatcherIds Watchers() const;

  // Builds the classes afresh, and starts the line. It must be empty.
  void Open(const Programs::Entries& programs);

 private:
  void Remove();
  void CreatePair();
  void CreateEntry();
  void BringUp(int ifindex);
  void ResetQdisc();
  void AddClass(uint32_t id, Micros hold);
  void ChargePrimers();

  Netlink& route_;
  bool owned_ = false;
  int entry_ = 0;
  int exit_ = 0;
  int peer_ = 0;
};

}  // namespace ripplemap

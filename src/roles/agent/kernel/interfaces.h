#pragma once

#include <atomic>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "plumbing/base/descriptor.h"
#include "plumbing/base/time.h"
#include "roles/agent/kernel/bpf/owner_types.h"
#include "roles/agent/kernel/hooks.h"
#include "roles/agent/kernel/links.h"
#include "roles/agent/kernel/programs.h"

namespace ripplemap {

// Keeps the programs first on every interface that is up, and on the host's end of each container's veth. It
// leaves out the other ports of bridges and bonds, where the same packets would be seen twice.
//
// An interface that can't be hooked stops no other. If it is a container's, the host is only partly watched.
// Any other may carry the traffic of every service, so each packet on it counts as missed.
//
// Before Linux 6.6 a hook needs a clsact qdisc, and the CNI bandwidth plugin fails a pod's start if it finds
// one. So a veth that may be a pod's is left to its plugins for a while, and its packets count as missed.
class Interfaces {
 public:
  // Attaches nothing yet. `hooks` and `programs` must outlive this. `ignored` names interfaces to leave
  // alone. Throws Error.
  Interfaces(const Hooks& hooks, Programs& programs, std::set<std::string> ignored);
  Interfaces(const Interfaces&) = delete;
  Interfaces& operator=(const Interfaces&) = delete;
  ~Interfaces();

  // From every interface. Throws Error.
  static void Detach(const Hooks& hooks, WatcherIds watchers);

  // Whether Poll() has anything to do. Unlike the rest, it never waits for the kernel's lock on interfaces.
  bool HasNews() const;
  // Follows the interfaces and addresses that the kernel has announced. A failure
  // is left for Refresh() to meet again.
  void Poll();
  // Follows new interfaces and addresses, and puts back programs that someone removed or got ahead of.
  // Returns true if traffic may have gone unseen since the last call. Throws Error.
  bool Refresh();

  const std::set<Address>& addresses() const { return addresses_; }
  // Watched containers' interfaces, and the bridges that have no other ports.
  std::set<int> WaysToContainers() const;
  // The host's ends of watched containers' veths, by index.
  std::map<int, Link> ContainerLinks() const;
  // A sentence for each interface that can't be hooked, with its name and the cause.
  std::vector<std::string> Refusals() const;
  // A running count of the packets that have come in on ignored interfaces and unhooked ones. Throws Error.
  uint64_t UnwatchedPackets();

 private:
  struct Unhooked {
    Micros since = 0;
    std::string refusal;  // empty while it is left to its plugins
    uint64_t packets = 0;
  };

  void Follow();
  void TryToWatch(int ifindex, const Link& link);
  bool MayBePod(const Link& link) const;
  void Watch(int ifindex, const Link& link);
  void Leave(int ifindex);
  bool PutFirst(int ifindex, Hook hook, ProgramHandle program);
  void SetAddresses();
  void SetGuestLinks();
  bool IsWanted(int ifindex, const Link& link) const;

  const Hooks& hooks_;
  Programs& programs_;
  BpfMap<uint32_t, ContainerLink> container_links_;
  std::set<std::string> ignored_;
  Descriptor announcements_;
  std::map<int, Link> links_;
  std::map<std::pair<int, Hook>, uint64_t> revisions_;
  std::set<Address> addresses_;
  std::map<int, Unhooked> unhooked_;    // those that are wanted
  bool has_shaped_pods_ = false;        // the bandwidth plugin has been seen at work
  std::atomic<Micros> next_due_ = 0;    // when the first wait for plugins ends, or 0
  std::map<int, uint64_t> packets_in_;  // of the unwatched interfaces
  uint64_t unwatched_packets_ = 0;
  bool missed_ = false;
};

}  // namespace ripplemap

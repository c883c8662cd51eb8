#pragma once

#include <map>
#include <set>
#include <string>

#include "plumbing/base/descriptor.h"
#include "roles/agent/kernel/bpf/owner_types.h"
#include "roles/agent/kernel/hooks.h"
#include "roles/agent/kernel/links.h"
#include "roles/agent/kernel/programs.h"

namespace ripplemap {

// Keeps the programs first on every interface that is up, and on the host's end of each container's veth. It
// leaves out the other ports of bridges and bonds, where the same packets would be seen twice.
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
  // Returns true if traffic may have gone unseen since the last call. Throws Error, naming the interface.
  bool Refresh();

  const std::set<Address>& addresses() const { return addresses_; }
  // Watched containers' interfaces, and the bridges that have no other ports.
  std::set<int> WaysToContainers() const;
  // A running count of the packets that have come in on ignored interfaces. Throws Error.
  uint64_t UnwatchedPackets();

 private:
  void Follow();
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
  std::map<int, uint64_t> packets_in_;  // of the ignored interfaces
  uint64_t unwatched_packets_ = 0;
  bool missed_ = false;
};

}  // namespace ripplemap

#pragma once

#include <map>
#include <set>
#include <string>

#include "plumbing/base/address.h"
#include "roles/agent/kernel/hooks.h"
#include "roles/agent/kernel/programs.h"

namespace ripplemap {

// Keeps the programs attached to every interface that has an address other than a link-local one. That
// leaves out the ports of bridges and bonds, where the same packets would be seen twice.
class Interfaces {
 public:
  // Attaches nothing yet. `hooks` and `programs` must outlive this. `ignored` names interfaces to leave
  // alone.
  Interfaces(const Hooks& hooks, Programs& programs, std::set<std::string> ignored)
      : hooks_(hooks), programs_(programs), ignored_(std::move(ignored)) {}
  Interfaces(const Interfaces&) = delete;
  Interfaces& operator=(const Interfaces&) = delete;
  ~Interfaces();

  // From every interface. Throws Error.
  static void Detach(const Hooks& hooks, WatcherIds watchers);

  // Follows new interfaces and addresses, and puts back programs that someone removed. Returns true if
  // there was any such thing, since traffic may then have gone unseen. Throws Error, naming the interface.
  bool Refresh();

 private:
  struct Link;
  bool Watch(int ifindex, const Link& link);
  bool SetAddresses(const std::set<Address>& addresses);
  static std::map<int, Link> ListLinks();

  const Hooks& hooks_;
  Programs& programs_;
  std::set<std::string> ignored_;
  std::set<Address> addresses_;
};

}  // namespace ripplemap

#pragma once

#include <optional>

#include "formats/records/batch.h"
#include "roles/agent/kernel/netlink.h"

namespace ripplemap {

// Asks the kernel's connection tracker, in the calling thread's network namespace.
class ConnectionTracker {
 public:
  ConnectionTracker();

  // What the client of an accepted TCP connection dialed, before this host's NAT. Nothing if the connection
  // is not tracked, or the kernel lacks CONFIG_NF_CT_NETLINK.
  std::optional<Destination> Dialed(const Endpoints& accepted);

 private:
  std::optional<Netlink> netlink_;
};

}  // namespace ripplemap

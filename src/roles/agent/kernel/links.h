// The interfaces of the calling thread's network namespace.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "plumbing/base/address.h"

namespace ripplemap {

struct Link {
  std::string name;
  std::string kind;  // "veth", "bridge" and so on; empty for hardware
  bool ethernet = false;
  bool up = false;
  int master = 0;                        // the bridge or bond whose port it is
  int lower = 0;                         // the interface that it is stacked on
  std::optional<uint32_t> peer_network;  // the ID of the namespace with its other end, if not this one
  int peer = 0;                          // that end's index there
  std::set<Address> addresses;           // without link-local ones
  bool on_network = false;               // one of those has a prefix that others can share
  uint64_t packets_in = 0;
  uint64_t packets_out = 0;
  bool to_container = false;  // the host's end of a container's veth
  bool to_guests = false;     // it may lead to virtual machines, or to containers that are not known as such
};

// By index. Throws Error.
std::map<int, Link> ListLinks();

// The other end of a veth or a netkit device, without its addresses. Gives nothing if it has gone.
std::optional<Link> FarEndOf(const Link& link);

// The interface on which the address is a neighbour, or 0. It is loopback for one of the host's own.
int DirectWayTo(const Address& address);

}  // namespace ripplemap

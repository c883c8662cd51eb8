// The services that one host's records suggest.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "questions/traffic/traffic.h"

namespace ripplemap::traffic {

struct Instance {
  std::string name;               // empty if nothing but its port tells what it is
  std::string command;            // if it is known
  std::set<Destination> sockets;  // an address is all zero unless one is needed to tell it from another's
  bool shares_a_port = false;     // with another service on the host
  pb::Catalog::Program program;   // set if it has no sockets
  std::string unit;               // as in OwnerRecord
  std::string container;
  bool idle = false;                 // it has neither taken a call nor made one
  ServiceId listed_as = kNoService;  // set if the sockets are further ones of a listed service's process
};

// A service's name, from that of its unit, container or command.
std::string NameOf(const pb::Catalog::Program& program);

// Those that `known` lacks, idle or not. `known` must have the host, with its addresses. They suit a catalog:
// no two have the same socket, and a container with a published port keeps its own address only if that is in
// `routed`.
std::vector<Instance> FindInstances(const Catalog& known, HostId id, const Host& host,
                                    const std::set<Address>& routed);
// The same, but each has all of its sockets, though another unit or container has one of them too.
std::vector<Instance> FindWorkloads(const Catalog& known, HostId id, const Host& host);

}  // namespace ripplemap::traffic

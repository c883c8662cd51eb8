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
  ServiceId listed_as = kNoService;  // set if the sockets are further ones of a listed service's process
};

// A service's name, from that of its unit, container or command.
std::string NameOf(const pb::Catalog::Program& program);

// Those that `known` lacks, no two with the same socket. `known` must have the host, with its addresses.
// A container with a published port keeps its own address only if that is in `routed`.
std::vector<Instance> FindInstances(const Catalog& known, HostId id, const Host& host,
                                    const std::set<Address>& routed);

}  // namespace ripplemap::traffic

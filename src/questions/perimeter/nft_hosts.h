// Which sockets a file of nftables rules guards on the hosts that it is for.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "questions/perimeter/nft_text.h"
#include "questions/perimeter/nftables.h"

namespace ripplemap::perimeter::nft {

// The rules that are right only on their own host, since they name none of its listed addresses.
struct HostPart {
  std::map<Destination, ServiceId> ports;       // guarded at any address of the host
  std::map<Destination, ServiceId> containers;  // guarded where it forwards calls to them
  std::set<std::string> leaving;                // the rules that limit the calls which it forwards
  bool sealed = false;
};

struct Guards {
  // The perimeter must outlive it.
  Guards(const Perimeter& boundary, Target file);

  // Leaves the listed sockets of hosts outside alone, in case the file is loaded on one.
  void SpareAllHosts();
  bool IsWildcard(const Destination& to) const { return wildcards.contains({Address(), to.port, to.udp}); }

  const Perimeter& perimeter;
  const Catalog& catalog;
  const Target target;
  std::set<ServiceId> services;                 // those with a guarded socket
  std::map<Destination, std::string> verdicts;  // at listed sockets
  std::set<Destination> wildcards;
  std::map<Destination, ServiceId> shared;
  std::map<ServiceId, std::set<uint16_t>> udp_ports;
  std::map<HostId, HostPart> parts;
};

}  // namespace ripplemap::perimeter::nft

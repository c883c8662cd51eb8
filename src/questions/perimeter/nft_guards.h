// Which sockets a perimeter's nftables rules guard, and on which hosts.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "questions/perimeter/nft_text.h"
#include "questions/perimeter/perimeter.h"

namespace ripplemap::perimeter::nft {

inline constexpr uint32_t kSealedMark = 1;

// What is guarded on some hosts, beyond their listed addresses.
struct HostRules {
  Lines arriving;
  Lines routed;
  bool sealed = false;
  std::map<ServiceId, std::set<Destination>> one_way;  // shared sockets whose port replies only elsewhere

  friend auto operator<=>(const HostRules&, const HostRules&) = default;
};

// A listed socket belongs to one service wherever it is. All else depends on the host, which the rules learn
// from the first packet that it sends from a listed address, and keep as a mark in the set `here`.
struct Guards {
  // The perimeter must outlive it.
  explicit Guards(const Perimeter& boundary);

  bool IsWildcard(const Destination& to) const { return wildcards.contains({Address(), to.port, to.udp}); }
  // Without the hosts inside.
  AddressSet Admitted(const Clients& clients) const;

  const Perimeter& perimeter;
  const Catalog& catalog;
  AddressSet inside;  // hosts that run a service inside
  std::map<Destination, std::string> verdicts;
  std::set<Destination> wildcards;
  std::map<ServiceId, std::set<Destination>> shared;
  std::map<ServiceId, std::set<uint16_t>> udp_ports;
  std::map<std::pair<ServiceId, uint32_t>, std::set<HostId>> replying;  // by port
  std::map<HostRules, std::vector<HostId>> hosts;  // their marks follow kSealedMark in this order
};

// The rules that look up a packet's destination in the maps of `verdicts`.
Lines GuardedSocketRules(const Guards& guards);

}  // namespace ripplemap::perimeter::nft

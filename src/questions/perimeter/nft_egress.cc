#include "questions/perimeter/nft_egress.h"

#include <fmt/format.h>

namespace ripplemap::perimeter::nft {
namespace {

std::vector<ServiceSocket> ForbiddenSockets(const Guards& guards) {
  std::vector<ServiceSocket> sockets;
  for (ServiceId id = 0; id < guards.catalog.service_count(); ++id) {
    if (!guards.perimeter.IsForbidden(id)) continue;
    for (const ServiceSocket& socket : guards.catalog.ServerSockets(id, kNoHost)) {
      if (socket.protocol != pb::Catalog::Listener::UDP) sockets.push_back(socket);
    }
  }
  return sockets;
}

std::string ForbiddenSet(const Guards& guards, const Family& family) {
  std::set<std::string> sockets;
  for (const ServiceSocket& socket : ForbiddenSockets(guards)) {
    if (socket.address.IsV4() == family.v4)
      sockets.insert(fmt::format("{} . {}", socket.address.ToString(), socket.port));
  }
  return Set(fmt::format("set forbidden_{}", family.match), fmt::format("{} . inet_service", family.type),
             {sockets.begin(), sockets.end()});
}

AddressSet ForbiddenContainers(const Guards& guards) {
  AddressSet containers;
  for (const ServiceSocket& socket : ForbiddenSockets(guards)) {
    if (IsRouted(guards.catalog, socket)) containers.Add(AddressRange::Of(socket.address));
  }
  return containers;
}

// Any host may have a container of its own at the address of another host's. Only the route tells them apart:
// its own is a neighbour on a bridge or a veth, and not on the link that has the host's listed address.
// A call to a published port still has loopback for its link, which it had before NAT.
Lines SpareOwnContainers() {
  Lines rules;
  for (const char* own_link : {"oif lo", R"(meta oifkind {{ "bridge", "veth" }} {0} saddr != @inside_{0})",
                               R"(meta oifkind {{ "bridge", "veth" }} fib saddr . oif type != local)"}) {
    AddForBoth(fmt::format("{} {} {} accept", kNewConnection,
                           "{0} daddr @containers_{0} rt {0} nexthop @containers_{0}", own_link),
               rules);
  }
  return rules;
}

}  // namespace

void Seal(const Perimeter& perimeter, HostId host, HostPart& part) {
  part.sealed = true;
  const AddressSet containers = perimeter.OtherAddressesOf(host);
  for (const Family& family : kFamilies) {
    if (const std::string among = Among("saddr", containers, family); !among.empty())
      part.leaving.insert(among + "jump leaving");
  }
  for (const std::string& link : perimeter.request().container_links)
    part.leaving.insert(fmt::format("iifname \"{}\" jump leaving", link));
}

std::string EgressChains(const Guards& guards, const Selector& selector) {
  std::string out;
  for (const Family& family : kFamilies) out += ForbiddenSet(guards, family);
  const auto refusing = [&](const std::string& chain) {
    Lines rules = selector.spared;
    AddForBoth(selector.if_sealed + "{0} daddr . tcp dport @forbidden_{0} goto " + chain, rules);
    return rules;
  };
  out += Block("chain leaving", refusing("blocked"));
  const AddressSet containers = ForbiddenContainers(guards);
  if (!containers.empty()) out += AddressSets("containers", containers);
  const auto sparing = [&](std::string jump) {
    Lines rules = containers.empty() ? Lines() : SpareOwnContainers();
    rules.push_back(std::move(jump));
    return rules;
  };
  out += BaseChain(guards.target, "output", "output", kFilter,
                   sparing(fmt::format("{} jump leaving", kNewConnection)));
  if (!guards.perimeter.request().container_links.empty()) return out;
  // Its server takes a masqueraded call for the host's, so the host's limits are the right ones for it.
  return out + Block("chain masqueraded", refusing("dropped")) +
         BaseChain(guards.target, "forwarded", "postrouting", kAfterSnat,
                   sparing(fmt::format(
                       R"({} meta iifkind {{ "bridge", "veth" }} fib saddr type local jump masqueraded)",
                       kNewConnection)));
}

}  // namespace ripplemap::perimeter::nft

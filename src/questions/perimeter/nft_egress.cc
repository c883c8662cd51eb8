#include "questions/perimeter/nft_egress.h"

#include <fmt/format.h>

namespace ripplemap::perimeter::nft {
namespace {

std::string ForbiddenSet(const Guards& guards, const Family& family) {
  std::set<std::string> sockets;
  for (ServiceId id = 0; id < guards.catalog.service_count(); ++id) {
    if (!guards.perimeter.IsForbidden(id)) continue;
    for (const ServiceSocket& socket : guards.catalog.ServerSockets(id, kNoHost)) {
      if (socket.protocol != pb::Catalog::Listener::UDP && socket.address.IsV4() == family.v4)
        sockets.insert(fmt::format("{} . {}", socket.address.ToString(), socket.port));
    }
  }
  return Set(fmt::format("set forbidden_{}", family.match), fmt::format("{} . inet_service", family.type),
             {sockets.begin(), sockets.end()});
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
  if (!guards.perimeter.request().container_links.empty()) return out;
  // Its server takes a masqueraded call for the host's, so the host's limits are the right ones for it.
  return out + Block("chain masqueraded", refusing("dropped")) +
         BaseChain(
             guards.target, "forwarded", "postrouting", kAfterSnat,
             {fmt::format(R"({} meta iifkind {{ "bridge", "veth" }} fib saddr type local jump masqueraded)",
                          kNewConnection)});
}

}  // namespace ripplemap::perimeter::nft

#include "questions/perimeter/nft_guards.h"

#include <fmt/format.h>

#include "questions/perimeter/nftables.h"

namespace ripplemap::perimeter::nft {
namespace {

using Listener = pb::Catalog::Listener;

// A bare port stands for both protocols, but most serve only TCP.
bool Limits(const Guards& guards, const Destination& to, Listener::Protocol protocol) {
  return !to.udp || protocol == Listener::UDP || guards.perimeter.request().strict;
}

bool RepliesOnlyElsewhere(const Guards& guards, ServiceId id, uint16_t port, HostId host) {
  const auto hosts = guards.replying.find({id, port});
  return hosts != guards.replying.end() && !hosts->second.contains(host);
}

void Guard(Guards& guards, ServiceId id, HostId host, HostRules& rules) {
  const std::string chain = fmt::format("service_{}", id);
  std::set<std::pair<uint16_t, bool>> ports;
  for (const ServiceSocket& socket : guards.catalog.InstanceSockets(id, host)) {
    for (const Destination& to : DestinationsOf(socket)) {
      if (!Limits(guards, to, socket.protocol) || to.address.IsLoopback()) continue;
      ports.emplace(to.port, to.udp);
      if (to.udp) guards.udp_ports[id].insert(to.port);
      if (socket.shared) guards.shared[id].insert(to);
      if (socket.shared && to.udp && RepliesOnlyElsewhere(guards, id, to.port, host))
        rules.one_way[id].insert(to);
      if (IsRouted(guards.catalog, socket)) {
        rules.routed.push_back(At(to) + "goto " + chain);
      } else {
        guards.verdicts[to] = "jump " + chain;
      }
    }
  }
  for (const Destination& to : WildcardsOf(guards.catalog, id, host)) {
    if (!ports.contains({to.port, to.udp})) continue;
    guards.wildcards.insert(to);
    rules.arriving.push_back(fmt::format("{} dport {} goto {}", ProtocolOf(to), to.port, chain));
  }
}

// Another service may have the same port at an address of its own. A host that sends no records may be a
// second address of any machine.
void SpareOthers(Guards& guards) {
  for (HostId host = 0; host < guards.catalog.host_count(); ++host) {
    if (!guards.perimeter.HostsAMember(host) && !guards.perimeter.graph().IsUnheard(host)) continue;
    for (const ServiceId id : guards.catalog.ServicesOn(host)) {
      for (const ServiceSocket& socket : guards.catalog.InstanceSockets(id, host)) {
        if (socket.address.IsLoopback() || IsRouted(guards.catalog, socket)) continue;
        for (const Destination& to : DestinationsOf(socket)) {
          if (guards.IsWildcard(to)) guards.verdicts.try_emplace(to, "accept");
        }
      }
    }
  }
}

}  // namespace

Guards::Guards(const Perimeter& boundary) : perimeter(boundary), catalog(boundary.graph().catalog()) {
  for (const pb::ReplyingPort& port : perimeter.graph().map().replying_ports()) {
    if (const HostId host = catalog.FindHost(port.host()); host != kNoHost)
      replying[{perimeter.graph().Find(port.service()), port.port()}].insert(host);
  }
  std::map<HostId, HostRules> rules;
  for (const auto& member : perimeter.members()) {
    for (const HostId host : catalog.HostsOf(member.first)) Guard(*this, member.first, host, rules[host]);
  }
  for (auto& [host, own] : rules) {
    own.sealed = perimeter.IsSealed(host);
    inside.Add(AddressSetOf(catalog.ClientAddresses(host, host)));
    if (own != HostRules()) hosts[own].push_back(host);
  }
  SpareOthers(*this);
}

AddressSet Guards::Admitted(const Clients& clients) const {
  AddressSet admitted = clients.outsiders;
  std::set<HostId> callers = clients.hosts;
  callers.insert(clients.former_hosts.begin(), clients.former_hosts.end());
  for (const ServiceId caller : clients.services) {
    const std::span<const HostId> its_hosts = perimeter.graph().HostsOf(caller);
    if (!perimeter.IsInside(caller)) callers.insert(its_hosts.begin(), its_hosts.end());
  }
  for (const HostId host : callers) admitted.Add(perimeter.SourcesOf(host));
  for (const auto& unlisted : clients.unlisted) admitted.Add(unlisted.second);
  return admitted;
}

Lines GuardedSocketRules(const Guards& guards) {
  Lines rules;
  AddForBoth("{0} daddr . tcp dport vmap @guarded_{0}", rules);
  if (!guards.udp_ports.empty()) AddForBoth("{0} daddr . udp dport vmap @guarded_udp_{0}", rules);
  return rules;
}

}  // namespace ripplemap::perimeter::nft

#include "questions/perimeter/nft_replies.h"

#include <fmt/format.h>

#include "engine/catalog/transport.h"
#include "plumbing/base/port.h"

namespace ripplemap::perimeter::nft {
namespace {

using Listener = pb::Catalog::Listener;

constexpr size_t kMostAsked = 262144;

// The sockets to which the service is known to send datagrams, or may, as it calls their service.
std::vector<ServiceSocket> ServersOf(const Guards& guards, ServiceId id) {
  const Servers& servers = guards.perimeter.members().at(id).servers;
  std::vector<ServiceSocket> sockets;
  for (const Destination& to : servers.others) {
    if (to.udp) sockets.push_back({to.address, to.port, Listener::UDP});
  }
  for (const ServiceId callee : servers.services) {
    if (callee >= guards.catalog.service_count()) continue;
    for (const ServiceSocket& socket : guards.catalog.ServerSockets(callee, kNoHost)) {
      if (socket.protocol != Listener::TCP) sockets.push_back(socket);
    }
  }
  return sockets;
}

// A subscriber asks once, which may be before the rules are loaded. So they start as if each service had
// just asked its servers.
std::set<std::string> AskedAtFirst(const Guards& guards, const Family& family) {
  std::set<std::string> flows;
  for (const auto& service : guards.udp_ports) {
    const std::vector<ServiceSocket> servers = ServersOf(guards, service.first);
    for (const HostId host : guards.catalog.HostsOf(service.first)) {
      if (!guards.parts.contains(host)) continue;
      std::set<ServiceSocket> sockets = guards.perimeter.ContainerSocketsOf(service.first, host);
      std::ranges::copy(guards.catalog.InstanceSockets(service.first, host),
                        std::inserter(sockets, sockets.end()));
      for (const ServiceSocket& own : sockets) {
        if (own.protocol == Listener::TCP || own.address.IsLoopback() || own.address.IsV4() != family.v4)
          continue;
        for (const ServiceSocket& server : servers) {
          const bool udp = own.protocol == Listener::UDP || server.protocol == Listener::UDP;
          if (!udp || server.address.IsV4() != family.v4) continue;
          flows.insert(fmt::format("{} . {} . {} . {}", server.address.ToString(), server.port,
                                   own.address.ToString(), own.port));
        }
      }
    }
  }
  return flows;
}

// The service's recorded UDP clients that are cut, but for those that it also calls.
AddressSet CutClients(const Guards& guards, ServiceId id) {
  AddressSet clients, servers;
  for (const Unproven& one : guards.perimeter.unproven()) {
    if (one.cut && one.passage.to == id && one.traffic != nullptr && IsUdp(one.traffic->transport()) &&
        !one.passage.IsOfPrefix() && !one.in_doubt)
      clients.Add(SourcesOf(guards.perimeter.graph(), one.passage));
  }
  for (const ServiceSocket& server : ServersOf(guards, id)) servers.Add(AddressRange::Of(server.address));
  return clients.Without(servers);
}

// Answers to admitted clients are not remembered, or a busy server would fill the set. Nor are those to cut
// ones: an answer that was pending when the rules were loaded would let all later requests pass as replies.
// A trial is to find unrecorded clients too, and cuts nobody, so it takes any ephemeral port for a client's.
std::map<uint16_t, Lines> AskingRules(const Guards& guards) {
  std::map<uint16_t, Lines> by_port;
  const std::string to_server =
      guards.target.trial ? fmt::format("udp dport < {} ", kFirstEphemeralPort) : "";
  for (const auto& [id, ports] : guards.udp_ports) {
    AddressSet clients = guards.perimeter.AdmittedTo(id);
    clients.Add(CutClients(guards, id));
    for (const uint16_t port : ports) {
      for (const Family& family : kFamilies) {
        by_port[port].push_back(
            fmt::format("{0} daddr != @inside_{0} {1}update @asked_{0} "
                        "{{ {0} daddr . udp dport . {0} saddr . udp sport }}",
                        family.match, Among("daddr !=", clients, family) + to_server));
      }
    }
  }
  return by_port;
}

}  // namespace

std::string RememberAsked(const Guards& guards, Lines& sending) {
  if (guards.udp_ports.empty()) return "";
  std::string out;
  for (const Family& family : kFamilies) {
    const std::set<std::string> flows = AskedAtFirst(guards, family);
    out += Set(fmt::format("set asked_{}", family.match),
               fmt::format("{0} . inet_service . {0} . inet_service; size {1}; flags dynamic,timeout; "
                           "timeout 2m",
                           family.type, kMostAsked + flows.size()),
               {flows.begin(), flows.end()});
  }
  Lines jumps;
  for (const auto& [port, rules] : AskingRules(guards)) {
    out += Block(fmt::format("chain asking_{}", port), rules);
    jumps.push_back(fmt::format("{0} : jump asking_{0}", port));
  }
  sending.push_back(fmt::format("udp sport vmap {{ {} }}", fmt::join(jumps, ", ")));
  return out;
}

// A reply renews its flow, since a subscriber may never ask again.
Lines ReplyRules() {
  Lines rules;
  AddForBoth(
      "{0} saddr . udp sport . {0} daddr . udp dport @asked_{0} "
      "update @asked_{0} {{ {0} saddr . udp sport . {0} daddr . udp dport }} accept",
      rules);
  return rules;
}

}  // namespace ripplemap::perimeter::nft

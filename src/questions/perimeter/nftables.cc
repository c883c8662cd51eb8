#include "questions/perimeter/nftables.h"

#include <fmt/format.h>

#include <algorithm>

#include "questions/perimeter/nft_egress.h"
#include "questions/perimeter/nft_services.h"
#include "questions/perimeter/nft_shared.h"

namespace ripplemap::perimeter {
namespace nft {
namespace {

constexpr std::string_view kToHost = "iif != lo fib daddr type local";
constexpr std::string_view kToAnotherLink = "fib daddr type unicast fib daddr . iif oif missing";
constexpr std::string_view kAskedLimits = "size 262144; flags dynamic,timeout; timeout 2m";

std::string Learn(uint32_t mark) {
  return fmt::format("{0} != @here fib saddr type local add @here {{ {0} }}", Mark(mark));
}

std::string SocketSets(const Guards& guards, const Family& family) {
  Lines tcp, udp;
  for (const auto& [to, verdict] : guards.verdicts) {
    if (to.address.IsV4() == family.v4)
      (to.udp ? udp : tcp).push_back(fmt::format("{} . {} : {}", to.address.ToString(), to.port, verdict));
  }
  const std::string socket = fmt::format("{} . inet_service", family.type);
  std::string out = Set(fmt::format("map guarded_{}", family.match), socket + " : verdict", tcp);
  if (!guards.udp_ports.empty()) {
    out += Set(fmt::format("map guarded_udp_{}", family.match), socket + " : verdict", udp);
    out += Set(fmt::format("set asked_{}", family.match), fmt::format("{0} . {0}; {1}", socket, kAskedLimits),
               {});
  }
  if (guards.perimeter.request().egress) out += ForbiddenSet(guards, family);
  return out;
}

Lines ListedSocketRules(const Guards& guards) {
  Lines rules = GuardedSocketRules(guards);
  for (const auto& [to, clients] : guards.perimeter.unlisted_sockets()) {
    const std::string among = Among("saddr", clients, FamilyOf(to.address));
    if (guards.IsWildcard(to) && !among.empty()) rules.push_back(At(to) + among + "accept");
  }
  return rules;
}

// The addresses that the members' hosts are known to call.
AddressSet Called(const Guards& guards) {
  AddressSet called;
  for (const Destination& to : guards.perimeter.servers().others) called.Add(AddressRange::Of(to.address));
  for (const ServiceId id : guards.perimeter.servers().services) {
    for (const HostId host : guards.perimeter.graph().HostsOf(id)) {
      for (const ServiceSocket& socket : guards.catalog.InstanceSockets(id, host))
        called.Add(AddressRange::Of(socket.address));
    }
  }
  return called;
}

// By port. What goes to these is an answer, which must not let them in at the host's own addresses.
std::map<uint16_t, AddressSet> GroupSenders(const Guards& guards) {
  std::map<uint16_t, AddressSet> by_port;
  for (const auto& [id, ports] : guards.udp_ports) {
    const AddressSet senders = guards.Admitted(guards.perimeter.members().at(id).to_groups);
    if (senders.empty()) continue;
    const AddressSet uncalled = senders.Without(Called(guards));
    for (const uint16_t port : ports) by_port[port].Add(uncalled);
  }
  return by_port;
}

// Connection tracking may be off, so the rules remember for themselves whom a service has asked.
std::map<uint16_t, Lines> AskingRules(const Guards& guards) {
  std::map<uint16_t, AddressSet> group_senders = GroupSenders(guards);
  std::map<uint16_t, Lines> by_port;
  for (const auto& [id, ports] : guards.udp_ports) {
    AddressSet admitted = guards.Admitted(guards.perimeter.members().at(id).clients);
    admitted.Add(guards.Admitted(guards.perimeter.members().at(id).one_way));
    for (const uint16_t port : ports) {
      AddressSet answered = admitted;
      answered.Add(group_senders[port]);
      for (const Family& family : kFamilies) {
        by_port[port].push_back(fmt::format(
            "{0} daddr != @inside_{0} {1}update @asked_{0} {{ {0} daddr . udp dport . {0} saddr . udp sport "
            "}}",
            family.match, Among("daddr !=", answered, family)));
      }
    }
  }
  return by_port;
}

// Every packet that is sent goes through this, so it only looks up maps.
std::string SendingChains(const Guards& guards) {
  std::string out;
  Lines jumps, sending;
  for (const auto& [port, rules] : AskingRules(guards)) {
    out += Block(fmt::format("chain asking_{}", port), rules);
    jumps.push_back(fmt::format("{0} : jump asking_{0}", port));
  }
  if (!jumps.empty()) sending.push_back(fmt::format("udp sport vmap {{ {} }}", fmt::join(jumps, ", ")));
  AddForBoth("{0} saddr vmap @hosts_{0}", sending);
  return out + Block("chain sending", sending);
}

std::string HostChains(const Guards& guards) {
  std::string out = Set("set here", "mark; size 65535; flags dynamic", {});
  Lines arriving = ListedSocketRules(guards), routed, v4, v6;
  uint32_t mark = kSealedMark;
  for (const auto& [rules, hosts] : guards.hosts) {
    Lines learning = {Learn(++mark)};
    if (rules.sealed) learning.push_back(Learn(kSealedMark));
    out += Block(fmt::format("chain learn_{}", mark), learning);
    const auto add = [&](std::string_view kind, const Lines& lines, Lines& callers) {
      if (lines.empty()) return;
      out += Block(fmt::format("chain {}_{}", kind, mark), lines);
      callers.push_back(fmt::format("{} @here jump {}_{}", Mark(mark), kind, mark));
    };
    add("host", rules.arriving, arriving);
    add("containers", rules.routed, routed);
    for (const HostId host : hosts) {
      for (const Address& address : guards.catalog.OwnAddresses(host)) {
        if (!address.IsLoopback())
          (address.IsV4() ? v4 : v6).push_back(fmt::format("{} : jump learn_{}", address.ToString(), mark));
      }
    }
  }
  if (guards.perimeter.request().egress) out += ContainerEgress(guards, routed);
  for (const Family& family : kFamilies) {
    out += Set(fmt::format("map hosts_{}", family.match), fmt::format("{} : verdict", family.type),
               family.v4 ? v4 : v6);
  }
  return out + Block("chain arriving", arriving) + Block("chain routed", routed);
}

// The rules that apply each of `jumps` to the first packet of each call.
Lines CallRules(const Guards& guards, const Lines& jumps) {
  Lines rules;
  for (const std::string& jump : jumps) rules.push_back(fmt::format("{} {}", kNewConnection, jump));
  if (guards.udp_ports.empty()) return rules;
  std::set<uint16_t> ports;
  for (const auto& service : guards.udp_ports) ports.insert(service.second.begin(), service.second.end());
  // A subscriber asks once, so the replies keep its flow alive.
  AddForBoth(
      "{0} saddr . udp sport . {0} daddr . udp dport @asked_{0} "
      "update @asked_{0} {{ {0} saddr . udp sport . {0} daddr . udp dport }} accept",
      rules);
  for (const std::string& jump : jumps)
    rules.push_back(fmt::format("udp dport {{ {} }} {}", fmt::join(ports, ", "), jump));
  return rules;
}

std::string BaseChains(const Guards& guards) {
  Lines arriving = {fmt::format("{} jump arriving", kToHost)};
  if (!guards.shared.empty())
    AddForBoth("iif != lo {0} daddr @shared_{0} fib daddr type != local jump passing", arriving);
  Lines prerouting = CallRules(guards, arriving);
  // Earlier rules may have left a bridge table. Deleting it would fail where the kernel lacks that family.
  if (!guards.perimeter.request().egress) prerouting.insert(prerouting.begin(), UntagMachine());
  // Ahead of NAT, or a port that is forwarded to a container would get past.
  std::string out = BaseChain("prerouting", "prerouting", "dstnat - 10", prerouting) +
                    BaseChain("postrouting", "postrouting", "srcnat + 10", {"jump sending"});
  const bool containers =
      std::ranges::any_of(guards.hosts, [](const auto& entry) { return !entry.first.routed.empty(); });
  if (containers || guards.perimeter.request().egress)
    out += BaseChain("translated", "prerouting", "dstnat + 10",
                     CallRules(guards, {fmt::format("{} jump routed", kToAnotherLink)}));
  if (containers) out += BaseChain("forward", "forward", "filter", {"meta l4proto udp jump sending"});
  return guards.perimeter.request().egress ? out + HostEgress() : out;
}

std::string Write(const Guards& guards, const std::string& name) {
  std::string out =
      Block("chain blocked", {fmt::format("limit rate 5/second log prefix \"ripplemap {} blocked: \"", name),
                              "meta l4proto tcp counter reject with tcp reset", "counter drop"});
  out += AddressSets("inside", guards.inside);
  for (const auto& member : guards.perimeter.members()) out += ServiceChain(guards, member.first);
  for (const Family& family : kFamilies) out += SocketSets(guards, family);
  out += SharedChains(guards, name) + HostChains(guards) + SendingChains(guards) + BaseChains(guards);
  const bool sealed = std::ranges::any_of(guards.hosts, [](const auto& entry) { return entry.first.sealed; });
  return Table("inet", "ripplemap_" + name, out) + (sealed ? BridgeTable(name) : "");
}

}  // namespace
}  // namespace nft

std::string WriteNftables(const Perimeter& perimeter, const std::string& name) {
  return nft::Write(nft::Guards(perimeter), name);
}

std::vector<Destination> WildcardsOf(const Catalog& catalog, ServiceId id, HostId host) {
  std::vector<Destination> wildcards;
  for (const ServiceSocket& socket : catalog.InstanceSockets(id, host)) {
    for (Destination to : DestinationsOf(socket)) {
      to.address = Address();
      if (catalog.FindService(host, to) == id && std::ranges::count(wildcards, to) == 0)
        wildcards.push_back(to);
    }
  }
  return wildcards;
}

bool IsRouted(const Catalog& catalog, const ServiceSocket& socket) {
  return !socket.shared && catalog.IsContainers(socket.address);
}

}  // namespace ripplemap::perimeter

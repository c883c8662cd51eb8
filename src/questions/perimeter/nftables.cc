#include "questions/perimeter/nftables.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "plumbing/base/printable.h"

namespace ripplemap::perimeter {
namespace {

using Listener = pb::Catalog::Listener;
using Lines = std::vector<std::string>;

struct Family {
  bool v4;
  std::string_view match;
  std::string_view type;
};

constexpr Family kFamilies[] = {{true, "ip", "ipv4_addr"}, {false, "ip6", "ipv6_addr"}};
constexpr std::string_view kNewConnection = "tcp flags & (syn | ack) == syn";
constexpr std::string_view kToHost = "iif != lo fib daddr type local";
constexpr std::string_view kToAnotherLink = "fib daddr type unicast fib daddr . iif oif missing";
constexpr std::string_view kFromContainer = R"(meta iifkind { "bridge", "veth" })";
constexpr uint32_t kSealedMark = 1;
constexpr std::string_view kCall = "{0} saddr . {0} daddr . meta l4proto . th dport";
constexpr std::string_view kSuspectLimits = "size 65535; flags dynamic,timeout; timeout 1s";
constexpr std::string_view kAskedLimits = "size 262144; flags dynamic,timeout; timeout 2m";

const Family& FamilyOf(const Address& address) { return kFamilies[address.IsV4() ? 0 : 1]; }
std::string_view ProtocolOf(const Destination& to) { return to.udp ? "udp" : "tcp"; }

// nftables looks up no constants, so this makes one out of a field that every packet has.
std::string Mark(uint32_t mark) { return fmt::format("meta mark & 0 | {}", mark); }

std::string Learn(uint32_t mark) {
  return fmt::format("{0} != @here fib saddr type local add @here {{ {0} }}", Mark(mark));
}

std::string Block(std::string_view head, const Lines& lines) {
  std::string text = fmt::format("  {} {{\n", head);
  for (const std::string& line : lines) text += fmt::format("    {}\n", line);
  return text + "  }\n";
}

std::string Set(std::string_view head, std::string_view type, const Lines& elements) {
  Lines lines = {fmt::format("type {}", type)};
  if (!elements.empty())
    lines.push_back(fmt::format("elements = {{\n      {}\n    }}", fmt::join(elements, ",\n      ")));
  return Block(head, lines);
}

std::string BaseChain(std::string_view name, std::string_view hook, std::string_view priority, Lines rules) {
  rules.insert(rules.begin(), fmt::format("type filter hook {} priority {}; policy accept;", hook, priority));
  return Block(fmt::format("chain {}", name), rules);
}

// Adds the rule for both families, whose names it takes as {0}.
void AddForBoth(const std::string& rule, Lines& rules) {
  for (const Family& family : kFamilies) rules.push_back(fmt::format(fmt::runtime(rule), family.match));
}

Lines Texts(const AddressSet& addresses, const Family& family) {
  Lines texts;
  for (const AddressRange& range : addresses.Ranges()) {
    if (range.first.IsV4() == family.v4) texts.push_back(range.ToString());
  }
  return texts;
}

// One for each family.
std::string AddressSets(std::string_view name, const AddressSet& addresses) {
  std::string sets;
  for (const Family& family : kFamilies)
    sets += Set(fmt::format("set {}_{}", name, family.match), family.type, Texts(addresses, family));
  return sets;
}

// Empty if the family has none of the addresses.
std::string Among(std::string_view field, const AddressSet& addresses, const Family& family) {
  const Lines texts = Texts(addresses, family);
  return texts.empty() ? "" : fmt::format("{} {} {{ {} }} ", family.match, field, fmt::join(texts, ", "));
}

void AddAdmitting(const AddressSet& clients, Lines& rules) {
  for (const Family& family : kFamilies) {
    if (const std::string among = Among("saddr", clients, family); !among.empty())
      rules.push_back(among + "accept");
  }
}

std::string At(const Destination& to) {
  return fmt::format("{} daddr {} {} dport {} ", FamilyOf(to.address).match, to.address.ToString(),
                     ProtocolOf(to), to.port);
}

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
class TableWriter {
 public:
  explicit TableWriter(const Perimeter& perimeter)
      : perimeter_(perimeter), catalog_(perimeter.graph().catalog()) {
    for (const pb::ReplyingPort& port : perimeter.graph().map().replying_ports()) {
      if (const HostId host = catalog_.FindHost(port.host()); host != kNoHost)
        replying_[{perimeter.graph().Find(port.service()), port.port()}].insert(host);
    }
    std::map<HostId, HostRules> rules;
    for (const auto& member : perimeter.members()) {
      for (const HostId host : catalog_.HostsOf(member.first)) Guard(member.first, host, rules[host]);
    }
    for (auto& [host, own] : rules) {
      own.sealed = perimeter.IsSealed(host);
      inside_.Add(AddressSetOf(catalog_.ClientAddresses(host, host)));
      if (own != HostRules()) hosts_[own].push_back(host);
    }
    SpareOthers();
  }

  std::string Write(const std::string& name) const {
    std::string out = fmt::format(
        "table inet ripplemap_{0}\ndelete table inet ripplemap_{0}\ntable inet ripplemap_{0} {{\n", name);
    out += Block("chain blocked",
                 {fmt::format("limit rate 5/second log prefix \"ripplemap {} blocked: \"", name),
                  "meta l4proto tcp counter reject with tcp reset", "counter drop"});
    out += AddressSets("inside", inside_);
    for (const auto& member : perimeter_.members()) out += ServiceChain(member.first);
    for (const Family& family : kFamilies) out += SocketSets(family);
    return out + SharedChains() + HostChains() + SendingChains() + BaseChains() + "}\n";
  }

 private:
  // A bare port stands for both protocols, but most serve only TCP.
  bool Guards(const Destination& to, Listener::Protocol protocol) const {
    return !to.udp || protocol == Listener::UDP || perimeter_.request().strict;
  }

  bool RepliesOnlyElsewhere(ServiceId id, uint16_t port, HostId host) const {
    const auto hosts = replying_.find({id, port});
    return hosts != replying_.end() && !hosts->second.contains(host);
  }

  void Guard(ServiceId id, HostId host, HostRules& rules) {
    const std::string chain = fmt::format("service_{}", id);
    std::set<std::pair<uint16_t, bool>> ports;
    for (const ServiceSocket& socket : catalog_.InstanceSockets(id, host)) {
      for (const Destination& to : DestinationsOf(socket)) {
        if (!Guards(to, socket.protocol) || to.address.IsLoopback()) continue;
        ports.emplace(to.port, to.udp);
        if (to.udp) udp_ports_[id].insert(to.port);
        if (socket.shared) shared_[id].Add(AddressRange::Of(to.address));
        if (socket.shared && to.udp && RepliesOnlyElsewhere(id, to.port, host)) rules.one_way[id].insert(to);
        if (IsRouted(catalog_, socket)) {
          rules.routed.push_back(At(to) + "goto " + chain);
        } else {
          verdicts_[to] = "jump " + chain;
        }
      }
    }
    for (const Destination& to : WildcardsOf(catalog_, id, host)) {
      if (!ports.contains({to.port, to.udp})) continue;
      wildcards_.insert(to);
      rules.arriving.push_back(fmt::format("{} dport {} goto {}", ProtocolOf(to), to.port, chain));
    }
  }

  bool IsWildcard(const Destination& to) const { return wildcards_.contains({Address(), to.port, to.udp}); }

  // Another service may have the same port at an address of its own. A host that sends no records may be a
  // second address of any machine.
  void SpareOthers() {
    for (HostId host = 0; host < catalog_.host_count(); ++host) {
      if (!perimeter_.HostsAMember(host) && !perimeter_.graph().IsUnheard(host)) continue;
      for (const ServiceId id : catalog_.ServicesOn(host)) {
        for (const ServiceSocket& socket : catalog_.InstanceSockets(id, host)) {
          if (socket.address.IsLoopback() || IsRouted(catalog_, socket)) continue;
          for (const Destination& to : DestinationsOf(socket)) {
            if (IsWildcard(to)) verdicts_.try_emplace(to, "accept");
          }
        }
      }
    }
  }

  AddressSet Admitted(const Clients& clients) const {
    AddressSet admitted = clients.outsiders;
    std::set<HostId> hosts = clients.hosts;
    hosts.insert(clients.former_hosts.begin(), clients.former_hosts.end());
    for (const ServiceId caller : clients.services) {
      if (!perimeter_.IsInside(caller))
        hosts.insert(catalog_.HostsOf(caller).begin(), catalog_.HostsOf(caller).end());
    }
    for (const HostId host : hosts) admitted.Add(perimeter_.SourcesOf(host));
    for (const auto& unlisted : clients.unlisted) admitted.Add(unlisted.second);
    return admitted;
  }

  // A true client of a port that replies would have been answered, so one-way senders are kept from those.
  // At a shared address, that depends on which host has it.
  void AddOneWay(ServiceId id, const Family& family, Lines& rules) const {
    const std::string senders = Among("saddr", Admitted(perimeter_.members().at(id).one_way), family);
    if (senders.empty()) return;
    std::set<std::string> replying;
    for (const HostId host : catalog_.HostsOf(id)) {
      for (const ServiceSocket& socket : catalog_.InstanceSockets(id, host)) {
        const auto hosts = replying_.find({id, socket.port});
        if (hosts != replying_.end() && hosts->second.contains(host) && socket.address.IsV4() == family.v4)
          replying.insert(fmt::format("{} . {}", socket.address.ToString(), socket.port));
      }
    }
    uint32_t mark = kSealedMark;
    for (const auto& [own, hosts] : hosts_) {
      ++mark;
      if (!own.one_way.contains(id)) continue;
      for (const Destination& to : own.one_way.at(id)) {
        if (to.address.IsV4() == family.v4)
          rules.push_back(fmt::format("{} @here {}{}accept", Mark(mark), senders, At(to)));
      }
    }
    rules.push_back(senders +
                    (replying.empty() ? "meta l4proto udp"
                                      : fmt::format("{} daddr . udp dport != {{ {} }}", family.match,
                                                    fmt::join(replying, ", "))) +
                    " accept");
  }

  std::string ServiceChain(ServiceId id) const {
    if (catalog_.PortsOf(id).empty()) return "";
    const query::Graph& graph = perimeter_.graph();
    Lines rules;
    for (const ServiceId caller : perimeter_.members().at(id).clients.services)
      rules.push_back("# Called by " + Printable(graph.name(caller)));
    AddForBoth("{0} saddr @inside_{0} accept", rules);
    AddAdmitting(Admitted(perimeter_.members().at(id).clients), rules);
    for (const Family& family : kFamilies) AddOneWay(id, family, rules);
    if (shared_.contains(id)) AddForBoth("{0} daddr @shared_{0} fib daddr type != local goto suspect", rules);
    rules.emplace_back("goto blocked");
    return fmt::format("  # Service {}\n{}", Printable(graph.name(id)),
                       Block(fmt::format("chain service_{}", id), rules));
  }

  std::set<std::string> TcpSockets(ServiceId id, const Family& family) const {
    std::set<std::string> sockets;
    for (const ServiceSocket& socket : catalog_.ServerSockets(id, kNoHost)) {
      if (socket.protocol != Listener::UDP && socket.address.IsV4() == family.v4)
        sockets.insert(fmt::format("{} . {}", socket.address.ToString(), socket.port));
    }
    return sockets;
  }

  Lines Forbidden(const Family& family) const {
    std::set<std::string> sockets;
    for (ServiceId id = 0; id < catalog_.service_count(); ++id) {
      if (perimeter_.IsForbidden(id)) sockets.merge(TcpSockets(id, family));
    }
    return {sockets.begin(), sockets.end()};
  }

  std::string SocketSets(const Family& family) const {
    Lines tcp, udp;
    for (const auto& [to, verdict] : verdicts_) {
      if (to.address.IsV4() == family.v4)
        (to.udp ? udp : tcp).push_back(fmt::format("{} . {} : {}", to.address.ToString(), to.port, verdict));
    }
    const std::string socket = fmt::format("{} . inet_service", family.type);
    std::string out = Set(fmt::format("map guarded_{}", family.match), socket + " : verdict", tcp);
    if (!udp_ports_.empty()) {
      out += Set(fmt::format("map guarded_udp_{}", family.match), socket + " : verdict", udp);
      out += Set(fmt::format("set asked_{}", family.match),
                 fmt::format("{0} . {0}; {1}", socket, kAskedLimits), {});
    }
    if (perimeter_.request().egress)
      out += Set(fmt::format("set forbidden_{}", family.match), socket, Forbidden(family));
    return out;
  }

  Lines GuardedSocketRules() const {
    Lines rules;
    AddForBoth("{0} daddr . tcp dport vmap @guarded_{0}", rules);
    if (!udp_ports_.empty()) AddForBoth("{0} daddr . udp dport vmap @guarded_udp_{0}", rules);
    return rules;
  }

  // A call to a shared address that is not the host's own may be translated here. If it is also masqueraded,
  // as a container's is, its server takes it for this host's. So a caller that the records may know by
  // another address is judged after NAT. Its packet carries a tag past the translation, and is refused if it
  // has come to this host. If it goes on, routing resets the tag, so the translated call is noted, and is
  // dropped if it leaves with its own source.
  //
  // An untagged call that fits such a note is a bystander, which dialed something else. It is spared by a tag
  // of its own, for which the packet mark stands in during routing.
  //
  // All perimeters share the tags. So each step has its own hook priority, and every table takes it before
  // any takes the next.
  std::string SharedChains() const {
    if (shared_.empty()) return "";
    AddressSet shared, heard;
    for (const auto& service : shared_) shared.Add(service.second);
    for (HostId host = 0; host < catalog_.host_count(); ++host) {
      if (!perimeter_.graph().IsUnheard(host)) heard.Add(AddressSetOf(catalog_.OwnAddresses(host)));
    }
    std::string out = AddressSets("shared", shared) + AddressSets("heard", heard);
    for (const Family& family : kFamilies) {
      for (const std::string_view stage : {"dialed", "led"}) {
        out +=
            Set(fmt::format("set suspects_{}_{}", stage, family.match),
                fmt::format("{0} . {0} . inet_proto . inet_service; {1}", family.type, kSuspectLimits), {});
      }
    }
    const auto for_both = [](std::string_view rule, Lines last = {}) {
      Lines rules;
      for (const Family& family : kFamilies) {
        rules.push_back(fmt::format(fmt::runtime(rule), fmt::arg("ip", family.match),
                                    fmt::arg("call", fmt::format(kCall, family.match)),
                                    fmt::arg("suspect", kSuspectTag), fmt::arg("bystander", kBystanderTag),
                                    fmt::arg("mark", kBystanderMark)));
      }
      rules.insert(rules.end(), last.begin(), last.end());
      return rules;
    };
    const auto first_packets = [](std::string_view chain) -> Lines {
      return {fmt::format("{} goto {}", kNewConnection, chain),
              fmt::format("meta l4proto udp goto {}", chain)};
    };
    const auto if_tagged = [](std::string_view tag, std::string_view action) {
      return fmt::format("meta priority {} {}", tag, action);
    };
    out += Block("chain passing", GuardedSocketRules());
    out +=
        Block("chain suspect", for_both("{ip} saddr != @heard_{ip} update @suspects_dialed_{ip} {{ {call} }} "
                                        "meta priority set {suspect} accept",
                                        {"goto blocked"}));
    out += BaseChain("untranslated", "prerouting", "dstnat + 4",
                     for_both("meta priority {suspect} {call} @suspects_dialed_{ip} meta priority set none"));
    out += Block(
        "chain led",
        for_both("fib daddr type != local update @suspects_led_{ip} {{ {call} }} accept", {"goto blocked"}));
    out += BaseChain("after_dnat", "prerouting", "dstnat + 5", {if_tagged(kSuspectTag, "goto led")});
    out += Block("chain bystander", for_both("{call} @suspects_led_{ip} meta priority != {suspect} "
                                             "meta mark 0 meta mark set {mark}"));
    out += BaseChain("before_routing", "prerouting", "dstnat + 6", first_packets("bystander"));
    out += BaseChain("after_routing", "forward", "raw",
                     for_both("meta mark {mark} {call} @suspects_led_{ip} "
                              "meta mark set 0 meta priority set {bystander}"));
    // Nothing can be rejected as late as postrouting.
    out += Block("chain unmasked",
                 for_both("{call} @suspects_led_{ip} meta priority != {bystander} counter drop"));
    out += BaseChain("after_snat", "postrouting", "srcnat + 10", first_packets("unmasked"));
    return out + BaseChain("untag", "postrouting", "srcnat + 11",
                           {if_tagged(kSuspectTag, "meta priority set none"),
                            if_tagged(kBystanderTag, "meta priority set none")});
  }

  Lines ListedSocketRules() const {
    Lines rules = GuardedSocketRules();
    for (const auto& [to, clients] : perimeter_.unlisted_sockets()) {
      if (IsWildcard(to)) rules.push_back(At(to) + Among("saddr", clients, FamilyOf(to.address)) + "accept");
    }
    return rules;
  }

  // Connection tracking may be off, so the rules remember for themselves whom a service has asked.
  std::map<uint16_t, Lines> AskingRules() const {
    std::map<uint16_t, Lines> by_port;
    for (const auto& [id, ports] : udp_ports_) {
      AddressSet admitted = Admitted(perimeter_.members().at(id).clients);
      admitted.Add(Admitted(perimeter_.members().at(id).one_way));
      for (const Family& family : kFamilies) {
        const std::string rule = fmt::format(
            "{0} daddr != @inside_{0} {1}update @asked_{0} {{ {0} daddr . udp dport . {0} saddr . udp sport "
            "}}",
            family.match, Among("daddr !=", admitted, family));
        for (const uint16_t port : ports) by_port[port].push_back(rule);
      }
    }
    return by_port;
  }

  // Every packet that is sent goes through this, so it only looks up maps.
  std::string SendingChains() const {
    std::string out;
    Lines jumps, sending;
    for (const auto& [port, rules] : AskingRules()) {
      out += Block(fmt::format("chain asking_{}", port), rules);
      jumps.push_back(fmt::format("{0} : jump asking_{0}", port));
    }
    if (!jumps.empty()) sending.push_back(fmt::format("udp sport vmap {{ {} }}", fmt::join(jumps, ", ")));
    AddForBoth("{0} saddr vmap @hosts_{0}", sending);
    return out + Block("chain sending", sending);
  }

  // A bridge may also lead to other machines, whose calls this host only forwards. Adds the rules, and
  // returns the sets and chains that they need.
  std::string ContainerEgress(Lines& rules) const {
    AddressSet listed;
    for (HostId host = 0; host < catalog_.host_count(); ++host)
      listed.Add(AddressSetOf(catalog_.OwnAddresses(host)));
    std::string out = AddressSets("listed", listed);
    std::array<std::set<std::string>, 2> jumps;  // as in kFamilies
    for (const auto& [id, clients] : perimeter_.other_machines()) {
      if (!perimeter_.IsForbidden(id)) continue;
      Lines admitting;
      AddAdmitting(clients, admitting);
      out += Block(fmt::format("chain machines_{}", id), admitting);
      for (const Family& family : kFamilies) {
        for (const std::string& socket : TcpSockets(id, family))
          jumps[!family.v4].insert(fmt::format("{} : jump machines_{}", socket, id));
      }
    }
    for (const Family& family : kFamilies) {
      out += Set(fmt::format("map machines_{}", family.match),
                 fmt::format("{} . inet_service : verdict", family.type),
                 {jumps[!family.v4].begin(), jumps[!family.v4].end()});
    }
    AddForBoth("{0} daddr . tcp dport vmap @machines_{0}", rules);
    for (const Family& family : kFamilies)
      rules.push_back(fmt::format("{0} {1} saddr != @listed_{1} jump leaving", kFromContainer, family.match));
    return out;
  }

  std::string HostChains() const {
    std::string out = Set("set here", "mark; size 65535; flags dynamic", {});
    Lines arriving = ListedSocketRules(), routed, v4, v6;
    uint32_t mark = kSealedMark;
    for (const auto& [rules, hosts] : hosts_) {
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
        for (const Address& address : catalog_.OwnAddresses(host)) {
          if (!address.IsLoopback())
            (address.IsV4() ? v4 : v6).push_back(fmt::format("{} : jump learn_{}", address.ToString(), mark));
        }
      }
    }
    if (perimeter_.request().egress) out += ContainerEgress(routed);
    for (const Family& family : kFamilies) {
      out += Set(fmt::format("map hosts_{}", family.match), fmt::format("{} : verdict", family.type),
                 family.v4 ? v4 : v6);
    }
    return out + Block("chain arriving", arriving) + Block("chain routed", routed);
  }

  // The rules that apply each of `jumps` to the first packet of each call.
  Lines CallRules(const Lines& jumps) const {
    Lines rules;
    for (const std::string& jump : jumps) rules.push_back(fmt::format("{} {}", kNewConnection, jump));
    if (udp_ports_.empty()) return rules;
    std::set<uint16_t> ports;
    for (const auto& service : udp_ports_) ports.insert(service.second.begin(), service.second.end());
    AddForBoth("{0} saddr . udp sport . {0} daddr . udp dport @asked_{0} accept", rules);
    for (const std::string& jump : jumps)
      rules.push_back(fmt::format("udp dport {{ {} }} {}", fmt::join(ports, ", "), jump));
    return rules;
  }

  std::string BaseChains() const {
    Lines arriving = {fmt::format("{} jump arriving", kToHost)};
    if (!shared_.empty())
      AddForBoth("iif != lo {0} daddr @shared_{0} fib daddr type != local jump passing", arriving);
    // Ahead of NAT, or a port that is forwarded to a container would get past.
    std::string out = BaseChain("prerouting", "prerouting", "dstnat - 10", CallRules(arriving)) +
                      BaseChain("postrouting", "postrouting", "srcnat + 10", {"jump sending"});
    const bool containers =
        std::ranges::any_of(hosts_, [](const auto& entry) { return !entry.first.routed.empty(); });
    if (containers || perimeter_.request().egress)
      out += BaseChain("translated", "prerouting", "dstnat + 10",
                       CallRules({fmt::format("{} jump routed", kToAnotherLink)}));
    if (containers) out += BaseChain("forward", "forward", "filter", {"meta l4proto udp jump sending"});
    if (!perimeter_.request().egress) return out;
    Lines leaving;
    AddForBoth(Mark(kSealedMark) + " @here {0} daddr . tcp dport @forbidden_{0} goto blocked", leaving);
    return out + Block("chain leaving", leaving) +
           BaseChain("output", "output", "filter",
                     {fmt::format("{} jump sending", kNewConnection),
                      fmt::format("{} jump leaving", kNewConnection)});
  }

  const Perimeter& perimeter_;
  const Catalog& catalog_;
  AddressSet inside_;  // hosts that run a service inside
  std::map<Destination, std::string> verdicts_;
  std::set<Destination> wildcards_;
  std::map<ServiceId, AddressSet> shared_;
  std::map<ServiceId, std::set<uint16_t>> udp_ports_;
  std::map<std::pair<ServiceId, uint32_t>, std::set<HostId>> replying_;  // by port
  std::map<HostRules, std::vector<HostId>> hosts_;  // their marks follow kSealedMark in this order
};

}  // namespace

std::string WriteNftables(const Perimeter& perimeter, const std::string& name) {
  return TableWriter(perimeter).Write(name);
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

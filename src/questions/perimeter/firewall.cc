#include "questions/perimeter/firewall.h"

#include <algorithm>
#include <regex>

#include "plumbing/base/error.h"
#include "questions/query/export.h"

namespace ripplemap::perimeter {

struct Family {
  bool v4;
  std::string_view match;
  std::string_view type;
};

namespace {

using Listener = pb::Catalog::Listener;

constexpr size_t kMaxRuleName = 40;
constexpr std::string_view kNewConnection = "tcp flags & (syn | ack) == syn";
constexpr Family kFamilies[] = {{true, "ip", "ipv4_addr"}, {false, "ip6", "ipv6_addr"}};

std::string Set(std::string_view declaration, std::string_view type,
                const std::vector<std::string>& elements) {
  const std::string list = elements.empty() ? ""
                                            : fmt::format("    elements = {{\n      {}\n    }}\n",
                                                          fmt::join(elements, ",\n      "));
  return fmt::format("  {} {{\n    type {}\n{}  }}\n", declaration, type, list);
}

std::vector<std::string> Texts(const AddressSet& addresses, const Family& family) {
  std::vector<std::string> texts;
  for (const AddressRange& range : addresses.Ranges()) {
    if (range.first.IsV4() == family.v4) texts.push_back(range.ToString());
  }
  return texts;
}

void AddAll(const std::vector<Address>& addresses, AddressSet& set) {
  for (const Address& address : addresses) {
    if (!address.IsLoopback()) set.Add(AddressRange::Of(address));
  }
}

std::string ServiceChain(const query::Graph& graph, ServiceId id, const Clients& clients,
                         const AddressSet& allowed) {
  std::string chain =
      fmt::format("  # Service {}\n  chain service_{} {{\n", query::Printable(graph.name(id)), id);
  for (const ServiceId caller : clients.services)
    chain += fmt::format("    # Called by {}\n", query::Printable(graph.name(caller)));
  for (const Family& family : kFamilies) {
    chain += fmt::format("    {0} saddr @inside_{0} accept\n", family.match);
    const std::vector<std::string> sources = Texts(allowed, family);
    if (!sources.empty())
      chain += fmt::format("    {} saddr {{ {} }} accept\n", family.match, fmt::join(sources, ", "));
  }
  return chain + "    goto blocked\n  }\n";
}

// Each rule is written for both families, whose names it takes as {0}.
std::string HookChain(std::string_view hook, std::string_view priority,
                      const std::vector<std::string>& rules) {
  std::string chain =
      fmt::format("  chain {0} {{\n    type filter hook {0} priority {1}; policy accept;\n", hook, priority);
  for (const std::string& rule : rules) {
    for (const Family& family : kFamilies)
      chain += fmt::format("    {}\n", fmt::format(fmt::runtime(rule), family.match));
  }
  return chain + "  }\n";
}

}  // namespace

void CheckRuleName(const std::string& name) {
  static const std::regex kName("[a-z0-9]([-a-z0-9]*[a-z0-9])?");
  if (name.size() > kMaxRuleName || !std::regex_match(name, kName)) {
    throw Error("name: use up to {} lower-case letters, digits and inner hyphens", kMaxRuleName);
  }
}

Firewall::Firewall(const Perimeter& perimeter)
    : perimeter_(perimeter), catalog_(perimeter.graph().catalog()) {
  perimeter.RequireCatalog();
  for (const auto& [id, member] : perimeter.members()) {
    for (const HostId host : catalog_.HostsOf(id)) {
      AddAll(catalog_.ClientAddresses(host, host), trusted_);
      Guard(id, host);
    }
    if (catalog_.PortsOf(id).empty()) continue;
    AddressSet& allowed = allowed_[id] = member.clients.outsiders;
    std::set<HostId> hosts = member.clients.hosts;
    for (const ServiceId caller : member.clients.services) {
      if (!perimeter.IsInside(caller))
        hosts.insert(catalog_.HostsOf(caller).begin(), catalog_.HostsOf(caller).end());
    }
    for (const HostId host : hosts) AddAll(AddressesOf(catalog_, host), allowed);
  }
  if (perimeter.request().egress) AddEgress();
}

void Firewall::Guard(ServiceId id, HostId host) {
  const auto& own = catalog_.host(host).addresses();
  for (const ServiceSocket& socket : catalog_.InstanceSockets(id, host)) {
    if (socket.address.IsLoopback()) continue;
    if (!socket.shared && std::ranges::count(own, std::optional(socket.address), Address::Parse) == 0) {
      in_containers_.insert(id);
      continue;
    }
    guarded_[{socket.address, socket.port, socket.protocol == Listener::UDP}] = id;
    if (socket.protocol == Listener::UDP) guarded_udp_.insert(id);
  }
}

void Firewall::AddEgress() {
  const auto inside = [this](ServiceId id) { return perimeter_.IsInside(id); };
  for (HostId host = 0; host < catalog_.host_count(); ++host) {
    const auto services = catalog_.ServicesOn(host);
    if (!services.empty() && std::ranges::all_of(services, inside))
      AddAll(AddressesOf(catalog_, host), sealed_);
  }
  for (ServiceId id = 0; id < catalog_.service_count(); ++id) {
    if (inside(id) || perimeter_.servers().services.contains(id)) continue;
    for (const ServiceSocket& socket : catalog_.ServerSockets(id, kNoHost)) {
      if (socket.protocol != Listener::UDP) forbidden_.insert({socket.address, socket.port});
    }
  }
}

std::string Firewall::Sets(const Family& family) const {
  std::vector<std::string> tcp, udp, forbidden;
  for (const auto& [to, id] : guarded_) {
    if (to.address.IsV4() != family.v4) continue;
    (to.udp ? udp : tcp)
        .push_back(fmt::format("{} . {} : jump service_{}", to.address.ToString(), to.port, id));
  }
  const std::string verdicts = fmt::format("{} . inet_service : verdict", family.type);
  std::string out = Set(fmt::format("map guarded_{}", family.match), verdicts, tcp);
  if (!guarded_udp_.empty()) out += Set(fmt::format("map guarded_udp_{}", family.match), verdicts, udp);
  if (!perimeter_.request().egress) return out;
  for (const Destination& to : forbidden_) {
    if (to.address.IsV4() == family.v4)
      forbidden.push_back(fmt::format("{} . {}", to.address.ToString(), to.port));
  }
  out += Set(fmt::format("set sealed_{}", family.match), family.type, Texts(sealed_, family));
  return out + Set(fmt::format("set forbidden_{}", family.match),
                   fmt::format("{} . inet_service", family.type), forbidden);
}

std::string Firewall::ToNftables(const std::string& name) const {
  CheckRuleName(name);
  const query::Graph& graph = perimeter_.graph();
  std::vector<std::string> limits = {
      "It limits new TCP connections, and UDP to listeners that the catalog says are UDP."};
  for (const ServiceId id : in_containers_) {
    limits.push_back(fmt::format(
        "NOT GUARDED: {} at its containers' own addresses. Only ports of its hosts are.", graph.name(id)));
  }
  std::string out = perimeter_.Preamble(limits);
  out += fmt::format(
      "table inet ripplemap_{0}\ndelete table inet ripplemap_{0}\ntable inet ripplemap_{0} {{\n", name);
  out += fmt::format(
      "  chain blocked {{\n    limit rate 5/second log prefix \"ripplemap {} blocked: \"\n"
      "    meta l4proto tcp counter reject with tcp reset\n    counter drop\n  }}\n",
      name);
  for (const Family& family : kFamilies) {
    out += Set(fmt::format("set inside_{}", family.match), family.type, Texts(trusted_, family));
  }
  for (const auto& [id, allowed] : allowed_)
    out += ServiceChain(graph, id, perimeter_.members().at(id).clients, allowed);
  for (const Family& family : kFamilies) out += Sets(family);

  constexpr std::string_view kArriving = "iif != lo fib daddr type local {0} daddr";
  std::vector<std::string> ingress = {
      fmt::format("{} {} . tcp dport vmap @guarded_{{0}}", kNewConnection, kArriving)};
  // Without the state, replies to what a service sends from its listening port would be cut.
  if (!guarded_udp_.empty())
    ingress.push_back(fmt::format("ct state new {} . udp dport vmap @guarded_udp_{{0}}", kArriving));
  // Ahead of NAT, or a port that is forwarded to a container would get past.
  out += HookChain("prerouting", "dstnat - 10", ingress);
  if (perimeter_.request().egress) {
    out += HookChain(
        "output", "filter",
        {fmt::format("{} {{0}} saddr @sealed_{{0}} {{0}} daddr . tcp dport @forbidden_{{0}} goto blocked",
                     kNewConnection)});
  }
  return out + "}\n";
}

// A server in a container is recorded at an address that the catalog may lack, though its clients come in by
// a port of its host.
ServiceId Firewall::ServiceAt(const traffic::Channel& channel, const traffic::Traffic& traffic) const {
  const Catalog::Server server = catalog_.FindServer(kNoHost, channel.destination());
  const auto reporters = traffic.reporters.find(channel.server);
  if (server.host != kNoHost || server.service != kNoService || reporters == traffic.reporters.end())
    return server.service;
  for (const std::string& name : reporters->second) {
    const HostId host = catalog_.FindHost(name);
    if (!perimeter_.HostsAMember(host)) continue;
    for (const ServiceId id : catalog_.ServicesOn(host)) {
      if (perimeter_.IsInside(id) && std::ranges::count(catalog_.PortsOf(id), channel.port) > 0) return id;
    }
  }
  return kNoService;
}

Firewall::Verdict Firewall::Judge(const traffic::Channel& channel, ServiceId service) const {
  const AddressRange client = AddressRange::Of(channel.client);
  if (const auto allowed = allowed_.find(service);
      allowed != allowed_.end() && (!channel.udp || guarded_udp_.contains(service))) {
    const bool admitted =
        channel.client.IsLoopback() || trusted_.Covers(client) || allowed->second.Covers(client);
    return admitted ? Verdict::kAllowed : Verdict::kBlocked;
  }
  if (channel.udp || !sealed_.Covers(client)) return Verdict::kUntouched;
  return forbidden_.contains(channel.destination()) ? Verdict::kBlocked : Verdict::kAllowed;
}

pb::Perimeter::DryRun Firewall::DryRun(const traffic::Traffic& traffic) const {
  pb::Perimeter::DryRun run;
  // A server that is unheard, or in a container, leaves only its clients' records.
  std::map<traffic::Channel, uint64_t> connections = traffic.connections;
  connections.insert(traffic.outbound.begin(), traffic.outbound.end());
  for (const auto& [channel, count] : connections) {
    const ServiceId service = ServiceAt(channel, traffic);
    const Verdict verdict = Judge(channel, service);
    run.set_connections(run.connections() + count);
    if (verdict != Verdict::kUntouched) run.set_guarded_connections(run.guarded_connections() + count);
    if (verdict != Verdict::kBlocked) continue;
    run.set_blocked_connections(run.blocked_connections() + count);
    pb::Perimeter::DryRun::Blocked* blocked = run.add_blocked();
    if (const HostId host = catalog_.FindHost(channel.client); host != kNoHost)
      blocked->set_client(catalog_.host(host).name());
    blocked->set_client_address(channel.client.ToString());
    blocked->set_service(catalog_.service(service).name());
    blocked->set_server_address(channel.server.ToString());
    blocked->set_port(channel.port);
    blocked->set_connections(count);
    blocked->set_pooled(channel.pooled);
  }
  std::stable_sort(run.mutable_blocked()->begin(), run.mutable_blocked()->end(),
                   [](const auto& a, const auto& b) { return a.connections() > b.connections(); });
  return run;
}

}  // namespace ripplemap::perimeter

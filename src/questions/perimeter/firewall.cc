#include "questions/perimeter/firewall.h"

#include <algorithm>
#include <regex>

#include "plumbing/base/error.h"
#include "questions/query/export.h"

namespace ripplemap::perimeter {
namespace {

constexpr size_t kMaxRuleName = 40;
constexpr std::string_view kNewConnection = "tcp flags & (syn | ack) == syn";

struct Family {
  bool v4;
  std::string_view match;
  std::string_view type;
};
constexpr Family kFamilies[] = {{true, "ip", "ipv4_addr"}, {false, "ip6", "ipv6_addr"}};

std::string Set(std::string_view declaration, std::string_view type,
                const std::vector<std::string>& elements) {
  const std::string list = elements.empty() ? ""
                                            : fmt::format("    elements = {{\n      {}\n    }}\n",
                                                          fmt::join(elements, ",\n      "));
  return fmt::format("  {} {{\n    type {}\n{}  }}\n", declaration, type, list);
}

std::vector<std::string> Texts(const std::set<Address>& addresses, const Family& family) {
  std::vector<std::string> texts;
  for (const Address& address : addresses) {
    if (address.IsV4() == family.v4) texts.push_back(address.ToString());
  }
  return texts;
}

std::string ServiceChain(ServiceId id, const std::string& name, const std::set<Address>& allowed) {
  std::string chain = fmt::format("  # Service {}\n  chain service_{} {{\n", query::Printable(name), id);
  for (const Family& family : kFamilies) {
    chain += fmt::format("    {0} saddr @inside_{0} accept\n", family.match);
    const std::vector<std::string> sources = Texts(allowed, family);
    if (!sources.empty())
      chain += fmt::format("    {} saddr {{ {} }} accept\n", family.match, fmt::join(sources, ", "));
  }
  return chain + "    goto blocked\n  }\n";
}

std::string HookChain(std::string_view hook, std::string_view priority, std::string_view rule) {
  std::string chain =
      fmt::format("  chain {0} {{\n    type filter hook {0} priority {1}; policy accept;\n", hook, priority);
  for (const Family& family : kFamilies) {
    chain += fmt::format("    {} {}\n", kNewConnection, fmt::format(fmt::runtime(rule), family.match));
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

Firewall::Firewall(const Perimeter& perimeter) : perimeter_(perimeter) {
  perimeter.RequireCatalog();
  const query::Graph& graph = perimeter.graph();
  for (const auto& [id, clients] : perimeter.ingress()) {
    for (const Address& address : AddressesOf(graph.catalog(), graph.HostsOf(id))) {
      trusted_.insert(address);
      guarded_[{address, graph.entry(id).port()}] = id;
    }
    std::set<Address>& allowed = allowed_[id] = clients.addresses;
    for (const ServiceId caller : clients.services)
      allowed.merge(AddressesOf(graph.catalog(), graph.HostsOf(caller)));
  }
  if (perimeter.request().egress) AddEgress();
}

void Firewall::AddEgress() {
  const Catalog& catalog = perimeter_.graph().catalog();
  const auto inside = [this](ServiceId id) { return perimeter_.IsInside(id); };
  for (HostId host = 0; host < catalog.host_count(); ++host) {
    const auto services = catalog.ServicesOn(host);
    if (!services.empty() && std::ranges::all_of(services, inside))
      sealed_.merge(AddressesOf(catalog, {&host, 1}));
  }
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    if (inside(id) || perimeter_.callees().contains(id)) continue;
    for (const Address& address : AddressesOf(catalog, catalog.HostsOf(id))) {
      forbidden_.emplace(address, catalog.service(id).port());
    }
  }
}

std::string Firewall::ToNftables(const std::string& name) const {
  CheckRuleName(name);
  std::string out;
  for (const std::string& line : perimeter_.Preamble()) out += fmt::format("# {}\n", line);
  out += fmt::format(
      "table inet ripplemap_{0}\ndelete table inet ripplemap_{0}\ntable inet ripplemap_{0} {{\n", name);
  out += fmt::format(
      "  chain blocked {{\n    limit rate 5/second log prefix \"ripplemap {} blocked: \"\n"
      "    meta l4proto tcp counter reject with tcp reset\n  }}\n",
      name);
  for (const Family& family : kFamilies) {
    out += Set(fmt::format("set inside_{}", family.match), family.type, Texts(trusted_, family));
  }
  for (const auto& [id, allowed] : allowed_) out += ServiceChain(id, perimeter_.graph().name(id), allowed);
  for (const Family& family : kFamilies) {
    std::vector<std::string> guarded, forbidden;
    for (const auto& [to, id] : guarded_) {
      if (to.first.IsV4() != family.v4) continue;
      guarded.push_back(fmt::format("{} . {} : jump service_{}", to.first.ToString(), to.second, id));
    }
    out += Set(fmt::format("map guarded_{}", family.match),
               fmt::format("{} . inet_service : verdict", family.type), guarded);
    if (sealed_.empty()) continue;
    for (const auto& [address, port] : forbidden_) {
      if (address.IsV4() == family.v4) forbidden.push_back(fmt::format("{} . {}", address.ToString(), port));
    }
    out += Set(fmt::format("set sealed_{}", family.match), family.type, Texts(sealed_, family));
    out += Set(fmt::format("set forbidden_{}", family.match), fmt::format("{} . inet_service", family.type),
               forbidden);
  }
  // Ahead of NAT, or a port that is forwarded to a container would get past.
  out += HookChain("prerouting", "dstnat - 10",
                   "iif != lo fib daddr type local {0} daddr . tcp dport vmap @guarded_{0}");
  if (!sealed_.empty()) {
    out += HookChain("output", "filter",
                     "{0} saddr @sealed_{0} {0} daddr . tcp dport @forbidden_{0} goto blocked");
  }
  return out + "}\n";
}

Firewall::Verdict Firewall::Judge(const traffic::Channel& channel) const {
  const Endpoint server(channel.server, channel.port);
  if (const auto guard = guarded_.find(server); guard != guarded_.end()) {
    const bool allowed = channel.client.IsLoopback() || trusted_.contains(channel.client) ||
                         allowed_.at(guard->second).contains(channel.client);
    return allowed ? Verdict::kAllowed : Verdict::kBlocked;
  }
  if (!sealed_.contains(channel.client)) return Verdict::kUntouched;
  return forbidden_.contains(server) ? Verdict::kBlocked : Verdict::kAllowed;
}

pb::Perimeter::DryRun Firewall::DryRun(const traffic::Traffic& traffic) const {
  const Catalog& catalog = perimeter_.graph().catalog();
  pb::Perimeter::DryRun run;
  // A server that is unheard, or in a container, leaves only its clients' records.
  std::map<traffic::Channel, uint64_t> connections = traffic.connections;
  connections.insert(traffic.outbound.begin(), traffic.outbound.end());
  for (const auto& [channel, count] : connections) {
    const Verdict verdict = Judge(channel);
    run.set_connections(run.connections() + count);
    if (verdict != Verdict::kUntouched) run.set_guarded_connections(run.guarded_connections() + count);
    if (verdict != Verdict::kBlocked) continue;
    run.set_blocked_connections(run.blocked_connections() + count);
    pb::Perimeter::DryRun::Blocked* blocked = run.add_blocked();
    if (const HostId host = catalog.FindHost(channel.client); host != kNoHost)
      blocked->set_client(catalog.host(host).name());
    blocked->set_client_address(channel.client.ToString());
    blocked->set_service(
        catalog.service(catalog.FindServer(kNoHost, {channel.server, channel.port}).service).name());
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

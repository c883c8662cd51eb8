#include "questions/perimeter/nftables.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "engine/catalog/instances.h"
#include "plumbing/base/error.h"
#include "questions/perimeter/nft_egress.h"
#include "questions/perimeter/nft_refusal.h"
#include "questions/perimeter/nft_replies.h"
#include "questions/perimeter/nft_selector.h"
#include "questions/perimeter/nft_services.h"
#include "questions/perimeter/nft_translated.h"
#include "questions/perimeter/nftables_reader.h"

namespace ripplemap::perimeter {
namespace nft {
namespace {

constexpr std::string_view kToHost = "iif != lo fib daddr type local";
constexpr std::string_view kToAnotherLink = "fib daddr type unicast fib daddr . iif oif missing";

// The chain that judges a call to a listed socket.
std::string SocketChain(const Guards& guards) {
  std::string out = SocketMaps("guarded", guards.verdicts, /*udp=*/false);
  Lines rules;
  AddForBoth("{0} daddr . tcp dport vmap @guarded_{0}", rules);
  if (!guards.udp_ports.empty()) {
    out += SocketMaps("guarded_udp", guards.verdicts, /*udp=*/true);
    AddForBoth("{0} daddr . udp dport vmap @guarded_udp_{0}", rules);
  }
  return out + Block("chain sockets", rules);
}

// The rules that apply each of `jumps` to the first packet of each call.
Lines CallRules(const Guards& guards, const Lines& jumps) {
  Lines rules;
  for (const std::string& jump : jumps) rules.push_back(fmt::format("{} {}", kNewConnection, jump));
  if (guards.udp_ports.empty()) return rules;
  std::set<uint16_t> ports;
  for (const auto& service : guards.udp_ports) ports.insert(service.second.begin(), service.second.end());
  Append(ReplyRules(), rules);
  for (const std::string& jump : jumps)
    rules.push_back(fmt::format("udp dport {{ {} }} {}", fmt::join(ports, ", "), jump));
  return rules;
}

std::string ArrivingChains(const Guards& guards, const Selector& selector) {
  Lines arriving = {"jump sockets"};
  for (const auto& [to, clients] : guards.perimeter.unlisted_sockets()) {
    const std::string among = Among("saddr", clients, FamilyOf(to.address));
    if (guards.IsWildcard(to) && !among.empty()) arriving.push_back(At(to) + among + "accept");
  }
  Append(selector.arriving, arriving);
  Lines jumps = {fmt::format("{} jump arriving", kToHost)};
  if (!guards.shared.empty())
    AddForBoth("iif != lo {0} daddr @shared_{0} fib daddr type != local jump passing", jumps);
  // Ahead of NAT, or a port that is forwarded to a container would get past.
  std::string out = Block("chain arriving", arriving) + BaseChain(guards.target, "prerouting", "prerouting",
                                                                  kBeforeDnat, CallRules(guards, jumps));
  if (selector.routed.empty()) return out;
  return out + Block("chain routed", selector.routed) +
         BaseChain(guards.target, "translated", "prerouting", kAfterDnat,
                   CallRules(guards, {fmt::format("{} jump routed", kToAnotherLink)}));
}

// Every packet that is sent goes through `sending`, so that only looks up maps.
std::string SendingChains(const Guards& guards, const Selector& selector) {
  Lines sending;
  std::string out = RememberAsked(guards, sending);
  if (!sending.empty() && !selector.routed.empty())
    out += BaseChain(guards.target, "forward", "forward", kFilter, {"meta l4proto udp jump sending"});
  if (!sending.empty()) {
    out += Block("chain sending", sending) +
           BaseChain(guards.target, "postrouting", "postrouting", kAfterSnat, {"jump sending"});
  }
  if (std::ranges::none_of(guards.parts, [](const auto& part) { return part.second.sealed; })) return out;
  return out + EgressChains(guards, selector);
}

std::string Write(const Guards& guards, const Selector& selector) {
  const Target& target = guards.target;
  std::string body;
  if (target.host != kNoHost) {
    if (guards.catalog.host(target.host).addresses().empty())
      throw Error("host {:?} has no address in the catalog", guards.catalog.host(target.host).name());
    body = fmt::format("  comment \"{}{}\"\n", kHostComment,
                       Address::Parse(guards.catalog.host(target.host).addresses(0))->ToString());
  }
  body += RefusingChains(target) + AddressSets("inside", guards.perimeter.inside_addresses());
  for (const ServiceId id : guards.services) body += ServiceChain(guards.perimeter, id);
  body += SocketChain(guards) + SharedChains(guards) + selector.declarations +
          ArrivingChains(guards, selector) + SendingChains(guards, selector);
  return LiftNftables(target) + fmt::format("table inet {} {{\n{}}}\n", target.TableName(), body);
}

}  // namespace
}  // namespace nft

std::string LiftNftables(const Target& target) {
  std::string out = nft::Delete("inet", target.TableName());
  // The rules end their trial. Those of release 0.3 had a second table.
  if (!target.trial) {
    out += nft::Delete("inet", Target{.name = target.name, .trial = true}.TableName()) +
           nft::Delete("bridge", target.TableName() + "_ports");
  }
  return out;
}

std::string WriteNftables(const Perimeter& perimeter, const Target& target) {
  nft::Guards guards(perimeter, target);
  if (target.host == kNoHost) guards.SpareAllHosts();
  return nft::Write(guards, nft::Merged(guards));
}

std::set<std::string> PortsGuardedBy(std::string_view script, ServiceId id) {
  const std::string jump = fmt::format(" : jump service_{}", id);
  std::set<std::string> ports;
  for (std::string_view line :
       std::vector<std::string>(absl::StrSplit(std::string(script), absl::ByAnyChar(",\n")))) {
    if (!line.ends_with(jump)) continue;
    line.remove_suffix(jump.size());
    ports.emplace(line.substr(line.rfind(' ') + 1));
  }
  return ports;
}

Ruleset ModelOf(const Perimeter& perimeter) {
  const nft::Guards guards(perimeter, {});
  std::map<Address, Marks> marks;
  const std::string text = nft::Write(guards, nft::Numbered(guards, marks));
  Ruleset model = std::move(ReadNftables(text, kDefaultRuleName).front());
  model.Give(std::move(marks));
  return model;
}

std::string WhyUnguarded(const Perimeter& perimeter) {
  const query::Graph& graph = perimeter.graph();
  for (const std::string& name : perimeter.request().services) {
    const ServiceId id = graph.Find(name);
    if (perimeter.clusters().OfService(id) == nullptr && graph.HostsOf(id).empty() &&
        StoppedInstances(graph.catalog(), id).empty()) {
      return fmt::format("{:?} runs nowhere, and its hosts are gone or have given its ports to others", name);
    }
  }
  const auto guards_any = [&](HostId host) {
    return !nft::Guards(perimeter, {.host = host}).services.empty();
  };
  if (guards_any(kNoHost) ||
      std::ranges::any_of(perimeter.hosts(), [&](HostId id) { return perimeter.IsSealed(id); }) ||
      std::ranges::any_of(perimeter.stopped(), [&](const auto& host) { return guards_any(host.first); }))
    return "";
  return "no service inside has a port that other hosts can call, and no host's own calls are limited";
}

bool NeedsTracking(const Perimeter& perimeter) { return nft::MayTranslate(nft::Guards(perimeter, {})); }

// A bare port stands for both protocols, but most serve only TCP.
std::vector<Destination> GuardedAt(const Perimeter& perimeter, const ServiceSocket& socket) {
  std::vector<Destination> guarded = DestinationsOf(socket);
  const bool limits_udp = socket.protocol == pb::Catalog::Listener::UDP || perimeter.request().strict;
  std::erase_if(guarded,
                [&](const Destination& to) { return to.address.IsLoopback() || (to.udp && !limits_udp); });
  return guarded;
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

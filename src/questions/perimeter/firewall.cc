#include "questions/perimeter/firewall.h"

#include <algorithm>

#include "engine/catalog/transport.h"
#include "questions/perimeter/rule_names.h"

namespace ripplemap::perimeter {
namespace {

Ruleset RulesOf(const Perimeter& perimeter) {
  perimeter.RequireCatalog();
  return ModelOf(perimeter);
}

std::vector<Marks> MarksByHost(const Perimeter& perimeter, const Ruleset& rules) {
  const Catalog& catalog = perimeter.graph().catalog();
  std::vector<Marks> marks(catalog.host_count());
  for (const HostId host : perimeter.hosts()) marks[host] = rules.MarksOf(catalog.OwnAddresses(host));
  return marks;
}

std::map<Destination, std::vector<HostId>> HostsByWildcard(const Perimeter& perimeter) {
  const Catalog& catalog = perimeter.graph().catalog();
  std::map<Destination, std::vector<HostId>> hosts;
  for (const auto& member : perimeter.members()) {
    for (const HostId host : catalog.HostsOf(member.first)) {
      for (const Destination& to : WildcardsOf(catalog, member.first, host)) hosts[to].push_back(host);
    }
  }
  return hosts;
}

}  // namespace

Firewall::Firewall(const Perimeter& perimeter)
    : perimeter_(perimeter),
      catalog_(perimeter.graph().catalog()),
      rules_(RulesOf(perimeter)),
      marks_(MarksByHost(perimeter, rules_)),
      wildcards_(HostsByWildcard(perimeter)),
      needs_tracking_(NeedsTracking(perimeter)),
      why_unguarded_(WhyUnguarded(perimeter)),
      verdicts_(perimeter, [this](const Unproven& traffic) { return LetsThrough(traffic); }) {}

std::vector<std::string> Firewall::Limits(const Target& target) const {
  const Request& request = perimeter_.request();
  std::vector<std::string> limits;
  const auto add = [&](bool holds, std::string limit) {
    if (holds) limits.push_back(std::move(limit));
  };
  add(target.trial, "A TRIAL: it refuses nothing, and notes whom it would. Read that back with --noted.");
  limits.push_back(
      target.host != kNoHost
          ? fmt::format("It is for the host {} alone.", catalog_.host(target.host).name())
          : "It is for the hosts inside alone. At an address that the catalog lacks, each of them guards the "
            "ports of all. A file from --host or --out guards only its own host's.");
  limits.emplace_back(
      request.strict
          ? "It limits new TCP connections, and UDP to every port that the catalog doesn't say is TCP."
          : "It limits new TCP connections, and UDP to listeners that the catalog says are UDP.");
  limits.emplace_back(
      "A container's own address is guarded if its agent or the catalog tells it, against calls that its "
      "host routes.");
  limits.emplace_back("A call that a machine masquerades counts as that machine's.");
  add(std::ranges::any_of(perimeter_.members(),
                          [this](const auto& member) { return !perimeter_.graph().IsWatched(member.first); }),
      "A host with no agent may have unrecorded clients at an address that the catalog lacks, and they are "
      "cut. A --trial shows them.");
  add(needs_tracking_, "It turns connection tracking on, since a host may translate a shared address.");
  add(request.egress && request.container_links.empty(),
      "Egress limits cover a container that is masqueraded, is listed, or has called in the last day. "
      "--container-link covers all.");
  return limits;
}

void Firewall::RequireGuards() const {
  if (!why_unguarded_.empty())
    throw Error("no rules are written, since loading them would only lift those in force: {}",
                why_unguarded_);
}

std::string Firewall::ToNftables(const Target& target) const {
  CheckRuleName(target.name);
  RequireGuards();
  const std::string rules = WriteNftables(perimeter_, target);
  if (!target.trial) verdicts_.RequireDecided();
  return verdicts_.Preamble(Limits(target), target.host) + rules;
}

AddressSet Firewall::Passed(const Call& call, AddressSet sources) const {
  sources = sources.Within(AddressSet::FamilyOf(call.to.address));
  const bool to_own_container = call.client == call.server && catalog_.IsContainers(call.to.address);
  if (call.client != kNoHost && !to_own_container)
    sources = rules_.Passed(marks_[call.client], {call.leaving, call.to}, std::move(sources));
  if (call.server == kNoHost) return sources;
  return rules_.Passed(marks_[call.server], {call.arriving, call.to}, std::move(sources));
}

std::vector<HostId> Firewall::HostsGuarding(const Destination& to) const {
  const auto found = wildcards_.find({Address(), to.port, to.udp});
  return found == wildcards_.end() ? std::vector<HostId>() : found->second;
}

std::vector<Firewall::Call> Firewall::CallsTo(const Unproven& traffic) const {
  const Passage& passage = traffic.passage;
  std::vector<Call> calls;
  if (passage.to == kNoService) {
    if (traffic.inward) {
      for (const HostId host : HostsGuarding(*passage.server))
        calls.push_back({.server = host, .to = *passage.server});
    }
    if (calls.empty())
      calls.push_back({.server = catalog_.FindHost(passage.server->address), .to = *passage.server});
    return calls;
  }
  for (const HostId host : catalog_.HostsOf(passage.to)) {
    for (const ServiceSocket& socket : catalog_.InstanceSockets(passage.to, host)) {
      if (socket.address.IsLoopback()) continue;
      const Probe::Way way = IsRouted(catalog_, socket) ? Probe::kToContainer : Probe::kToHost;
      for (const Destination& to : DestinationsOf(socket)) {
        if (traffic.traffic == nullptr || to.udp == IsUdp(traffic.traffic->transport()))
          calls.push_back({.server = host, .to = to, .arriving = way});
      }
    }
  }
  // A ripple doesn't tell its protocol, and a bare port is most likely called by TCP.
  if (traffic.traffic == nullptr && std::ranges::any_of(calls, [](const Call& call) { return !call.to.udp; }))
    std::erase_if(calls, [](const Call& call) { return call.to.udp; });
  return calls;
}

Passing Firewall::LetsThrough(const Unproven& traffic) const {
  const Passage& passage = traffic.passage;
  if (traffic.cause == kUnheard)
    return !traffic.inward && !perimeter_.IsSealed(passage.host) ? Passing::kAll : Passing::kNone;
  if (passage.to >= catalog_.service_count() && !passage.server) return Passing::kAll;
  std::vector<HostId> clients = {passage.host};
  if (passage.host == kNoHost && passage.from != kNoService) {
    const std::span<const HostId> hosts = perimeter_.graph().HostsOf(passage.from);
    clients.assign(hosts.begin(), hosts.end());
  }
  bool any = false, all = true;
  for (Call call : CallsTo(traffic)) {
    const AddressSet family = AddressSet::FamilyOf(call.to.address);
    for (const HostId client : clients) {
      call.client = client;
      const AddressSet sources = client != kNoHost   ? SourcesOf(perimeter_.graph(), {.host = client})
                                 : passage.addresses ? AddressSet(*passage.addresses)
                                                     : family;
      const AddressSet passed = Passed(call, sources);
      const bool whole = sources.Within(family).Without(passed).empty();
      // Where it stands for many clients, a few of them may be admitted in their own right.
      const bool many = client == kNoHost && (!passage.addresses || passage.IsOfPrefix());
      any |= !passed.empty() && (whole || !many);
      all &= whole;
      if (any && !all) return Passing::kSome;
    }
  }
  return any ? Passing::kAll : Passing::kNone;
}

pb::Perimeter AnswerByRules(const Perimeter& perimeter, size_t limit) {
  if (!perimeter.CutsAny() || perimeter.Uncatalogued() != kNoService)
    return Verdicts(perimeter).Answer(limit);
  return Firewall(perimeter).verdicts().Answer(limit);
}

}  // namespace ripplemap::perimeter

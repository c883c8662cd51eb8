#include "questions/perimeter/firewall.h"

#include <algorithm>
#include <regex>

#include "engine/catalog/transport.h"
#include "plumbing/base/error.h"
#include "questions/perimeter/nftables.h"
#include "questions/perimeter/nftables_reader.h"

namespace ripplemap::perimeter {
namespace {

constexpr size_t kMaxRuleName = 40;

Ruleset RulesOf(const Perimeter& perimeter) {
  perimeter.RequireCatalog();
  return ReadNftables(WriteNftables(perimeter, kDefaultRuleName), kDefaultRuleName);
}

// Whether a service has answered there. A floating address that has just left looks like a container's.
bool HasServed(const pb::Map& map, const Destination& to) {
  return std::ranges::any_of(map.unlisted_listeners(), [&](const pb::UnlistedListener& found) {
    return found.port() == to.port && Address::Parse(found.address()) == to.address;
  });
}

}  // namespace

void CheckRuleName(const std::string& name) {
  static const std::regex kName("[a-z0-9]([-a-z0-9]*[a-z0-9])?");
  if (name.size() > kMaxRuleName || !std::regex_match(name, kName)) {
    throw Error("name: use up to {} lower-case letters, digits and inner hyphens", kMaxRuleName);
  }
}

Firewall::Firewall(const Perimeter& perimeter)
    : perimeter_(perimeter), catalog_(perimeter.graph().catalog()), rules_(RulesOf(perimeter)) {
  for (HostId host = 0; host < catalog_.host_count(); ++host) {
    marks_.push_back(rules_.MarksOf(catalog_.OwnAddresses(host)));
    if (perimeter.IsSealed(host)) limited_ = host;
  }
}

std::string Firewall::ToNftables(const std::string& name) const {
  CheckRuleName(name);
  std::vector<std::string> limits = {
      perimeter_.request().strict
          ? "It limits new TCP connections, and UDP to every port that the catalog doesn't say is TCP."
          : "It limits new TCP connections, and UDP to listeners that the catalog says are UDP.",
      "A host's other addresses and containers are guarded once it has sent a packet from a listed address.",
      "A container's own address is guarded if the catalog lists it, against calls that its host routes.",
      "A call that a machine masquerades counts as that machine's."};
  if (perimeter_.request().egress) {
    limits.emplace_back(
        perimeter_.MayCutForwarded()
            ? "An unlisted guest on a limited host's bridge is limited too, but for its reviewed calls."
            : "An unlisted guest on a limited host's bridge is limited too, but for its reviewed and "
              "recorded calls.");
  }
  return perimeter_.Preamble(limits, leaks()) + WriteNftables(perimeter_, name);
}

AddressSet Firewall::Passed(const Call& call, AddressSet sources) const {
  sources = sources.Within(AddressSet::FamilyOf(call.to.address));
  if (call.client != kNoHost)
    sources = rules_.Passed(marks_[call.client], {Probe::kFromHost, call.to}, std::move(sources));
  if (call.server == kNoHost) return sources;
  return rules_.Passed(marks_[call.server], {call.routed ? Probe::kToContainer : Probe::kToHost, call.to},
                       std::move(sources));
}

bool Firewall::CutsIfForwarded(const Call& call, const Address& source) const {
  return limited_ != kNoHost && !call.to.udp &&
         rules_
             .Passed(rules_.ForEgress(marks_[limited_]), {Probe::kFromContainer, call.to},
                     AddressSet(AddressRange::Of(source)))
             .empty();
}

std::vector<Firewall::Call> Firewall::CallsTo(const Doubt& doubt) const {
  const Passage& passage = doubt.passage;
  if (passage.to == kNoService)
    return {{.server = catalog_.FindHost(passage.server->address), .to = *passage.server}};
  std::vector<Call> calls;
  for (const HostId host : catalog_.HostsOf(passage.to)) {
    for (const ServiceSocket& socket : catalog_.InstanceSockets(passage.to, host)) {
      if (socket.address.IsLoopback()) continue;
      for (const Destination& to : DestinationsOf(socket)) {
        if (doubt.traffic == nullptr || to.udp == IsUdp(doubt.traffic->transport()))
          calls.push_back({.server = host, .to = to, .routed = IsRouted(catalog_, socket)});
      }
    }
  }
  // A ripple doesn't tell its protocol, and a bare port is most likely called by TCP.
  if (doubt.traffic == nullptr && std::ranges::any_of(calls, [](const Call& call) { return !call.to.udp; }))
    std::erase_if(calls, [](const Call& call) { return call.to.udp; });
  return calls;
}

bool Firewall::LetsThrough(const Doubt& doubt) const {
  const Passage& passage = doubt.passage;
  if (doubt.cause == kUnheard) return !doubt.inward && !perimeter_.IsSealed(passage.host);
  if (passage.to >= catalog_.service_count() && !passage.server) return true;
  std::vector<HostId> clients = {passage.host};
  if (passage.host == kNoHost && passage.from != kNoService) {
    const std::span<const HostId> hosts = perimeter_.graph().HostsOf(passage.from);
    clients.assign(hosts.begin(), hosts.end());
  }
  for (Call call : CallsTo(doubt)) {
    for (const HostId client : clients) {
      call.client = client;
      const AddressSet sources = client != kNoHost   ? perimeter_.SourcesOf(client)
                                 : passage.addresses ? AddressSet(*passage.addresses)
                                                     : AddressSet::FamilyOf(call.to.address);
      const AddressSet passed = Passed(call, sources);
      // Where it stands for many clients, a few of them may be admitted in their own right.
      const bool many = client == kNoHost && (!passage.addresses || doubt.cause == kPrefix);
      if (many ? sources.Without(passed).empty() : !passed.empty()) return true;
    }
  }
  return false;
}

Leaks Firewall::leaks() const {
  return [this](const Doubt& doubt) { return LetsThrough(doubt); };
}

std::vector<HostId> Firewall::HostsAt(const Address& address, const traffic::HostsByAddress& known,
                                      const std::set<std::string>& recorders) const {
  const HostId listed = catalog_.FindHost(address);
  const bool of_container = catalog_.IsContainers(address);
  const auto reporters = known.find(address);
  if ((listed != kNoHost && !of_container) || reporters == known.end()) return {listed};
  std::vector<HostId> hosts;
  for (const std::string& name : recorders) {
    if (of_container || reporters->second.contains(name)) hosts.push_back(catalog_.FindHost(name));
  }
  std::erase(hosts, kNoHost);  // renamed since
  if (!hosts.empty()) return hosts;
  if (listed != kNoHost) return {listed};
  for (const std::string& name : reporters->second) hosts.push_back(catalog_.FindHost(name));
  return hosts;
}

std::vector<Firewall::Call> Firewall::CallsOf(const traffic::Channel& channel,
                                              const traffic::Traffic& traffic) const {
  const Destination to = channel.destination();
  const auto recorded = traffic.recorders.find(channel);
  const traffic::Recorders ends =
      recorded == traffic.recorders.end() ? traffic::Recorders() : recorded->second;
  const ServiceId service = catalog_.FindServer(kNoHost, to).service;
  const bool listed_container = catalog_.IsContainers(to.address);
  const auto routed = [&](HostId server) {
    if (listed_container || service != kNoService || server == kNoHost) return listed_container;
    const auto host = traffic.hosts.find(catalog_.host(server).name());
    return host != traffic.hosts.end() && host->second.HasContainerAt(to) &&
           !HasServed(perimeter_.graph().map(), to);
  };
  std::vector<HostId> servers = HostsAt(
      to.address, traffic.reporters.contains(to.address) ? traffic.reporters : traffic.possible_servers,
      ends.servers);
  if (service != kNoService && !listed_container && catalog_.FindHost(to.address) == kNoHost)
    servers.assign(catalog_.HostsOf(service).begin(), catalog_.HostsOf(service).end());
  std::vector<Call> calls;
  for (const HostId client : HostsAt(channel.client, traffic.reporters, ends.clients)) {
    for (const HostId server : servers) calls.push_back({client, server, to, routed(server)});
  }
  return calls;
}

void Firewall::Describe(const traffic::Channel& channel, const Call& call, uint64_t connections,
                        pb::Perimeter::DryRun::Blocked& out) const {
  out.set_connections(connections);
  ServiceId service = catalog_.FindServer(call.server, call.to).service;
  if (service == kNoService)
    service = catalog_.FindService(call.server, {Address(), call.to.port, call.to.udp});
  if (service != kNoService) out.set_service(catalog_.service(service).name());
  if (call.client != kNoHost) out.set_client(catalog_.host(call.client).name());
  out.set_client_address(channel.client.ToString());
  out.set_server_address(channel.server.ToString());
  out.set_port(channel.port);
  out.set_pooled(channel.pooled);
}

pb::Perimeter::DryRun Firewall::DryRun(const traffic::Traffic& traffic) const {
  pb::Perimeter::DryRun run;
  // A server that is unheard, or in a container, leaves only its clients' records.
  std::map<traffic::Channel, uint64_t> connections = traffic.connections;
  connections.insert(traffic.outbound.begin(), traffic.outbound.end());
  for (const auto& entry : connections) {
    const traffic::Channel& channel = entry.first;
    const uint64_t count = entry.second;
    run.set_connections(run.connections() + count);
    if (channel.client.IsLoopback() || channel.client == channel.server) continue;
    const std::vector<Call> calls = CallsOf(channel, traffic);
    const auto checks = [this](const Call& call) {
      // Nobody is admitted at the address that stands for none.
      const AddressSet nobody(AddressRange::Of(call.to.address.IsV4() ? Address::FromV4(0) : Address()));
      return (!call.to.udp && perimeter_.IsSealed(call.client)) || Passed(call, nobody).empty();
    };
    const auto blocked = std::ranges::find_if(calls, [&](const Call& call) {
      return Passed(call, AddressSet(AddressRange::Of(channel.client))).empty();
    });
    if (std::ranges::any_of(calls, checks)) run.set_guarded_connections(run.guarded_connections() + count);
    if (blocked != calls.end()) {
      run.set_blocked_connections(run.blocked_connections() + count);
      Describe(channel, *blocked, count, *run.add_blocked());
    } else if (!calls.empty() && calls[0].client == kNoHost && CutsIfForwarded(calls[0], channel.client)) {
      Describe(channel, calls[0], count, *run.add_blocked_if_forwarded());
    }
  }
  for (auto* rows : {run.mutable_blocked(), run.mutable_blocked_if_forwarded()}) {
    std::stable_sort(rows->begin(), rows->end(),
                     [](const auto& a, const auto& b) { return a.connections() > b.connections(); });
  }
  return run;
}

pb::Perimeter AnswerByRules(const Perimeter& perimeter, size_t limit) {
  if (!perimeter.CutsAny() || perimeter.Uncatalogued() != kNoService) return perimeter.Answer(limit);
  return perimeter.Answer(limit, Firewall(perimeter).leaks());
}

}  // namespace ripplemap::perimeter

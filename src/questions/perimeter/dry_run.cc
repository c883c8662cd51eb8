#include "questions/perimeter/dry_run.h"

#include <algorithm>

#include "questions/perimeter/cuts.h"

namespace ripplemap::perimeter {
namespace {

using Call = Firewall::Call;
using Ends = std::vector<std::pair<HostId, Probe::Way>>;

// The ways in which recorded calls may have gone.
class Ways {
 public:
  Ways(const Firewall& firewall, const traffic::Traffic& traffic)
      : firewall_(firewall),
        graph_(firewall.perimeter().graph()),
        catalog_(graph_.catalog()),
        traffic_(traffic) {
    for (const std::string& name : graph_.map().watched_hosts()) watched_.insert(catalog_.FindHost(name));
  }

  std::vector<Call> Of(const traffic::Channel& channel) const {
    const auto recorded = traffic_.recorders.find(channel);
    const traffic::Recorders ends =
        recorded == traffic_.recorders.end() ? traffic::Recorders() : recorded->second;
    const Destination to = channel.destination();
    const Ends servers = Servers(to, ends.servers);
    std::vector<Call> calls;
    for (const auto& [client, leaving] : Clients(channel.client, ends.clients)) {
      for (const auto& [server, arriving] : servers) calls.push_back({client, server, to, leaving, arriving});
    }
    return calls;
  }

 private:
  // Those that may have the address. Containers on several hosts may, so `recorders` of that end come first.
  std::vector<HostId> HostsAt(const Address& address, const traffic::HostsByAddress& known,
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

  // Empty if it has sent no records.
  const traffic::Host& RecordsOf(HostId host) const {
    static const traffic::Host kNone;
    const auto found =
        host == kNoHost ? traffic_.hosts.end() : traffic_.hosts.find(catalog_.host(host).name());
    return found == traffic_.hosts.end() ? kNone : found->second;
  }

  Ends Clients(const Address& address, const std::set<std::string>& recorders) const {
    const bool hosts_own = catalog_.FindHost(address) != kNoHost && !catalog_.IsContainers(address);
    Ends clients;
    for (const HostId host : HostsAt(address, traffic_.reporters, recorders)) {
      clients.emplace_back(host, Probe::kFromHost);
      const auto use = RecordsOf(host).ends.find(address);
      const bool by_host =
          use != RecordsOf(host).ends.end() && use->second.used_by_host && !use->second.used_by_container;
      if (host != kNoHost && !hosts_own && !by_host) clients.emplace_back(host, Probe::kFromContainer);
    }
    return clients;
  }

  Ends Servers(const Destination& to, const std::set<std::string>& recorders) const {
    const bool of_container = catalog_.IsContainers(to.address);
    const ServiceId service = catalog_.FindServer(kNoHost, to).service;
    const bool listed = of_container || catalog_.FindHost(to.address) != kNoHost;
    if (!listed && service == kNoService) return UnlistedServers(to, recorders);
    const std::span<const HostId> holders = listed ? std::span<const HostId>() : catalog_.HostsOf(service);
    Ends servers;
    for (const HostId host : listed ? HostsAt(to.address, traffic_.reporters, recorders)
                                    : std::vector(holders.begin(), holders.end()))
      servers.emplace_back(host, of_container ? Probe::kToContainer : Probe::kToHost);
    return servers;
  }

  // With the file that they share, the hosts inside guard each other's ports at their unlisted addresses.
  void AddSharers(HostId host, const Destination& to, Ends& servers) const {
    if (!firewall_.perimeter().HostsAMember(host) || ServiceAt(catalog_, host, to) != kNoService) return;
    for (const HostId other : firewall_.HostsGuarding(to)) servers.emplace_back(other, Probe::kToHost);
  }

  Ends UnlistedServers(const Destination& to, const std::set<std::string>& recorders) const {
    Ends servers;
    if (traffic_.reporters.contains(to.address)) {
      for (const HostId host : HostsAt(to.address, traffic_.reporters, recorders)) {
        servers.emplace_back(host, Probe::kToHost);
        // A container's address looks like a floating one that has left.
        const traffic::Host& records = RecordsOf(host);
        if (records.guests.contains(to.address) && !records.own.contains(to.address))
          servers.emplace_back(host, Probe::kToContainer);
        else
          AddSharers(host, to, servers);
      }
      return servers;
    }
    // An exporter can't tell its host's address from one that the host forwards to.
    servers.emplace_back(kNoHost, Probe::kToHost);
    for (const HostId host : HostsAt(to.address, traffic_.possible_servers, recorders)) {
      servers.emplace_back(host, Probe::kToHost);
      AddSharers(host, to, servers);
    }
    // It may be that of any host whose agent would not have said so.
    for (const HostId host : firewall_.HostsGuarding(to)) {
      if (!watched_.contains(host) || RecordsOf(host).site.empty())
        servers.emplace_back(host, Probe::kToHost);
    }
    return servers;
  }

  const Firewall& firewall_;
  const query::Graph& graph_;
  const Catalog& catalog_;
  const traffic::Traffic& traffic_;
  std::set<HostId> watched_;
};

}  // namespace

ServiceId ServiceAt(const Catalog& catalog, HostId server, const Destination& to) {
  const ServiceId service = catalog.FindServer(server, to).service;
  return service != kNoService ? service : catalog.FindService(server, {Address(), to.port, to.udp});
}

std::vector<std::string> WarnOfOpenContainers(const Perimeter& perimeter, const traffic::Traffic& traffic) {
  const Catalog& catalog = perimeter.graph().catalog();
  std::set<std::string> warnings;
  for (const auto& [name, records] : traffic.hosts) {
    const HostId host = catalog.FindHost(name);
    if (!perimeter.HostsAMember(host)) continue;
    for (const OwnerRecord& owner : records.owners) {
      ServiceId member = kNoService;
      std::vector<Destination> open;
      for (const ListenerRecord& socket : owner.listeners) {
        const bool unlisted = socket.address != Address() && catalog.FindHost(socket.address, host) != host;
        const bool guest = unlisted && !records.own.contains(socket.address) &&
                           (!owner.container.empty() || records.guests.contains(socket.address));
        const ServiceId service = catalog.FindService(host, socket);
        if (guest && service == kNoService && socket.port != 0) open.push_back(socket);
        if (!guest && service != kNoService && perimeter.IsInside(service)) member = service;
      }
      if (member == kNoService) continue;
      const std::set<ServiceSocket> guarded = perimeter.ContainerSocketsOf(member, host);
      for (const Destination& socket : open) {
        if (guarded.contains({socket.address, socket.port})) continue;
        warnings.insert(fmt::format(
            "NOT GUARDED: {} on {} also listens at {} port {}, which seems to be its container's. A machine "
            "with a route there gets past the rules. List that address in the catalog.",
            catalog.service(member).name(), name, socket.address.ToString(), socket.port));
      }
    }
  }
  return {warnings.begin(), warnings.end()};
}

pb::Perimeter::DryRun DryRun(const Firewall& firewall, const traffic::Traffic& traffic) {
  const Catalog& catalog = firewall.perimeter().graph().catalog();
  const Ways ways(firewall, traffic);
  const auto checks = [&](const Call& call) {
    // Nobody is admitted at the address that stands for none.
    const AddressSet nobody(AddressRange::Of(call.to.address.IsV4() ? Address::FromV4(0) : Address()));
    return (!call.to.udp && firewall.perimeter().IsSealed(call.client)) ||
           firewall.Passed(call, nobody).empty();
  };
  pb::Perimeter::DryRun run;
  // A server that is unheard, or in a container, leaves only its clients' records.
  std::map<traffic::Channel, uint64_t> connections = traffic.connections;
  connections.insert(traffic.outbound.begin(), traffic.outbound.end());
  for (const auto& [channel, count] : connections) {
    run.set_connections(run.connections() + count);
    if (channel.client.IsLoopback() || channel.client == channel.server) continue;
    const std::vector<Call> calls = ways.Of(channel);
    if (std::ranges::any_of(calls, checks)) run.set_guarded_connections(run.guarded_connections() + count);
    const AddressSet source(AddressRange::Of(channel.client));
    const auto cut = [&](const Call& call) { return firewall.Passed(call, source).empty(); };
    const auto blocked = std::ranges::find_if(calls, cut);
    if (blocked == calls.end()) continue;
    AddCut(catalog,
           {channel, count, blocked->client, ServiceAt(catalog, blocked->server, blocked->to),
            std::ranges::all_of(calls, cut)},
           run);
  }
  SortCuts(run);
  return run;
}

}  // namespace ripplemap::perimeter

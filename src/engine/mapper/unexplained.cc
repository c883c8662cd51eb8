#include "engine/mapper/unexplained.h"

#include <algorithm>

#include "engine/catalog/transport.h"
#include "engine/mapper/heirs.h"
#include "engine/mapper/rounding.h"

namespace ripplemap {
namespace {

// The edges' rates are estimates, so what is left of shared calls is never taken to be nothing.
constexpr double kLeastShareLeft = 0.01;
constexpr const char* kUnansweredRemedy =
    "The server replies to others but not to this sender, so its firewall may drop these datagrams. Run the "
    "agent on the server's host to find out.";

pb::Unexplained& AddEntry(const Catalog& catalog, ServiceId service, bool udp, uint32_t open_connections,
                          double per_s, pb::Map& map) {
  pb::Unexplained& entry = *map.add_unexplained();
  entry.set_share(1);
  entry.set_transport(udp ? "udp" : open_connections > 0 ? "pooled" : "tcp");
  entry.set_open_connections(open_connections);
  entry.set_requests_per_s(Rounded(per_s));
  if (open_connections == 0) entry.set_connections_per_s(entry.requests_per_s());
  if (service == kNoService) return entry;
  entry.set_to(catalog.service(service).name());
  const std::vector<uint16_t> ports = catalog.PortsOf(service);
  if (!ports.empty()) entry.set_port(ports.front());
  return entry;
}

// The share of the flow's calls that no edge accounts for, or 0 if each possible caller has an edge.
double ShareUnexplained(const MapSources& sources, const HostTraffic& host, ServiceId callee,
                        std::span<const ServiceId> callers, double per_s) {
  size_t edges = 0;
  double explained_per_s = 0;
  for (const ServiceId caller : callers) {
    const Claim* claim = sources.claims.Published(ClaimOf(caller, ClaimKind::kCalls, callee));
    if (claim == nullptr) continue;
    ++edges;
    explained_per_s += claim->edge().calls_per_request() * host.RequestsPerSecondTo(caller);
  }
  if (edges == 0) return 1;
  if (edges == callers.size()) return 0;
  return Rounded(std::max(kLeastShareLeft, 1 - explained_per_s / per_s));
}

const char* RemedyFor(const FlowKey& key, const HostTraffic& host) {
  if (key.service == kNoService && key.port == 0)
    return "This host has too many servers to list each. `ripplemap flows query` shows them.";
  if (key.service == kNoService) return "Add the server to the catalog.";
  if (key.caller() != kNoService)
    return "Testing goes on. A call needs a few delayed requests or replies to be proved.";
  if (!key.owner_services.empty())
    return "Run these services as separate processes, so that their calls can be told apart.";
  if (!key.owner_unknown()) return "Add the program to the catalog if it is a service.";
  if (host.sensor != Sensor::kOwners)
    return "Run the agent on this host with its default sensor, so that it names the caller.";
  return "The agent could not tell which program makes these calls.";
}

bool IsDenied(const MapSources& sources, const FlowKey& key, const HostTraffic::Flow& flow) {
  return flow.unconfirmed &&
         sources.inventory.WouldConfirm(sources.catalog, key.service, key.udp, sources.now);
}

bool HasAgents(const MapSources& sources, ServiceId service) {
  return sources.inventory.IsWatched(sources.catalog.HostsOf(service), sources.now);
}

// Unconfirmed calls are left to their server's agent, if it has one and can tell who its clients are. Probes
// add nothing to a host's other calls.
bool IsLeftOut(const MapSources& sources, HostId id, const FlowKey& key, const HostTraffic::Flow& flow) {
  if (flow.unconfirmed && HasAgents(sources, key.service))
    return !key.udp || !sources.inventory.HasUdpOutsiders(key.service);
  return flow.unconfirmed && flow.requests == 0 && sources.inventory.RecordsCalls(id, key.service);
}

// `recorder` had the host's addresses then, and `id` has them today.
void ListCalls(const MapSources& sources, HostId recorder, HostId id, const FlowKey& key,
               const HostTraffic::Flow& flow, pb::Map& map) {
  const Catalog& catalog = sources.catalog;
  const HostTraffic& host = sources.inventory.host(recorder);
  const ServiceId caller = key.caller();
  std::vector<ServiceId> callers(key.owner_services.begin(), key.owner_services.end());
  if (key.owner_unknown()) callers.assign(catalog.ServicesOn(id).begin(), catalog.ServicesOn(id).end());
  std::erase(callers, key.service);
  const double per_s = host.RequestsPerSecond(flow);
  const double share =
      key.service == kNoService ? 1 : ShareUnexplained(sources, host, key.service, callers, per_s);
  // An edge admits its caller's hosts to a perimeter, so calls from a host that the caller has left stay
  // listed.
  const bool moved = caller != kNoService && std::ranges::count(catalog.HostsOf(caller), id) == 0;
  if (share == 0 && !moved) return;

  pb::Unexplained& entry = AddEntry(catalog, key.service, key.udp, flow.open_connections, per_s, map);
  entry.set_host(catalog.host(id).name());
  if (share > 0) entry.set_share(share);
  entry.set_remedy(RemedyFor(key, host));
  if (IsDenied(sources, key, flow)) {
    entry.set_transport(std::string(kUnconfirmedUdp));
    entry.set_remedy(!HasAgents(sources, key.service)
                         ? kUnansweredRemedy
                         : "The server gets no datagrams from this host's addresses. If they arrive from "
                           "another address of its "
                           "own, add that to the catalog.");
  }
  entry.set_owner(key.owner_name);
  if (caller != kNoService) entry.set_from(catalog.service(caller).name());
  for (const ServiceId candidate : callers) entry.add_candidates(catalog.service(candidate).name());
  if (key.service != kNoService) return;
  entry.set_server_address(key.address.ToString());
  entry.set_port(key.port);
}

bool HasRecords(const MapSources& sources, HostId host) {
  const Micros heard = sources.inventory.host(host).heard;
  return heard != 0 && heard >= sources.now - kSilenceToRemove;
}

// `caller` is kNoService for the calls whose owner is not one service.
void ListCallsBy(const MapSources& sources, ServiceId caller, HostId recorder, pb::Map& map) {
  const HostId host = HeirOfHost(sources.catalog, recorder);
  if (host == kNoHost || !HasRecords(sources, recorder)) return;
  for (const auto& [key, flow] : sources.inventory.host(recorder).flows()) {
    if (key.inbound || key.caller() != caller) continue;
    if (key.service == kNoService) {
      if (!IsLeftOut(sources, recorder, key, flow)) ListCalls(sources, recorder, host, key, flow, map);
      continue;
    }
    for (const ServiceId heir : HeirsOfService(sources.catalog, key.service)) {
      FlowKey today = key;
      today.service = heir;
      const bool inherited = heir != key.service || host != recorder;
      if (inherited && sources.inventory.host(host).flows().contains(today)) continue;
      if (!IsLeftOut(sources, recorder, today, flow)) ListCalls(sources, recorder, host, today, flow, map);
    }
  }
}

void NameSilentClient(const Catalog& catalog, HostId client, ServiceId service, pb::Unexplained& entry) {
  entry.set_host(catalog.host(client).name());
  for (const ServiceId candidate : catalog.ServicesOn(client)) {
    if (candidate != service) entry.add_candidates(catalog.service(candidate).name());
  }
  entry.set_remedy("Only the server recorded these calls. Check the agent on the client's host.");
}

HostId HostAt(const Catalog& catalog, const Address& address, const OutsideClients::Entry& client) {
  return client.free_bits == 0 ? catalog.FindHost(address) : kNoHost;
}

// It has its host's name if the catalog has the address by now.
pb::Unexplained& AddClient(const Catalog& catalog, ServiceId service, bool udp, const Address& address,
                           const OutsideClients::Entry& client, pb::Map& map) {
  pb::Unexplained& entry =
      AddEntry(catalog, service, udp, client.open_connections, client.requests_per_s, map);
  if (const HostId host = HostAt(catalog, address, client); host != kNoHost) {
    NameSilentClient(catalog, host, service, entry);
  } else {
    entry.set_client_address(RangeToString(address, client.free_bits));
    entry.set_remedy("Add the client to the catalog.");
  }
  return entry;
}

bool GetsOnlyDatagrams(const MapSources& sources, ServiceId service) {
  bool udp = false;
  bool tcp = false;
  for (const HostId server : sources.catalog.HostsOf(service)) {
    sources.inventory.host(server).ForEachFlow(
        true, service, [&](const FlowKey& key, const HostTraffic::Flow&) { (key.udp ? udp : tcp) = true; });
  }
  return udp && !tcp;
}

// A client that records no calls of its own may be a gateway, which hides senders as an outsider does. Only
// the service's shard knows of such clients, so it lists the senders that their own shards leave out.
void ListSendersBehindSilentClients(const MapSources& sources, ServiceId service, pb::Map& map) {
  const auto& silent = sources.inventory.silent_clients();
  const auto first = silent.lower_bound({service, 0});
  if (first == silent.end() || first->first.first != service) return;
  for (HostId id = 0; id < static_cast<HostId>(sources.catalog.data().hosts_size()); ++id) {
    const HostId heir = HeirOfHost(sources.catalog, id);
    if (heir == kNoHost || !HasRecords(sources, id)) continue;
    sources.inventory.host(id).ForEachFlow(
        false, service, [&](const FlowKey& key, const HostTraffic::Flow& flow) {
          if (key.udp && IsDenied(sources, key, flow) && IsLeftOut(sources, id, key, flow))
            ListCalls(sources, id, heir, key, flow, map);
        });
  }
}

// Those that only the server saw, as clients of `heir`.
void ListClients(const MapSources& sources, ServiceId service, ServiceId heir, pb::Map& map) {
  const Catalog& catalog = sources.catalog;
  const auto& silent = sources.inventory.silent_clients();
  for (auto seen = silent.lower_bound({service, 0}); seen != silent.end() && seen->first.first == service;
       ++seen) {
    const HostId client = HeirOfHost(catalog, seen->first.second);
    if (client == kNoHost) continue;
    NameSilentClient(catalog, client, heir,
                     AddEntry(catalog, heir, GetsOnlyDatagrams(sources, service), 0, 0, map));
  }
  const auto& all = sources.inventory.outside_clients();
  for (auto clients = all.lower_bound({service, false, false});
       clients != all.end() && std::get<0>(clients->first) == service; ++clients) {
    clients->second.ForEach([&](const Address& address, const OutsideClients::Entry& client) {
      const HostId host = HostAt(catalog, address, client);
      if (host != kNoHost && (silent.contains({heir, host}) || sources.inventory.RecordsCalls(host, heir)))
        return;
      AddClient(catalog, heir, std::get<1>(clients->first), address, client, map);
    });
  }
}

bool IsListed(const MapSources& sources, ServiceId service, const Address& address,
              const OutsideClients::Entry& client) {
  const Inventory& inventory = sources.inventory;
  const auto outside = inventory.outside_clients().find({service, true, address.IsV4()});
  if (outside != inventory.outside_clients().end() && outside->second.Covers(address)) return true;
  const HostId host = HostAt(sources.catalog, address, client);
  if (host == kNoHost) return false;
  bool has_flow = false;
  inventory.host(host).ForEachFlow(false, service,
                                   [&](const FlowKey&, const HostTraffic::Flow&) { has_flow = true; });
  return has_flow || inventory.silent_clients().contains({service, host});
}

void ListUnanswered(const MapSources& sources, ServiceId service, pb::Map& map) {
  sources.inventory.exported_datagrams().ForEachUnanswered(
      service, [&](const Address& address, const OutsideClients::Entry& client) {
        if (IsListed(sources, service, address, client)) return;
        pb::Unexplained& entry = AddClient(sources.catalog, service, /*udp=*/true, address, client, map);
        entry.set_transport(std::string(kUnconfirmedUdp));
        entry.set_remedy(kUnansweredRemedy);
      });
}

void ListFormerClients(const MapSources& sources, ServiceId service, pb::Map& map) {
  const FormerSockets& former = sources.inventory.former_sockets();
  for (const auto& heir : former.HeirsOf(service, sources.catalog)) {
    former.ClientsOf(service).ForEach([&](const Address& address, const OutsideClients::Entry& client) {
      pb::Unexplained& entry = AddClient(sources.catalog, heir.first, heir.second.udp, address, client, map);
      entry.set_port(heir.second.port);
      entry.set_remedy("It called " + sources.catalog.service(service).name() +
                       " while that had this port, and is listed for a day.");
    });
  }
}

// Whether the client's host lists the call itself, with its owner. Tunnels keep an idle connection to every
// peer, which their hosts add up, and so it is enough for those that the host is reporting.
bool IsListedByClient(const MapSources& sources, HostId host, const Destination& socket, ServiceId service,
                      const OutsideClients::Entry& client) {
  if (host == kNoHost || !HasRecords(sources, host)) return false;
  const HostTraffic& traffic = sources.inventory.host(host);
  const bool idle = service == kNoService && client.open_connections > 0 && client.requests_per_s == 0;
  return (idle && traffic.heard >= client.last_seen - kLongestUnsummarized) || traffic.HasCalled(socket);
}

void ListSocketClients(const MapSources& sources, HostId recorder, pb::Map& map) {
  const Catalog& catalog = sources.catalog;
  const HostId server = HeirOfHost(catalog, recorder);
  if (server == kNoHost) return;
  sources.inventory.socket_clients().ForEach(
      recorder, [&](const Destination& socket, const Address& address, const OutsideClients::Entry& client) {
        const ServiceId service = catalog.FindService(server, socket);
        if (IsListedByClient(sources, HostAt(catalog, address, client), socket, service, client)) return;
        pb::Unexplained& entry = AddClient(catalog, service, socket.udp, address, client, map);
        entry.set_port(socket.port);
        if (service != kNoService) return;
        entry.set_server_address(socket.address.ToString());
        entry.set_remedy("Add the server to the catalog.");
      });
}

}  // namespace

bool IsUnheard(const MapSources& sources, HostId host) {
  const Micros summarized = sources.inventory.host(host).summarized;
  return summarized == 0 || summarized < sources.now - kDay;
}

void ListUnexplainedOfService(const MapSources& sources, ServiceId service, pb::Map& map) {
  for (const HostId host : sources.inventory.HostsOfCalls(service)) ListCallsBy(sources, service, host, map);
  for (const ServiceId heir : HeirsOfService(sources.catalog, service))
    ListClients(sources, service, heir, map);
  if (!sources.catalog.service(service).retired()) {
    ListUnanswered(sources, service, map);
    ListSendersBehindSilentClients(sources, service, map);
  }
  ListFormerClients(sources, service, map);
}

void ListUnexplainedOfHost(const MapSources& sources, HostId host, pb::Map& map) {
  ListCallsBy(sources, kNoService, host, map);
  ListSocketClients(sources, host, map);
}

}  // namespace ripplemap

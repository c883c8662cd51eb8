#include "engine/mapper/seen/unexplained.h"

#include <algorithm>
#include <map>
#include <set>

#include "engine/catalog/instances.h"
#include "engine/catalog/pods.h"
#include "engine/catalog/unlisted.h"
#include "engine/mapper/seen/late_leases.h"
#include "engine/mapper/seen/node_traffic.h"
#include "engine/mapper/seen/seen_entries.h"

namespace ripplemap {
namespace {

using Flow = HostTraffic::Flow;

// Names one section's rows, and leaves out those that an edge or another row accounts for.
class Lister {
 public:
  explicit Lister(const MapSources& sources)
      : sources_(sources), catalog_(sources.catalog), inventory_(sources.inventory) {}

  void AddRows(SectionKey section, HostId recorder) {
    const HostId host = HeirOfHost(catalog_, recorder);
    const HostTraffic& traffic = inventory_.host(recorder);
    const ServiceId service = section == SectionOfService(IdOf(section)) ? IdOf(section) : kNoService;
    // A pod's calls are its workload's, whatever becomes of its node.
    const HostId client = host == kNoHost && RunsInPods(catalog_, service) ? recorder : host;
    if (HasRecords(recorder)) {
      for (const auto& [key, flow] : traffic.flows()) {
        if (key.side != Side::kCalls) break;
        if (key.caller() != service) continue;
        client == kNoHost ? AddOfRetired(recorder, key, flow) : AddCalls(recorder, client, key, flow);
      }
    }
    std::set<Destination> answering;
    for (const Side side : {Side::kRequests, Side::kClient}) {
      traffic.ForEachFlow(side, service, [&](const FlowKey& key, const Flow& flow) {
        if (key.socket.udp && flow.confirmed()) answering.insert(key.socket);
      });
    }
    traffic.ForEachFlow(Side::kClient, service, [&](const FlowKey& key, const Flow& flow) {
      const bool passed_over = flow.doubt == Doubt::kOneWay && answering.contains(key.socket);
      AddClient(recorder, host, {key, ClientHost(key, flow), passed_over ? Doubt::kUnanswered : flow.doubt},
                flow);
    });
    traffic.ForEachFlow(Side::kWitness, service, [&](const FlowKey& key, const Flow& flow) {
      if (host == kNoHost) {
        if (!ListsItsCalls(recorder, key.service)) AddOfRetired(recorder, key, flow);
        return;
      }
      if (flow.doubt == Doubt::kHandshake && IsListedByClient({key, recorder, flow.doubt}, key.service))
        return;
      for (const ServiceId heir : sources_.heirs.OfCalls(key.service, key.socket, host)) {
        if (heir == key.service || !ListsItsCalls(host, heir))
          Add({key, host, flow.doubt}, heir, flow, recorder);
      }
    });
  }

  void Write(pb::Map& map) && {
    std::move(entries_).Write(catalog_, map);
    for (const auto& [socket, service] : possible_listeners_) {
      pb::UnlistedListener& listener = *map.add_possible_listeners();
      listener.set_service(catalog_.service(service).name());
      listener.set_address(socket.address.ToString());
      listener.set_port(socket.port);
      listener.set_udp(socket.udp);
    }
  }

 private:
  using Seen = SeenEntries::Seen;

  void Add(Seen seen, ServiceId service, const Flow& flow, HostId recorder) {
    seen.key.service = sources_.heirs.InRenamedCluster(service);
    if (const ServiceId caller = seen.key.caller(); caller != kNoService)
      seen.key.owner_services = {sources_.heirs.InRenamedCluster(caller)};
    if (flow.reason == Doubt::kName && sources_.identities.HasOnlyStrangers(service, catalog_))
      seen.doubt = Doubt::kName;
    if (IsProbeOrTunnel(catalog_, seen, inventory_.IsWatched({&recorder, 1}, sources_.now))) return;
    // The node's agent would have listed any other program's calls.
    if (seen.key.side != Side::kCalls && MayBeAgents(catalog_, seen.host, seen.key) &&
        inventory_.IsWatched({&seen.host, 1}, sources_.now))
      return;
    seen.client_watched = seen.host != kNoHost && inventory_.IsWatched({&seen.host, 1}, sources_.now) &&
                          !inventory_.host(seen.host).ignores_interfaces;
    Adoption adoption = AdoptionOf(catalog_, recorder, seen.key, flow.last_seen);
    if (adoption.certain) {
      seen.key = seen.key.From(adoption.services[0]);
    } else {
      seen.suspects = std::move(adoption.services);
      std::erase(seen.suspects, service);
    }
    entries_.Add(std::move(seen), flow, inventory_.host(recorder), sources_.now);
  }

  // A machine that has left the operator's catalog may still run, so it is now a client outside.
  void AddOfRetired(HostId host, const FlowKey& key, const Flow& flow) {
    if (key.service == kNoService || !key.path.empty() || !flow.confirmed() ||
        !catalog_.host(host).source().empty())
      return;
    for (const std::string& text : catalog_.host(host).addresses()) {
      const std::optional<Address> address = Address::Parse(text);
      if (!address || address->IsLoopback()) continue;
      const Seen seen = {{.side = Side::kClient, .socket = key.socket, .client = {*address}}};
      for (const ServiceId heir : sources_.heirs.OfCalls(key.service, key.socket, kNoHost))
        Add(seen, heir, flow, host);
    }
  }

  bool HasRecords(HostId host) const {
    const Micros arrived = inventory_.host(host).arrived;
    return arrived != 0 && arrived >= sources_.now - kSilenceToRemove;
  }

  // What all of a host's rows of calls to one service say.
  struct Calls {
    bool confirmed = false;
    std::set<Doubt> shared_doubts;  // of the kinds that the server's record of the same call can have
  };
  const Calls& CallsOf(HostId host, ServiceId service) {
    const auto [entry, added] = calls_.try_emplace({host, service});
    Calls& calls = entry->second;
    if (!added) return calls;
    inventory_.host(host).ForEachFlow(Side::kCalls, service, [&](const FlowKey& key, const Flow& flow) {
      calls.confirmed |= flow.confirmed();
      if (key.socket.udp || flow.doubt == Doubt::kHandshake) calls.shared_doubts.insert(flow.doubt);
    });
    return calls;
  }
  bool ListsItsCalls(HostId host, ServiceId service) {
    return HasRecords(host) && CallsOf(host, service).confirmed;
  }

  // An edge admits its caller's hosts to a perimeter, so calls from a host that the caller has left stay
  // listed. Pods are admitted by label.
  bool HasEdges(HostId host, const FlowKey& key, ServiceId callee) const {
    const std::span<const ServiceId> here = catalog_.ServicesOn(host);
    size_t edges = 0;
    for (const ServiceId caller : key.owner_unknown() ? here : key.owner_services) {
      if (caller == callee) continue;
      if (sources_.heirs.InRenamedCluster(caller) != caller) return false;
      if (sources_.claims.Published(ClaimOf(caller, ClaimKind::kCalls, callee)) == nullptr ||
          (std::ranges::count(here, caller) == 0 && !RunsInPods(catalog_, caller)))
        return false;
      ++edges;
    }
    return edges > 0;
  }

  // `recorder` had the host's addresses then, and `host` has them today.
  void AddCalls(HostId recorder, HostId host, const FlowKey& key, const Flow& flow) {
    if (key.service != kNoService) {
      for (const ServiceId heir : sources_.heirs.OfCalls(key.service, key.socket, host))
        AddCallsTo(heir, recorder, host, key, flow);
    } else if (const ServiceId listed = catalog_.FindServer(host, key.socket).service; listed != kNoService) {
      AddCallsTo(listed, recorder, host, key, flow);
    } else if (!inventory_.former_nodes().Explains(key.socket, flow.last_seen)) {
      Add({key, host, flow.doubt == Doubt::kNoMessage ? Doubt::kConfirmed : flow.doubt}, kNoService, flow,
          recorder);
    }
  }

  void AddCallsTo(ServiceId callee, HostId recorder, HostId host, const FlowKey& key, const Flow& flow) {
    Doubt doubt = flow.doubt;
    if (doubt == Doubt::kNoMessage && MayBeAgents(catalog_, host, key)) return;
    if (doubt != Doubt::kConfirmed) {
      const std::span<const HostId> servers = catalog_.HostsOf(callee);
      const bool watched =
          inventory_.IsWatched(servers, sources_.now) && std::ranges::all_of(servers, [&](HostId id) {
            return inventory_.host(id).watched_since <= flow.last_seen;
          });
      // The server's agent lists the connections that it accepts.
      if (!key.socket.udp && key.owner_unknown() && (watched || CallsOf(recorder, key.service).confirmed))
        return;
      if (doubt == Doubt::kNoMessage) doubt = Doubt::kConfirmed;
      if (doubt == Doubt::kOneWay && watched)
        doubt = key.socket.address.IsGroup() ? Doubt::kToGroup : Doubt::kUndelivered;
    }
    // An edge shows that datagrams are sent, and not that they arrive.
    if (doubt != Doubt::kConfirmed || !HasEdges(host, key, callee))
      Add({key, host, doubt}, callee, flow, recorder);
  }

  // The one that had the address at the time, or else the one that has it by now. Not every Node tells its
  // overlay's address, but its agent sees it call from there.
  HostId ClientHost(const FlowKey& key, const Flow& flow) const {
    if (key.client.free_bits > 0) return kNoHost;
    const HostId then = flow.peer == kNoHost ? kNoHost : HeirOfHost(catalog_, flow.peer);
    if (then != kNoHost) return then;
    if (const HostId now = catalog_.FindHost(key.client.first); now != kNoHost) return now;
    if (!RunsInPods(catalog_, key.service)) return kNoHost;
    const HostId user = inventory_.unlisted_sources().OnlyUserOf(key.client.first, key.service);
    return IsNode(catalog_, user) && catalog_.NodeOf(user)->pod_ranges().empty() ? user : kNoHost;
  }

  void AddClient(HostId recorder, HostId server, const Seen& seen, const Flow& flow) {
    const FlowKey& key = seen.key;
    if (key.service != kNoService) {
      for (const ServiceId heir : sources_.heirs.OfCalls(key.service, key.socket, server)) {
        Seen named = seen;
        if (CameByNodePort(catalog_, seen)) named.key.owner_name = kNodePortOwner;
        if (!named.key.owner_unknown() || !IsListedByClient(seen, heir))
          Add(std::move(named), heir, flow, recorder);
      }
      return;
    }
    if (server == kNoHost) return;
    const ServiceId listed = FindWithContainers(catalog_, server, key.socket);
    if (listed == kNoService) {
      if (inventory_.former_nodes().Explains(key.socket, flow.last_seen)) return;
      // An agent finds out who answers.
      const ServiceId likely = ServiceIfOwn(catalog_, server, key.socket);
      if (likely != kNoService && !inventory_.IsWatched({&recorder, 1}, sources_.now))
        possible_listeners_.emplace(key.socket, likely);
    }
    if (!IsListedByClientsAddress(seen, flow, listed)) Add(seen, listed, flow, recorder);
  }

  // Whether the client's host lists the calls itself, with their owner, and knows as much of them.
  bool IsListedByClient(const Seen& seen, ServiceId service) {
    if (seen.host == kNoHost || !HasRecords(seen.host)) return false;
    const Calls& calls = CallsOf(seen.host, service);
    return calls.confirmed || calls.shared_doubts.contains(seen.doubt);
  }

  // The same for a socket that was no service's. Tunnels keep an idle connection to every peer, which their
  // hosts add up, and so it is enough for those that the host is reporting.
  bool IsListedByClientsAddress(const Seen& seen, const Flow& flow, ServiceId listed) {
    if (seen.host == kNoHost || !HasRecords(seen.host)) return false;
    // Its row of that time goes once it has one for the service.
    if (listed != kNoService && IsListedByClient(seen, listed)) return true;
    const HostTraffic& client = inventory_.host(seen.host);
    const bool idle = listed == kNoService && flow.open_connections > 0 && flow.lately == 0;
    if (idle && client.heard >= flow.last_seen - kLongestUnsummarized) return true;
    const auto [entry, added] = called_by_.try_emplace(seen.host);
    std::map<Destination, bool>& called = entry->second;
    if (added) {
      client.ForEachFlow(Side::kCalls, kNoService, [&](const FlowKey& key, const Flow& calls) {
        called[key.socket] |= calls.confirmed();
      });
    }
    const auto found = called.find(seen.key.socket);
    return found != called.end() && (found->second || listed == kNoService || !flow.confirmed());
  }

  const MapSources& sources_;
  const Catalog& catalog_;
  const Inventory& inventory_;
  SeenEntries entries_;
  std::map<std::pair<HostId, ServiceId>, Calls> calls_;
  std::map<Destination, ServiceId> possible_listeners_;
  std::map<HostId, std::map<Destination, bool>> called_by_;  // whether confirmed
};

}  // namespace

bool IsUnheard(const MapSources& sources, HostId host) {
  const Micros summarized = sources.inventory.host(host).summarized;
  return summarized == 0 || summarized < sources.now - kDay;
}

void ListUnexplained(const MapSources& sources, SectionKey section, pb::Map& map) {
  Lister lister(sources);
  for (const HostId host : sources.inventory.HostsIn(section)) lister.AddRows(section, host);
  std::move(lister).Write(map);
}

}  // namespace ripplemap

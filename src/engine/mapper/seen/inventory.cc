#include "engine/mapper/seen/inventory.h"

#include <algorithm>
#include <limits>
#include <set>

#include "engine/catalog/instances.h"
#include "engine/mapper/seen/late_leases.h"

namespace ripplemap {
namespace {

using Flow = HostTraffic::Flow;

// How far a working client's reports may be behind its server's.
constexpr Micros kAgentBehind = 30 * kSecond;
constexpr Micros kExporterBehind = 3 * kMinute;
// A host tells of its calls more often than this. It is within the margin of kSilenceToRemove.
constexpr Micros kLongestUntold = 7 * kMinute;

// Whether the row is of a client at a socket with no service, and the summary has it under that socket's
// service.
bool IsClientOfNewService(const Catalog& catalog, HostId id, const HostTraffic::Row& row,
                          const pb::HostSummary& summary) {
  const FlowKey& old = row.first;
  if (old.side != Side::kClient || old.service != kNoService || old.client.free_bits > 0) return false;
  const ServiceId service = FindWithContainers(catalog, id, old.socket);
  return service != kNoService &&
         std::ranges::any_of(summary.flows(), [&](const pb::HostSummary::Flow& flow) {
           return flow.inbound() && flow.service() == service && flow.udp() == old.socket.udp &&
                  static_cast<Doubt>(flow.doubt()) <= row.second.doubt &&
                  (AddressIn(flow.client_address()) == old.client.first ||
                   std::ranges::count(flow.clients(), row.second.peer) > 0);
         });
}

uint64_t KeyOf(const Address& address) { return absl::Hash<Address>()(address); }

}  // namespace

Micros Inventory::NewestRecord() const {
  SpanId newest = -1;
  for (const HostTraffic& host : hosts_) newest = std::max(newest, host.last_span);
  return SpanStart(newest + 1);
}

bool Inventory::IsWatched(std::span<const HostId> servers, Micros now) const {
  return std::ranges::all_of(servers, [&](HostId id) {
    return hosts_[id].watched != 0 && hosts_[id].watched >= now - kLongestUnsummarized;
  });
}

bool Inventory::RecordsCalls(HostId client, ServiceId service) const {
  bool found = false;
  hosts_[client].ForEachFlow(Side::kCalls, service,
                             [&](const FlowKey&, const Flow& flow) { found |= flow.confirmed(); });
  return found;
}

bool Inventory::HasOnlyDoubts(HostId client, ServiceId service) const {
  return doubters_.contains({service, client}) && !RecordsCalls(client, service);
}

Micros Inventory::RecordedUntil(HostId client, ServiceId service) const {
  const HostTraffic& host = hosts_[client];
  Micros until = std::numeric_limits<Micros>::min();
  host.ForEachFlow(Side::kCalls, service, [&](const FlowKey&, const Flow& flow) {
    if (flow.confirmed()) until = std::max(until, flow.last_seen + kLongestUntold);
  });
  return std::min(until, host.heard + (host.sensor == Sensor::kConnections ? kExporterBehind : kAgentBehind));
}

std::vector<HostId> Inventory::HostsUnder(const HostIndex& index, uint64_t key) {
  std::vector<HostId> hosts;
  for (auto entry = index.lower_bound({key, 0}); entry != index.end() && entry->first == key; ++entry)
    hosts.push_back(entry->second);
  return hosts;
}

void Inventory::Note(SectionKey section) {
  if (shard_.Has(IdOf(section))) news_.insert(section);
}

void Inventory::NoteMove(SectionKey section, Rate::Change change) {
  if (shard_.Has(IdOf(section))) moves_[section] = std::max(moves_[section], change);
}

void Inventory::Index(HostId id, const FlowKey& key, const Flow& flow) {
  const SectionKey section = key.SectionOn(id);
  if (key.side != Side::kRequests && shard_.Has(IdOf(section))) section_hosts_.emplace(section, id);
  if (key.side == Side::kCalls && !flow.confirmed()) doubters_.emplace(key.service, id);
  if (key.side == Side::kCalls && key.service == kNoService)
    address_callers_.emplace(KeyOf(key.socket.address), id);
}

Flow& Inventory::AddRow(HostId id, const FlowKey& key, const HostTraffic::Sighting& sighting) {
  bool changed = false;
  auto& [placed, flow] = hosts_[id].Add(key, sighting, [&](const FlowKey&) { changed = true; });
  if (!changed) return flow;
  Index(id, placed, flow);
  KeepForSaving(id, placed, sighting);
  Note(placed.SectionOn(id));
  // The server's own rows of these calls are listed only for want of this one.
  if (key.side == Side::kCalls && key.service == kNoService && flow.peer != kNoHost)
    Note(SectionOfHost(flow.peer));
  if (key.side == Side::kCalls && key.service != kNoService && key.socket.udp)
    Note(SectionOfService(key.service));
  return flow;
}

void Inventory::Confirm(HostId client, ServiceId service) {
  hosts_[client].Confirm(service, [&](const FlowKey& calls) {
    Note(calls.SectionOn(client));
    KeepForSaving(client, calls, {.arrived = std::max(hosts_[client].arrived, hosts_[client].heard)});
  });
}

// Both ends record a call, in either order. The server's record confirms the client's datagrams, and has a
// row only while the client's are missing.
void Inventory::AddWitnesses(HostId client, ServiceId service, const Witnesses& witnesses,
                             const Arrival& arrival) {
  const auto is_delivery = [](const auto& seen) {
    return seen.first.socket.udp && seen.second == Doubt::kConfirmed;
  };
  if (std::ranges::any_of(witnesses, is_delivery)) Confirm(client, service);
  if (arrival.at <= RecordedUntil(client, service)) return;
  for (const auto& [key, doubt] : witnesses)
    AddRow(client, key, {.doubt = doubt, .at = arrival.at, .arrived = arrival.arrived, .late = arrival.late});
}

void Inventory::JoinWitnesses(HostId client, ServiceId service, Micros at) {
  HostTraffic& host = hosts_[client];
  const auto note = [&](const FlowKey& key) { Note(key.SectionOn(client)); };
  bool witnessed = false;
  bool delivered = false;
  host.ForEachFlow(Side::kWitness, service, [&](const FlowKey& key, const Flow& witness) {
    witnessed = true;
    delivered |= key.socket.udp && witness.confirmed() && witness.last_seen >= at - kLongestUntold;
  });
  if (!witnessed) return;
  if (delivered) Confirm(client, service);
  const Micros until = RecordedUntil(client, service);
  host.EraseWitnesses(
      service, [&](const Flow& witness) { return witness.last_seen <= until; }, note);
}

void Inventory::AddTraffic(const Catalog& catalog, HostId id, const pb::HostSummary& traffic,
                           const Arrival& arrival, bool counted) {
  for (const pb::HostSummary::Source& source : traffic.sources()) {
    if (shard_.Has(source.service()) &&
        unlisted_sources_.Add(source.service(), id, AddressIn(source.address()), arrival.arrived)) {
      Note(SectionOfService(source.service()));
      pb::MapperState::Source& unsaved = *unsaved_.add_sources();
      unsaved.set_service(source.service());
      unsaved.set_host(id);
      unsaved.set_address(source.address());
      unsaved.set_last_seen(arrival.arrived);
    }
  }
  // A host may have any number of rows for one service, so those are gone through once, and not for each
  // flow.
  absl::btree_set<ServiceId> called;
  std::map<std::pair<HostId, ServiceId>, Witnesses> witnessed;
  for (const pb::HostSummary::Flow& flow : traffic.flows()) {
    if (!Concerns(flow, id, shard_)) continue;
    FlowKey key = KeyIn(flow);
    if (key.service != kNoService && key.socket.port == 0 && key.path.empty())
      key.socket.port = static_cast<uint16_t>(catalog.service(key.service).port());
    if (key.side != Side::kRequests || shard_.Has(key.service)) {
      Flow& row = AddRow(id, key,
                         {.doubt = static_cast<Doubt>(flow.doubt()),
                          .called = flow.requests() > 0,
                          .unlisted = flow.unlisted(),
                          .peer = flow.has_peer() ? flow.peer() : kNoHost,
                          .at = arrival.at,
                          .arrived = arrival.arrived,
                          .late = arrival.late});
      if (counted) {
        row.new_requests += flow.requests();
        for (int beat = 0; beat < flow.requests_by_beat_size(); ++beat)
          row.new_by_beat[beat] += flow.requests_by_beat(beat);
        row.new_margins += {flow.doubtful_requests(), flow.other_messages()};
        row.new_holds += flow.holds();
        row.newly_tried |= flow.tried();
        row.new_connections += flow.open_connections();
        if (row.leads.Add(flow.leads())) NoteLead(id, key);
      }
    }
    if (key.side == Side::kCalls) called.insert(key.service);
    key.side = Side::kWitness;
    for (const HostId client : flow.clients())
      witnessed[{client, key.service}].emplace_back(key, static_cast<Doubt>(flow.doubt()));
  }
  for (const auto& [of, witnesses] : witnessed) AddWitnesses(of.first, of.second, witnesses, arrival);
  for (const ServiceId service : called) JoinWitnesses(id, service, arrival.at);
}

// The edge of each service that may have made the calls shows it too.
void Inventory::NoteLead(HostId id, const FlowKey& key) {
  Note(key.SectionOn(id));
  for (const ServiceId caller : key.owner_services) Note(SectionOfService(caller));
}

// Where a port has no row, any program may have it, so the limit only adds suspects.
void Inventory::AddUnlistedServers(HostId id, const pb::HostSummary& summary, Micros at) {
  if (!shard_.Has(id)) return;
  std::set<std::pair<Destination, std::string>> sockets;
  hosts_[id].ForEachFlow(Side::kRequests, kNoService,
                         [&](const FlowKey& key, const Flow&) { sockets.emplace(key.socket, key.path); });
  for (const pb::HostSummary::Flow& server : summary.unlisted_servers()) {
    FlowKey key = KeyIn(server);
    key.side = Side::kRequests;
    key.service = kNoService;
    if (sockets.size() < HostTraffic::kMostSockets) sockets.emplace(key.socket, key.path);
    if (sockets.contains({key.socket, key.path})) AddRow(id, key, {.at = at, .arrived = at});
  }
}

// A row from before its caller or its server had its present name goes once the same call is seen under that.
// A server's is kept for a while, since its counts are part of the call's rate.
void Inventory::DropAdopted(const Catalog& catalog, HostId id, const pb::HostSummary& summary, Micros at) {
  const auto goes_on = [&](const HostTraffic::Row& row) {
    const FlowKey& old = row.first;
    if (old.side != Side::kCalls) return IsClientOfNewService(catalog, id, row, summary);
    const Adoption adoption = AdoptionOf(catalog, id, old, row.second.last_seen);
    const bool has_new_server = old.service == kNoService && old.path.empty() &&
                                row.second.last_seen < at - kLongestUnsummarized &&
                                catalog.FindServer(id, old.socket).service != kNoService;
    const auto is_same = [&](const pb::HostSummary::Flow& flow) {
      const FlowKey key = KeyIn(flow);
      const bool has_its_owner = key.owner_services == old.owner_services && key.owner_name == old.owner_name;
      return key.side == Side::kCalls && static_cast<Doubt>(flow.doubt()) <= row.second.doubt &&
             (std::ranges::count(adoption.services, key.caller()) > 0 ||
              (has_new_server && has_its_owner && key.service != kNoService)) &&
             HaveOneServer(catalog, id, old, key);
    };
    return (has_new_server || !adoption.services.empty()) && std::ranges::any_of(summary.flows(), is_same);
  };
  hosts_[id].EraseRows(goes_on, [&](const FlowKey& key) { Note(key.SectionOn(id)); });
}

// A caller lists a server by its address until a lease names that, and again once the lease has ended.
void Inventory::FollowLeases(const Catalog& before, const Catalog& after, std::span<const HostId> changed) {
  std::set<Address> addresses;
  for (const HostId server : changed) {
    for (const Catalog* catalog : {&before, &after})
      std::ranges::copy(catalog->ClientAddresses(server, kNoHost), std::inserter(addresses, addresses.end()));
  }
  std::set<HostId> callers(changed.begin(), changed.end());
  for (const Address& address : addresses)
    std::ranges::copy(HostsUnder(address_callers_, KeyOf(address)), std::inserter(callers, callers.end()));
  for (const HostId id : callers) {
    hosts_[id].ForEachFlow(Side::kCalls, kNoService, [&](const FlowKey& key, const Flow&) {
      if (before.FindServer(id, key.socket).service != after.FindServer(id, key.socket).service)
        Note(key.SectionOn(id));
    });
  }
}

void Inventory::Absorb(const Catalog& catalog, HostId id, const pb::HostSummary& summary, Micros at) {
  HostTraffic& host = hosts_[id];
  const bool was_young = host.ShortOfDay() > 0;
  host.BeginSummary(summary.spans(), at);
  if (was_young && host.ShortOfDay() == 0) Note(SectionOfHost(id));
  host.tick_us = summary.tick_us();
  host.sensor = static_cast<Sensor>(summary.sensor());
  if (std::exchange(host.ignores_interfaces, summary.ignores_interfaces()) != summary.ignores_interfaces())
    Note(SectionOfHost(id));
  if (std::exchange(host.sees_unix, summary.sees_unix()) != summary.sees_unix()) Note(SectionOfHost(id));
  if (host.sensor != Sensor::kConnections) {
    if (!IsWatched({&id, 1}, at)) host.watched_since = at - summary.spans() * kSpanLength;
    host.watched = at;
  }
  AddTraffic(catalog, id, summary, {.at = at, .arrived = at}, /*counted=*/true);
  host.EndSummary(
      summary, [&](const FlowKey& key) { Note(key.SectionOn(id)); },
      [&](const FlowKey& key, Rate::Change change) {
        NoteMove(key.SectionOn(id), change);
        if (!key.path.empty() && key.service != kNoService) NoteMove(SectionOfService(key.service), change);
      });
  AddUnlistedServers(id, summary, at);
  host.BoundClients();
  DropAdopted(catalog, id, summary, at);
  if (!AnyDoubtedAfter(catalog, at - kLongestUnsummarized)) return;
  // Their rates become known again, though no count moves.
  for (const auto& [key, flow] : host.flows()) NoteMove(key.SectionOn(id), Rate::Change::kMoved);
}

void Inventory::AbsorbSightings(const Catalog& catalog, HostId id, const pb::HostSummary& sightings,
                                const Arrival& arrival) {
  HostTraffic& host = hosts_[id];
  host.heard = arrival.late ? std::max(host.heard, arrival.at) : arrival.at;
  if (!arrival.late || !sightings.flows().empty()) host.arrived = arrival.arrived;
  AddTraffic(catalog, id, sightings, arrival, /*counted=*/false);
  host.BoundClients();
}

void Inventory::FollowHosts(const Catalog& catalog, Micros now) {
  absl::btree_set<ServiceId> servers;
  for (HostId id = 0; id < catalog.host_count(); ++id) {
    const bool watched = IsWatched({&id, 1}, now);
    const std::array state = {watched, hosts_[id].IsCurrent(now), hosts_[id].HasCurrentRates(now)};
    // A map that an earlier leader drew may have any host that was ever heard as current.
    if (id == followed_.size())
      followed_.push_back({watched, hosts_[id].summarized != 0, hosts_[id].rated != 0});
    if (followed_[id] == state) continue;
    if (std::exchange(followed_[id], state).front() != watched)
      servers.insert(catalog.ServicesOn(id).begin(), catalog.ServicesOn(id).end());
    Note(SectionOfHost(id));
    for (const ServiceId service : catalog.ServicesOn(id)) Note(SectionOfService(service));
  }
  for (const ServiceId service : servers) {
    for (const HostId id : HostsUnder(doubters_, service)) {
      hosts_[id].ForEachFlow(Side::kCalls, service, [&](const FlowKey& key, const Flow& flow) {
        if (!flow.confirmed()) Note(key.SectionOn(id));
      });
    }
  }
}

void Inventory::DoubtNewClients(ServiceId service, Micros now) {
  for (HostId id = 0; id < hosts_.size(); ++id) {
    hosts_[id].DoubtNewRows(service, now, [&](const FlowKey& key) {
      Index(id, key, hosts_[id].flows().at(key));
      Note(key.SectionOn(id));
    });
  }
}

void Inventory::ForgetOld(const Catalog& catalog, Micros now) {
  unlisted_sources_.ForgetBefore(now - kSilenceToRemove);
  std::vector<bool> changed(hosts_.size());
  for (HostId id = 0; id < hosts_.size(); ++id) {
    const auto is_here = [&](ServiceId service) {
      return !catalog.host(id).retired() &&
             (service == kNoService || std::ranges::count(catalog.ServicesOn(id), service) > 0);
    };
    hosts_[id].ForgetOld(now, is_here, [&](const FlowKey& key) {
      changed[id] = true;
      Note(key.SectionOn(id));
    });
  }
  for (HostIndex* index : {&section_hosts_, &doubters_, &address_callers_})
    absl::erase_if(*index, [&](const auto& entry) { return changed[entry.second]; });
  for (HostId id = 0; id < hosts_.size(); ++id) {
    if (!changed[id]) continue;
    for (const auto& [key, flow] : hosts_[id].flows()) Index(id, key, flow);
  }
}

}  // namespace ripplemap

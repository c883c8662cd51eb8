#include "engine/mapper/inventory.h"

#include <algorithm>
#include <cmath>

#include "engine/mapper/stored_clients.h"

namespace ripplemap {
namespace {

constexpr double kSpanSeconds = static_cast<double>(kSpanLength) / kSecond;
constexpr double kSpansAveraged = 15.0 * kMinute / kSpanLength;
// A host may call any number of addresses, under any number of names. Beyond this many flows, the new ones
// lose their address and their owner's name, and so add up in a few entries.
constexpr size_t kMostFlows = 4096;
// Tunnels and gossip keep an idle connection open to every peer, which grows with the square of the estate.
// So a host's idle connections to further addresses outside the catalog add up likewise, until they carry a
// request.
constexpr size_t kMostIdleAddresses = 32;
constexpr Micros kShortestStop = 15 * kMinute;
constexpr double kCallsMissed = 20;
// How far a working client's reports may be behind its server's.
constexpr Micros kAgentBehind = 30 * kSecond;
constexpr Micros kExporterBehind = 3 * kMinute;
// A client tells of its calls more often than this. It is within the margin of kSilenceToRemove.
constexpr Micros kLongestUntold = 7 * kMinute;

double Faded(uint64_t spans) { return std::exp(-static_cast<double>(spans) / kSpansAveraged); }
// The seconds that a count of this many spans stands for, once the older ones have faded.
double Seconds(uint64_t spans) { return std::max(kSpansAveraged * (1 - Faded(spans)), 1.0) * kSpanSeconds; }

bool IsIdleOutside(const FlowKey& key, const HostTraffic::Flow& flow) {
  return !key.inbound && flow.requests == 0 && key.address != Address();
}

bool IsFromOutsider(const pb::HostSummary::Flow& flow) {
  return flow.inbound() && !flow.address().empty() && flow.port() == 0;
}

HostId ServerIn(const pb::HostSummary::Flow& flow) { return flow.has_server() ? flow.server() : kNoHost; }

FlowKey KeyIn(const pb::HostSummary::Flow& flow) {
  return {.inbound = flow.inbound(),
          .service = flow.service(),
          .owner_services = {flow.owner().services().begin(), flow.owner().services().end()},
          .owner_name = flow.owner().name(),
          .address = AddressIn(flow.address()),
          .port = flow.port(),
          .udp = flow.udp()};
}

void StoreKey(const FlowKey& key, pb::HostSummary::Flow& flow) {
  flow.set_inbound(key.inbound);
  flow.set_service(key.service);
  flow.mutable_owner()->mutable_services()->Assign(key.owner_services.begin(), key.owner_services.end());
  flow.mutable_owner()->set_name(key.owner_name);
  if (key.address != Address()) flow.set_address(key.address.bytes.data(), key.address.bytes.size());
  flow.set_port(key.port);
  flow.set_udp(key.udp);
}

void AddRipples(const google::protobuf::RepeatedPtrField<pb::HostSummary::Ripple>& ripples, Shard shard,
                HostTraffic& host) {
  for (const pb::HostSummary::Ripple& ripple : ripples) {
    if (shard.Has(FromOf(ripple.claim()))) host.ripples.push_back(ripple);
  }
}

}  // namespace

bool Concerns(const pb::HostSummary::Flow& flow, HostId host, Shard shard) {
  if (flow.service() != kNoService && shard.Has(flow.service())) return true;
  if (flow.inbound() && flow.service() == kNoService) return shard.Has(host);
  if (flow.inbound()) return flow.datagrams() && (!flow.clients().empty() || IsFromOutsider(flow));
  if (flow.has_server() && shard.Has(flow.server())) return true;
  const pb::HostSummary::Owner& owner = flow.owner();
  if (std::ranges::any_of(owner.services(), [&](ServiceId id) { return shard.Has(id); })) return true;
  const bool unknown = owner.services().empty() && owner.name().empty();
  return unknown || (owner.services_size() != 1 && shard.Has(host));
}

double HostTraffic::PerSecond(const Flow& flow) const { return Faded(spans - flow.spans) / Seconds(spans); }

double HostTraffic::RequestsPerSecondTo(ServiceId service) const {
  double sum = 0;
  ForEachFlow(true, service, [&](const FlowKey&, const Flow& flow) { sum += RequestsPerSecond(flow); });
  return sum;
}

bool HostTraffic::HasStopped(const Flow& flow) const {
  const Micros silence = Silence(flow);
  const double expected = flow.requests / Seconds(flow.spans) * static_cast<double>(silence) / kSecond;
  return silence > kShortestStop && expected > kCallsMissed;
}

bool HostTraffic::HasCalled(const Destination& socket) const {
  bool found = false;
  ForEachFlow(false, kNoService, [&](const FlowKey& key, const Flow&) {
    found |= key.address == socket.address && key.port == socket.port && key.udp == socket.udp;
  });
  return found;
}

bool HostTraffic::Add(FlowKey key, const Flow& counts, bool called) {
  const bool full = flows_.size() >= kMostFlows;
  const bool too_idle = !called && idle_addresses_ >= kMostIdleAddresses && sensor != Sensor::kConnections &&
                        IsIdleOutside(key, counts);
  if ((full || too_idle) && !flows_.contains(key)) {
    if (full) key.owner_name.clear();
    key.address = {};
    key.port = 0;
  }
  const auto [entry, added] = flows_.try_emplace(std::move(key), counts);
  Flow& flow = entry->second;
  if (added && IsIdleOutside(entry->first, flow)) ++idle_addresses_;
  if (added) return true;
  const bool confirmed = !counts.unconfirmed && std::exchange(flow.unconfirmed, false);
  if (!counts.unconfirmed) flow.confirmed_spans = counts.confirmed_spans;
  flow.server = counts.server;
  if (counts.sign_spans == flow.sign_spans) flow.open_connections += counts.open_connections;
  if (counts.sign_spans > flow.sign_spans) {
    flow.open_connections = counts.open_connections;
    flow.sign_spans = counts.sign_spans;
  }
  if (!called && sensor != Sensor::kConnections) return confirmed;
  const auto faded = static_cast<float>(Faded(counts.spans - flow.spans));
  flow.requests = flow.requests * faded + counts.requests;
  flow.holds = flow.holds * faded + counts.holds;
  flow.spans = counts.spans;
  return confirmed;
}

std::vector<FlowKey> HostTraffic::Confirm(ServiceId service) {
  std::vector<FlowKey> keys;
  for (auto flow = flows_.lower_bound({.service = service});
       flow != flows_.end() && !flow->first.inbound && flow->first.service == service; ++flow) {
    if (std::exchange(flow->second.unconfirmed, false)) keys.push_back(flow->first);
    flow->second.confirmed_spans = spans;
  }
  return keys;
}

bool HostTraffic::ForgetOld(const std::function<bool(const FlowKey&)>& is_told) {
  const auto is_old = [this](const auto& entry) {
    return static_cast<Micros>(spans - entry.second.sign_spans) * kSpanLength >= kSilenceToRemove;
  };
  const bool any = absl::erase_if(flows_, is_old) > 0;
  for (auto& [key, flow] : flows_) {
    if (flow.confirmed_spans >= flow.sign_spans) continue;
    if (!is_told(key)) flow.confirmed_spans = flow.sign_spans;
    flow.unconfirmed |= HasLapsed(flow);
  }
  idle_addresses_ = std::ranges::count_if(
      flows_, [](const auto& entry) { return IsIdleOutside(entry.first, entry.second); });
  return any;
}

Micros Inventory::NewestRecord() const {
  SpanId newest = -1;
  for (const HostTraffic& host : hosts_) newest = std::max(newest, host.last_span);
  return SpanStart(newest + 1);
}

bool Inventory::RecordsCalls(HostId client, ServiceId service) const {
  bool found = false;
  hosts_[client].ForEachFlow(
      false, service, [&](const FlowKey&, const HostTraffic::Flow& flow) { found |= !flow.unconfirmed; });
  return found;
}

bool Inventory::IsRecording(HostId client, ServiceId service, Micros at) const {
  const HostTraffic& host = hosts_[client];
  if (host.heard < at - (host.sensor == Sensor::kConnections ? kExporterBehind : kAgentBehind)) return false;
  bool found = false;
  host.ForEachFlow(false, service, [&](const FlowKey&, const HostTraffic::Flow& flow) {
    found |= !flow.unconfirmed && host.spans - flow.sign_spans <= kLongestUntold / kSpanLength;
  });
  return found;
}

bool Inventory::IsWatched(std::span<const HostId> servers, Micros now) const {
  return std::ranges::all_of(servers, [&](HostId id) {
    return hosts_[id].sensor != Sensor::kConnections && hosts_[id].summarized >= now - kLongestUnsummarized;
  });
}

bool Inventory::WouldConfirm(const Catalog& catalog, ServiceId service, bool udp, Micros now) const {
  const auto has_records = [&](HostId id) { return hosts_[id].heard >= now - kSilenceToRemove; };
  return IsWatched(catalog.HostsOf(service), now) ||
         (udp && exported_datagrams_.Answers(service) &&
          std::ranges::all_of(catalog.HostsOf(service), has_records));
}

bool Inventory::HasUdpOutsiders(ServiceId service) const {
  return outside_clients_.contains({service, true, false}) ||
         outside_clients_.contains({service, true, true});
}

bool Inventory::CallsInVain(const Catalog& catalog, HostId client, ServiceId service, Micros now) const {
  bool calls = false;
  hosts_[client].ForEachFlow(
      false, service, [&](const FlowKey&, const HostTraffic::Flow& flow) { calls |= flow.requests > 0; });
  return calls && !RecordsCalls(client, service) && WouldConfirm(catalog, service, /*udp=*/true, now);
}

std::vector<HostId> Inventory::HostsOfCalls(ServiceId caller) const {
  std::vector<HostId> hosts;
  for (auto entry = callers_.lower_bound({caller, 0}); entry != callers_.end() && entry->first == caller;
       ++entry)
    hosts.push_back(entry->second);
  return hosts;
}

void Inventory::Note(SectionKey section) {
  if (shard_.Has(IdOf(section))) news_.insert(section);
}

void Inventory::AddFlow(HostId id, const FlowKey& key, const HostTraffic::Flow& counts, bool called) {
  if (!hosts_[id].Add(key, counts, called)) return;
  if (key.inbound) return Note(SectionOfService(key.service));
  NoteCalls(id, key);
  if (counts.server != kNoHost) Note(SectionOfHost(counts.server));
}

void Inventory::NoteCalls(HostId id, const FlowKey& key) {
  const ServiceId caller = key.caller();
  Note(caller == kNoService ? SectionOfHost(id) : SectionOfService(caller));
  if (key.udp && key.service != kNoService) Note(SectionOfService(key.service));
  if (caller != kNoService && shard_.Has(caller)) callers_.emplace(caller, id);
}

void Inventory::ReplaceRipples(const pb::HostSummary& summary, HostTraffic& host) {
  const std::vector<pb::HostSummary::Ripple> before = std::exchange(host.ripples, {});
  AddRipples(summary.ripples(), shard_, host);
  for (const pb::HostSummary::Ripple& ripple : host.ripples) {
    if (std::ranges::count(before, ripple.claim(), &pb::HostSummary::Ripple::claim) == 0)
      Note(SectionOfService(FromOf(ripple.claim())));
  }
}

void Inventory::AddOutsideClient(ServiceId service, bool udp, const Address& address,
                                 const OutsideClients::Entry& entry) {
  const bool first = udp && !HasUdpOutsiders(service);
  OutsideClients& clients = outside_clients_[{service, udp, address.IsV4()}];
  if (!shard_.Has(service)) clients.ForgetBefore(entry.last_seen);  // the latest tell that there are some
  if (clients.Add(address, entry)) Note(SectionOfService(service));
  for (HostId id = 0; first && id < hosts_.size(); ++id) {
    hosts_[id].ForEachFlow(false, service, [&](const FlowKey& key, const HostTraffic::Flow& flow) {
      if (flow.unconfirmed) NoteCalls(id, key);
    });
  }
}

void Inventory::Absorb(HostId id, const pb::HostSummary& summary, Micros at) {
  HostTraffic& host = hosts_[id];
  host.summarized = at;
  host.tick_us = summary.tick_us();
  host.sensor = static_cast<Sensor>(summary.sensor());
  host.spans += summary.spans();
  ReplaceRipples(summary, host);
  AddTraffic(id, summary, at, /*counted=*/true);
}

void Inventory::AbsorbSightings(HostId id, const pb::HostSummary& sightings, Micros at) {
  AddTraffic(id, sightings, at, /*counted=*/false);
}

void Inventory::AddTraffic(HostId id, const pb::HostSummary& traffic, Micros at, bool counted) {
  for (const pb::HostSummary::Source& source : traffic.sources()) {
    if (shard_.Has(source.service()) &&
        unlisted_sources_.Add(source.service(), id, AddressIn(source.address()), at))
      Note(SectionOfService(source.service()));
  }
  const auto seconds = static_cast<float>(std::max(traffic.spans(), 1U) * kSpanSeconds);
  for (const pb::HostSummary::Flow& flow : traffic.flows()) {
    for (const uint32_t port : flow.answered_ports())
      exported_datagrams_.NoteAnswer(flow.service(), id, port, at);
  }
  for (const pb::HostSummary::Flow& flow : traffic.flows()) {
    if (!Concerns(flow, id, shard_)) continue;
    const OutsideClients::Entry rates = {
        .requests_per_s = counted ? static_cast<float>(flow.requests()) / seconds : 0,
        .open_connections = counted ? flow.open_connections() : 0,
        .last_seen = at};
    if (flow.unanswered_port() != 0) {
      AddUnanswered(id, flow, rates, counted);
    } else {
      if (flow.udp() && IsFromOutsider(flow))
        exported_datagrams_.EndPresumption(flow.service(), AddressIn(flow.address()));
      AddReported(id, flow, rates, counted);
    }
  }
}

void Inventory::AddUnanswered(HostId id, pb::HostSummary::Flow flow, const OutsideClients::Entry& rates,
                              bool counted) {
  const ServiceId service = flow.service();
  const Address sender = AddressIn(flow.address());
  if (!exported_datagrams_.Answers(service, id, flow.unanswered_port())) {
    if (!flow.clients().empty()) flow.clear_address();
    const auto listed = outside_clients_.find({service, true, sender.IsV4()});
    const bool is_new = listed == outside_clients_.end() || !listed->second.Covers(sender);
    if (shard_.Has(service) && IsFromOutsider(flow) &&
        (is_new || exported_datagrams_.IsPresumed(service, sender)))
      exported_datagrams_.Presume(service, sender, id, flow.unanswered_port(), rates.last_seen);
    return AddReported(id, flow, rates, counted);
  }
  if (!shard_.Has(service)) return;
  if (exported_datagrams_.IsRefuted(service, sender)) TakeBack(service, sender);
  if (exported_datagrams_.AddUnanswered(service, sender, rates)) Note(SectionOfService(service));
}

void Inventory::TakeBack(ServiceId service, const Address& sender) {
  exported_datagrams_.EndPresumption(service, sender);
  const auto listed = outside_clients_.find({service, true, sender.IsV4()});
  if (listed == outside_clients_.end()) return;
  listed->second.Forget(sender);
  if (listed->second.empty()) outside_clients_.erase(listed);
  Note(SectionOfService(service));
}

void Inventory::AddReported(HostId id, const pb::HostSummary::Flow& flow, const OutsideClients::Entry& rates,
                            bool counted) {
  const Micros at = rates.last_seen;
  if (flow.inbound() && flow.service() == kNoService) {
    const Destination socket = {AddressIn(flow.server_address()), static_cast<uint16_t>(flow.port()),
                                flow.udp()};
    if (socket_clients_.Add(id, socket, AddressIn(flow.address()), rates)) Note(SectionOfHost(id));
    return;
  }
  if (flow.datagrams()) {
    for (const HostId client : flow.clients()) {
      for (const FlowKey& key : hosts_[client].Confirm(flow.service())) {
        NoteCalls(client, key);
        ForgetSilence(client, key.service);
      }
    }
    if (!shard_.Has(flow.service()) && !IsFromOutsider(flow)) return;
  }
  if (IsFromOutsider(flow))
    return AddOutsideClient(flow.service(), flow.udp(), AddressIn(flow.address()), rates);
  AddFlow(id, KeyIn(flow),
          {.requests = counted ? static_cast<float>(flow.requests()) : 0,
           .holds = counted ? static_cast<float>(flow.holds()) : 0,
           .open_connections = rates.open_connections,
           .spans = hosts_[id].spans,
           .sign_spans = hosts_[id].spans,
           .unconfirmed = flow.unconfirmed(),
           .server = ServerIn(flow)},
          flow.requests() > 0);
  if (!flow.inbound() && IsRecording(id, flow.service(), at)) ForgetSilence(id, flow.service());
  for (const HostId client : flow.clients()) {
    if (IsRecording(client, flow.service(), at)) continue;
    const auto [seen, added] = silent_clients_.try_emplace({flow.service(), client}, at);
    seen->second = std::max(seen->second, at);
    if (added) Note(SectionOfService(flow.service()));
  }
}

void Inventory::ForgetSilence(HostId client, ServiceId service) {
  if (silent_clients_.erase({service, client}) > 0) Note(SectionOfService(service));
}

void Inventory::FollowCatalog(const Catalog& before, const Catalog& after) {
  const size_t services = std::min(before.service_count(), after.service_count());
  for (ServiceId service = shard_.index; service < services; service += shard_.count) {
    if (OutsideClients* clients = former_sockets_.NoteLosses(service, before, after))
      CopyClients(before, service, *clients);
  }
}

void Inventory::CopyClients(const Catalog& catalog, ServiceId service, OutsideClients& clients) const {
  const Micros now = NewestRecord();
  const auto add_host = [&](HostId id, Micros last_seen) {
    if (!catalog.host(id).addresses().empty())
      clients.Add(catalog.OwnAddresses(id).front(), {.last_seen = last_seen});
  };
  for (HostId id = 0; id < catalog.host_count(); ++id) {
    hosts_[id].ForEachFlow(false, service, [&](const FlowKey& key, const HostTraffic::Flow& flow) {
      if (!flow.unconfirmed || !WouldConfirm(catalog, service, key.udp, now))
        add_host(id, now - static_cast<Micros>(hosts_[id].spans - flow.sign_spans) * kSpanLength);
    });
    if (const auto seen = silent_clients_.find({service, id}); seen != silent_clients_.end())
      add_host(id, seen->second);
  }
  for (auto outside = outside_clients_.lower_bound({service, false, false});
       outside != outside_clients_.end() && std::get<0>(outside->first) == service; ++outside) {
    outside->second.ForEach([&](const Address& address, const OutsideClients::Entry& entry) {
      clients.Add(address, {.free_bits = entry.free_bits, .last_seen = entry.last_seen});
    });
  }
}

void Inventory::ForgetOld(const Catalog& catalog, Micros now) {
  exported_datagrams_.ForgetBefore(now - kSilenceToRemove);
  former_sockets_.ForgetBefore(now - kSilenceToRemove);
  unlisted_sources_.ForgetBefore(now - kSilenceToRemove);
  socket_clients_.ForgetBefore(now - kSilenceToRemove);
  std::vector<bool> forgot;
  const auto is_told = [&](const FlowKey& key) { return WouldConfirm(catalog, key.service, key.udp, now); };
  for (HostTraffic& host : hosts_) forgot.push_back(host.ForgetOld(is_told));
  absl::erase_if(callers_, [&](const auto& entry) {
    const auto is_its = [&](const auto& flow) { return flow.first.caller() == entry.first; };
    return forgot[entry.second] && std::ranges::none_of(hosts_[entry.second].flows(), is_its);
  });
  absl::erase_if(silent_clients_, [&](const auto& entry) { return entry.second < now - kSilenceToRemove; });
  for (auto& [key, clients] : outside_clients_) clients.ForgetBefore(now - kSilenceToRemove);
  absl::erase_if(outside_clients_, [](const auto& entry) { return entry.second.empty(); });
}

void Inventory::Store(pb::MapperState& state) const {
  unlisted_sources_.Store(state);
  exported_datagrams_.Store(state);
  former_sockets_.Store(state);
  for (HostId id = 0; id < hosts_.size(); ++id) {
    const HostTraffic& host = hosts_[id];
    pb::MapperState::Host& stored = *state.mutable_hosts(static_cast<int>(id));
    stored.set_last_span(host.last_span);
    stored.set_summarized(host.summarized);
    stored.set_tick_us(host.tick_us);
    stored.set_sensor(static_cast<uint32_t>(host.sensor));
    stored.set_spans(host.spans);
    stored.mutable_ripples()->Assign(host.ripples.begin(), host.ripples.end());
    for (const auto& [key, flow] : host.flows()) {
      pb::MapperState::Flow& out = *stored.add_flows();
      StoreKey(key, *out.mutable_what());
      out.mutable_what()->set_unconfirmed(flow.unconfirmed);
      if (flow.server != kNoHost) out.mutable_what()->set_server(flow.server);
      out.mutable_rate()->set_unconfirmed_for(flow.sign_spans -
                                              std::min(flow.sign_spans, flow.confirmed_spans));
      out.mutable_rate()->set_requests(flow.requests);
      out.mutable_rate()->set_holds(flow.holds);
      out.mutable_rate()->set_open_connections(flow.open_connections);
      out.mutable_rate()->set_spans(flow.spans);
      out.mutable_rate()->set_sign_spans(flow.sign_spans);
    }
  }
  for (const auto& [key, last_seen] : silent_clients_) {
    pb::MapperState::SilentClient& out = *state.add_silent_clients();
    out.set_service(key.first);
    out.set_host(key.second);
    out.set_last_seen(last_seen);
  }
  for (const auto& entry : outside_clients_) {
    entry.second.ForEach([&](const Address& address, const OutsideClients::Entry& client) {
      pb::MapperState::OutsideClient& out = *state.add_outside_clients() = StoredClient(address, client);
      out.set_service(std::get<0>(entry.first));
      out.set_udp(std::get<1>(entry.first));
    });
  }
  for (HostId id = 0; id < hosts_.size(); ++id) {
    socket_clients_.ForEach(
        id, [&](const Destination& socket, const Address& address, const OutsideClients::Entry& client) {
          StoreSocket(id, socket, *state.add_socket_clients() = StoredClient(address, client));
        });
  }
}

void Inventory::Load(const pb::MapperState& state) {
  exported_datagrams_.Load(state, shard_);
  former_sockets_.Load(state, shard_);
  for (const pb::MapperState::Source& source : state.sources()) {
    if (shard_.Has(source.service()))
      unlisted_sources_.Add(source.service(), source.host(), AddressIn(source.address()), source.last_seen());
  }
  for (HostId id = 0; id < static_cast<HostId>(state.hosts_size()); ++id) {
    const pb::MapperState::Host& stored = state.hosts(static_cast<int>(id));
    HostTraffic& host = hosts_[id];
    // Shards that were saved apart may have heard different numbers of spans. The first to have heard any
    // sets the host's count, and each flow keeps its own silence.
    if (host.spans == 0) host.spans = stored.spans();
    host.last_span = std::max(host.last_span, stored.last_span());
    if (stored.last_span() > 0) host.heard = std::max(host.heard, SpanStart(stored.last_span() + 1));
    host.heard = std::max(host.heard, stored.summarized());
    if (stored.summarized() >= host.summarized) {
      host.summarized = stored.summarized();
      host.tick_us = stored.tick_us();
      host.sensor = static_cast<Sensor>(stored.sensor());
    }
    AddRipples(stored.ripples(), shard_, host);
    for (const pb::MapperState::Flow& flow : stored.flows()) {
      const FlowKey key = KeyIn(flow.what());
      if (!Concerns(flow.what(), id, shard_) || host.flows().contains(key)) continue;
      const auto ago = [&](uint64_t spans) {
        return host.spans - std::min(host.spans, stored.spans() - spans);
      };
      AddFlow(id, key,
              {.requests = flow.rate().requests(),
               .holds = flow.rate().holds(),
               .open_connections = flow.rate().open_connections(),
               .spans = ago(flow.rate().spans()),
               .sign_spans = ago(flow.rate().sign_spans()),
               .unconfirmed = flow.what().unconfirmed(),
               .confirmed_spans = ago(flow.rate().sign_spans() - flow.rate().unconfirmed_for()),
               .server = ServerIn(flow.what())},
              flow.rate().requests() > 0);
    }
  }
  for (const auto& client : state.silent_clients()) {
    if (shard_.Has(client.service())) silent_clients_[{client.service(), client.host()}] = client.last_seen();
  }
  for (const auto& client : state.outside_clients()) {
    if (!shard_.Has(client.service()) && !client.udp()) continue;
    AddOutsideClient(client.service(), client.udp(), AddressIn(client.address()), EntryIn(client));
  }
  for (const auto& client : state.socket_clients()) {
    if (!shard_.Has(client.host())) continue;
    socket_clients_.Add(client.host(), SocketIn(client), AddressIn(client.address()), EntryIn(client));
  }
  news_.clear();
}

}  // namespace ripplemap

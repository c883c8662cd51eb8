// How an inventory is saved and loaded.
#include <algorithm>

#include "engine/mapper/seen/inventory.h"

namespace ripplemap {
namespace {

using Flow = HostTraffic::Flow;

void StoreRow(const FlowKey& key, const Flow& flow, pb::MapperState::Row& row) {
  pb::HostSummary::Flow& what = *row.mutable_what();
  StoreKey(key, what);
  what.set_doubt(static_cast<uint32_t>(flow.doubt));
  what.set_unlisted(flow.unlisted);
  if (flow.peer != kNoHost) what.set_peer(flow.peer);
  what.set_open_connections(flow.open_connections);
  row.set_witness(key.side == Side::kWitness);
  row.set_free_bits(key.client.free_bits);
  row.set_reason(static_cast<uint32_t>(flow.reason));
  row.set_last_seen(flow.last_seen);
  row.set_called_before(flow.last_seen - flow.last_called);
  row.set_seen_tick(flow.seen_tick);
  row.set_uncalled_ticks(static_cast<int64_t>(flow.seen_tick - flow.called_tick));
  row.set_unconfirmed_ticks(static_cast<int64_t>(flow.seen_tick - flow.confirmed_tick));
  row.set_ticks(static_cast<int64_t>(flow.seen_tick - flow.first_tick));
  row.set_untried_spans(flow.untried_spans);
  row.set_lately(flow.lately);
  flow.leads.Store(row);
  if (key.side != Side::kWitness) flow.requests.Store(*row.mutable_requests());
  if (key.side != Side::kRequests) return;
  row.mutable_holds()->set_count(flow.holds.count);
  row.mutable_holds()->set_seconds(flow.holds.seconds);
}

FlowKey KeyOf(const pb::MapperState::Row& row) {
  FlowKey key = KeyIn(row.what());
  key.client.free_bits = static_cast<uint8_t>(row.free_bits());
  if (row.witness()) key.side = Side::kWitness;
  return key;
}

// `shift` is added to its ticks.
Flow FlowIn(const pb::MapperState::Row& row, int64_t shift) {
  const auto tick = [&](int64_t before) {
    return static_cast<uint64_t>(
        std::max<int64_t>(static_cast<int64_t>(row.seen_tick()) - before + shift, 0));
  };
  return {.doubt = static_cast<Doubt>(row.what().doubt()),
          .reason = static_cast<Doubt>(row.reason()),
          .unlisted = row.what().unlisted(),
          .peer = row.what().has_peer() ? row.what().peer() : kNoHost,
          .open_connections = row.what().open_connections(),
          .last_seen = row.last_seen(),
          .last_called = row.last_seen() - row.called_before(),
          .seen_tick = tick(0),
          .called_tick = tick(row.uncalled_ticks()),
          .confirmed_tick = tick(row.unconfirmed_ticks()),
          .first_tick = tick(row.ticks()),
          .lately = row.lately(),
          .requests = Rate::In(row.requests()),
          .holds = {row.holds().count(), row.holds().seconds()},
          .untried_spans = row.untried_spans(),
          .leads = LeadHistory::In(row)};
}

void LoadTimes(const pb::MapperState::Host& stored, HostTraffic& host) {
  // Shards that were saved apart may have heard different numbers of spans. The first to have heard any
  // sets the host's count, and each row keeps its own silence.
  if (host.spans == 0) host.spans = stored.spans();
  host.last_span = std::max(host.last_span, stored.last_span());
  host.heard = std::max(host.heard, stored.heard());
  host.arrived = std::max(host.arrived, stored.arrived());
  host.watched = std::max(host.watched, stored.watched());
  if (stored.summarized() < host.summarized) return;
  host.summarized = stored.summarized();
  host.rated = stored.summarized() - stored.unrated_us();
  host.watched_since = stored.watched_since();
  host.ignores_interfaces = stored.ignores_interfaces();
  host.sees_unix = stored.sees_unix();
  host.tick_us = stored.tick_us();
  host.sensor = static_cast<Sensor>(stored.sensor());
}

}  // namespace

void Inventory::Store(pb::MapperState& state) const {
  unlisted_sources_.Store(state);
  former_nodes_.Store(state);
  for (HostId id = 0; id < hosts_.size(); ++id) {
    const HostTraffic& host = hosts_[id];
    pb::MapperState::Host& stored = *state.mutable_hosts(static_cast<int>(id));
    stored.set_last_span(host.last_span);
    stored.set_summarized(host.summarized);
    stored.set_unrated_us(host.summarized - host.rated);
    stored.set_watched(host.watched);
    stored.set_watched_since(host.watched_since);
    stored.set_ignores_interfaces(host.ignores_interfaces);
    stored.set_sees_unix(host.sees_unix);
    stored.set_heard(host.heard);
    stored.set_arrived(host.arrived);
    stored.set_tick_us(host.tick_us);
    stored.set_sensor(static_cast<uint32_t>(host.sensor));
    stored.set_spans(host.spans);
    for (const auto& [key, flow] : host.flows()) {
      // Another shard's witness only waits here for a moment, in case a sender's own record follows.
      if (key.side != Side::kWitness || shard_.Has(key.service)) StoreRow(key, flow, *stored.add_rows());
    }
  }
}

void Inventory::KeepForSaving(HostId id, const FlowKey& key, const HostTraffic::Sighting& sighting) {
  if (key.side == Side::kWitness && !shard_.Has(key.service)) return;
  pb::MapperState::Sighting& kept = *unsaved_.add_sightings();
  kept.set_host(id);
  kept.set_called(sighting.called);
  kept.set_arrived(sighting.arrived);
  StoreRow(key,
           {.doubt = sighting.doubt,
            .unlisted = sighting.unlisted,
            .peer = sighting.peer,
            .last_seen = sighting.at},
           *kept.mutable_row());
}

void Inventory::StoreChanges(pb::MapperState& state) { state.MergeFrom(std::exchange(unsaved_, {})); }

void Inventory::Load(const pb::MapperState& state) {
  former_nodes_.Load(state);
  for (const pb::MapperState::Source& source : state.sources()) {
    if (shard_.Has(source.service()))
      unlisted_sources_.Add(source.service(), source.host(), AddressIn(source.address()), source.last_seen());
  }
  for (HostId id = 0; id < static_cast<HostId>(state.hosts_size()); ++id) {
    const pb::MapperState::Host& stored = state.hosts(static_cast<int>(id));
    HostTraffic& host = hosts_[id];
    LoadTimes(stored, host);
    for (const pb::MapperState::Row& row : stored.rows()) {
      if (!Concerns(row.what(), id, shard_)) continue;
      const FlowKey key = KeyOf(row);
      const Flow flow =
          FlowIn(row, key.side == Side::kCalls ? static_cast<int64_t>(host.spans - stored.spans()) : 0);
      host.Load(key, flow);
      Index(id, key, flow);
    }
  }
  for (const pb::MapperState::Sighting& sighting : state.sightings()) {
    if (!Concerns(sighting.row().what(), sighting.host(), shard_)) continue;
    HostTraffic& host = hosts_.at(sighting.host());
    host.arrived = std::max(host.arrived, sighting.arrived());
    const Flow flow = FlowIn(sighting.row(), 0);
    AddRow(sighting.host(), KeyOf(sighting.row()),
           {.doubt = flow.doubt,
            .called = sighting.called(),
            .unlisted = flow.unlisted,
            .peer = flow.peer,
            .at = flow.last_seen,
            .arrived = sighting.arrived(),
            .late = true});
  }
  for (HostTraffic& host : hosts_) host.BoundClients();
}

}  // namespace ripplemap

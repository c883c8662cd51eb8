#include "engine/analyzer/call_teller.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdlib>

#include "engine/budget/connection.h"
#include "engine/pulse/slots.h"

namespace ripplemap {
namespace {

// A shard that has started again learns the calls within this long.
constexpr SpanId kSpansBetweenCalls = 30 * kSecond / kSpanLength;
constexpr SpanId kLifeOfCall = kDay / kSpanLength;

// Connections that outlast their span are strays while they are this rare among the calls, and the spans.
constexpr float kShareOfStrays = 0.1;
constexpr float kSpansOfCallsSavedUp = 10;
constexpr float kShareOfSpansWithStrays = 0.15;
constexpr float kMostExcessSpans = 4;

constexpr size_t kMostSampled = 256;
constexpr Offset kRightAfterUs = 250;
constexpr double kRarestChance = 1e-3;  // that a sample has such a row of unrelated calls
constexpr double kUsualChance = 0.015;
constexpr double kBudgetShare = double{kBudgetMaxPpm} / int{kBudgetPpmScale};
constexpr double kLongestRequestUs = kMillisecond * int{kDefaultLongestRequestMs};
constexpr double kRestUs = kLongestRequestUs * int{kRestInRequests};

}  // namespace

HoldableShares HoldableSharesOf(const Channel& channel) {
  struct OnConnection {
    Offset last = -kWholeSpan;
    int place_in_row = 0;
    double held_in_row = 0;
    bool row_opens = false;  // it began with the first request that is known of its connection
    double slots = 0;        // in which a mark could hold one of its requests
    Offset counted_at = -kWholeSpan;
    double counted = 0;  // by the budget
  };
  const auto sample = std::span(channel.requests).first(std::min(channel.requests.size(), kMostSampled));
  if (sample.empty()) return {};
  absl::flat_hash_map<uint32_t, OnConnection*> by_name;
  std::vector<OnConnection> connections;
  connections.reserve(sample.size());
  const auto name_of = [](const Message& message) {
    return uint32_t{message.peer} << 16 | message.connection;
  };
  double turns = 1e-9;
  double requests = 1e-9;
  for (const Channel::Peer& peer : channel.peers) {
    turns += peer.requests;
    requests += peer.requests - peer.extra_turns;
  }
  const double sampled_us = sample.size() < kMostSampled ? channel.recorded_until : sample.back().at;
  const double follows_by_chance =
      static_cast<double>(sample.size()) * kRightAfterUs / std::max(sampled_us, kSlotUs);
  double worst_row = 1;
  auto reply = channel.replies.begin();
  Offset replied = -kWholeSpan;
  OnConnection answered;
  for (const Message& request : sample) {
    for (; reply != channel.replies.end() && reply->at <= request.at; ++reply) {
      if (const auto found = by_name.find(name_of(*reply)); found != by_name.end())
        std::tie(replied, answered) = std::pair(reply->at, *found->second);
    }
    OnConnection*& connection = by_name[name_of(request)];
    if (connection == nullptr) connection = &connections.emplace_back();
    connection->place_in_row =
        request.at - std::exchange(replied, -kWholeSpan) < kRightAfterUs ? answered.place_in_row + 1 : 0;
    // The holds of the calls before it push it out of their slot.
    const double stays = std::max(kSlotUs - connection->place_in_row * kPulseHoldUs,
                                  static_cast<double>(request.at - answered.last));
    const double gap = request.at - std::exchange(connection->last, request.at);
    const double chance = std::min({gap, stays, kSlotUs}) / kSlotUs;
    const int place = connection->place_in_row;
    connection->row_opens = place > 0 ? answered.row_opens : connection->slots == 0;
    connection->held_in_row = chance + (place > 0 ? answered.held_in_row : 0);
    connection->slots += chance;
    const bool may_be_handshake = connection->row_opens && turns > requests;
    if (place > 0 && !may_be_handshake &&
        static_cast<double>(sample.size()) * std::pow(follows_by_chance, place) < kRarestChance)
      worst_row = std::min(worst_row, connection->held_in_row / (place + 1));
    if (request.at - connection->counted_at <= kLongestRequestUs) continue;
    connection->counted_at = request.at;
    ++connection->counted;
  }
  double held = 0;
  for (const OnConnection& connection : connections) {
    const double other_holds = kUsualChance * std::max(connection.slots - 1, 0.0);
    const double rested = connection.slots / (1 + other_holds * kRestUs / std::max(sampled_us, kSlotUs));
    held += std::min(rested, connection.counted * kBudgetShare / kUsualChance);
  }
  return {static_cast<float>(std::min(held / static_cast<double>(sample.size()) * turns / requests, 1.0)),
          static_cast<float>(worst_row)};
}

bool CallTeller::Connections::ShowPool() {
  const float allowed = kShareOfStrays * begun;
  excess_open =
      std::max(excess_open - allowed, std::min(excess_open, -kSpansOfCallsSavedUp * allowed)) + open;
  excess_spans = std::max(excess_spans - kShareOfSpansWithStrays, 0.F) + (open > 0 ? 1.F : 0.F);
  const bool pool = open > unended_before + unended || excess_open > 0 || excess_spans > kMostExcessSpans;
  *this = {.unended_before = unended,
           .excess_open = std::min(excess_open, 0.F),
           .excess_spans = std::min(excess_spans, kMostExcessSpans)};
  return pool;
}

void CallTeller::Add(const Catalog& catalog, const HostSpan& span, pb::HostPulses& pulses) {
  pulses.clear_calls();
  pulses.clear_clients();
  if (Note(catalog, span) || std::abs(span.span - told_) >= kSpansBetweenCalls) Tell(span.span, pulses);
}

void CallTeller::CountHeld(const Channel& inbound) {
  std::vector<Client> by_peer(inbound.peers.size());
  for (const Message& request : inbound.requests) ++by_peer[request.peer].requests;
  for (const Trial& hold : inbound.pulsed) {
    const auto end = std::ranges::upper_bound(inbound.requests, hold.at, {}, &Message::at);
    const auto first = std::partition_point(inbound.requests.begin(), end,
                                            [&](const Message& one) { return one.at < hold.at; });
    const auto request = std::find_if(first, end, [&](const Message& one) { return one.name == hold.name; });
    if (request != end) ++by_peer[request->peer].held;
  }
  for (size_t peer = 0; peer < by_peer.size(); ++peer) {
    Client& client = clients_[inbound.service][inbound.peers[peer].host];
    client.requests += by_peer[peer].requests;
    client.held += by_peer[peer].held;
  }
}

bool CallTeller::Note(const Catalog& catalog, const HostSpan& span) {
  const std::span<const ServiceId> here = catalog.ServicesOn(span.host);
  const std::vector<ServiceId> all(here.begin(), here.end());
  const std::vector<ServiceId> others = {kNoService};
  bool any_new = false;
  const auto note = [&](const std::vector<ServiceId>& callers, ServiceId callee) -> Link& {
    const auto [entry, added] = links_[callers.empty() ? others : callers].try_emplace(callee);
    any_new |= added;
    entry->second.seen = span.span;
    return entry->second;
  };
  const auto callers_of = [&](const auto& call) -> const std::vector<ServiceId>& {
    return call.owner == kUnknownOwner ? all : span.owners.at(call.owner).services;
  };
  for (const Channel& channel : span.channels) {
    if (channel.inbound) {
      CountHeld(channel);
      continue;
    }
    // A program that is no service may be passing on calls that no record shows.
    if (!span.sees_unix && callers_of(channel).empty() && !all.empty())
      note(all, kNoService).called = span.span;
    Link& link = note(callers_of(channel), channel.service);
    link.called = span.span;
    if (link.holdable.of_all == 0) link.holdable = HoldableSharesOf(channel);
    for (const Channel::Peer& peer : channel.peers)
      link.count += static_cast<float>(peer.requests - peer.extra_turns);
    link.connections.begun += static_cast<float>(channel.requests.size());
    if (channel.requests.size() > channel.replies.size())
      link.connections.unended += static_cast<float>(channel.requests.size() - channel.replies.size());
  }
  for (const OtherTraffic& other : span.other) {
    if (other.inbound && other.peer != kNoHost) continue;
    Link& link = note(other.inbound ? others : callers_of(other), other.service);
    const bool open = other.kind == OtherTraffic::Kind::kOpen;
    const bool has_channels = !other.inbound && other.service != kNoService;
    if (other.doubt == Doubt::kNoMessage) continue;
    if (open && span.sensor != Sensor::kConnections) continue;
    link.called = span.span;
    if (open) link.connections.open += static_cast<float>(other.count);
    link.uncounted |= !open && has_channels && other.kind != OtherTraffic::Kind::kProbe;
    // Nothing tells how clients outside the catalog use their connections.
    if (other.inbound) link.count += static_cast<float>(other.count);
  }
  if (span.sensor != Sensor::kConnections) return any_new;
  for (auto& [callers, links] : links_) {
    for (auto& [callee, link] : links) link.uncounted |= link.connections.ShowPool();
  }
  return any_new;
}

void CallTeller::Tell(SpanId span, pb::HostPulses& pulses) {
  told_ = span;
  for (const auto& [service, clients] : std::exchange(clients_, {})) {
    pb::HostPulses::Clients& told = *pulses.add_clients();
    told.set_service(service);
    for (const auto& [host, client] : clients) {
      told.add_hosts(host);
      told.add_requests(client.requests);
      told.add_held(client.held);
    }
  }
  for (auto& [callers, links] : links_)
    std::erase_if(links, [&](const auto& entry) { return span - entry.second.seen > kLifeOfCall; });
  std::erase_if(links_, [](const auto& entry) { return entry.second.empty(); });
  for (auto& [callers, links] : links_) {
    pb::HostPulses::Calls& calls = *pulses.add_calls();
    calls.mutable_callers()->Assign(callers.begin(), callers.end());
    for (auto& [callee, link] : links) {
      calls.add_callees(callee);
      calls.add_quiet_spans(static_cast<uint32_t>(std::min(span - link.called, 2 * kLifeOfCall)));
      calls.add_counts(link.uncounted ? -1 : link.count);
      calls.add_holdable(link.holdable.of_all);
      calls.add_holdable(link.holdable.of_worst_row);
      link = {.seen = link.seen, .called = link.called, .connections = link.connections};
    }
  }
}

bool CallTeller::MayCall(ServiceId service) const {
  return std::ranges::any_of(links_,
                             [&](const auto& entry) { return std::ranges::count(entry.first, service) > 0; });
}

}  // namespace ripplemap

#include "formats/netflow/ingest/orienter.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "formats/netflow/decode/handshake.h"

namespace ripplemap::netflow {
namespace {

constexpr Micros kLongestHandshake = 3 * kSecond;
constexpr size_t kLeastClients = 3;  // a client's port may be used again for a second server

}  // namespace

bool Orienter::Add(const Waiting& waiting) {
  if (waiting_.size() == kMaxWaiting) return false;
  waiting_.push_back(waiting);
  return true;
}

Orienter::Route Orienter::RouteOf(const Waiting& waiting) {
  const Flow& flow = waiting.flow;
  const bool udp = flow.protocol == IPPROTO_UDP;
  return {{waiting.exporter, {flow.source, flow.source_port, udp}},
          {waiting.exporter, {flow.real_destination, flow.real_destination_port, udp}}};
}

Initiator Orienter::ByKnownServers(const Route& route) const {
  const bool to_server = servers_.contains(route.second);
  if (to_server == servers_.contains(route.first)) return Initiator::kUnknown;
  return to_server ? Initiator::kSource : Initiator::kDestination;
}

void Orienter::Decide(Micros now, bool all, const Sink& sink) {
  absl::flat_hash_map<Route, Micros> starts;
  absl::flat_hash_set<Route> connections;
  absl::flat_hash_map<Socket, size_t> partners;
  for (const Waiting& waiting : waiting_) {
    const Route route = RouteOf(waiting);
    if (MayOpen(waiting.flow) && waiting.flow.start) starts.try_emplace(route, *waiting.flow.start);
    if (!connections.insert(std::minmax(route.first, route.second)).second) continue;
    ++partners[route.first];
    ++partners[route.second];
  }
  // Two messages round their times differently, so a lead of under one step may have either sign.
  const auto by_starts = [&](const Route& route, Micros step) {
    const auto forth = starts.find(route);
    const auto back = starts.find({route.second, route.first});
    const Micros lead = forth == starts.end() || back == starts.end() ? 0 : back->second - forth->second;
    if (std::abs(lead) < std::max<Micros>(step, 1) || std::abs(lead) > kLongestHandshake)
      return Initiator::kUnknown;
    return lead > 0 ? Initiator::kSource : Initiator::kDestination;
  };
  const auto by_partners = [&](const Route& route) {
    const auto [few, many] = std::minmax(partners.at(route.first), partners.at(route.second));
    if (few > 1 || many < kLeastClients) return Initiator::kUnknown;
    return partners.at(route.first) == 1 ? Initiator::kSource : Initiator::kDestination;
  };

  std::erase_if(waiting_, [&](const Waiting& waiting) {
    const Route route = RouteOf(waiting);
    Initiator initiator = by_starts(route, waiting.flow.unit);
    if (initiator == Initiator::kUnknown) initiator = ByKnownServers(route);
    if (initiator == Initiator::kUnknown) initiator = by_partners(route);
    if (initiator == Initiator::kUnknown && !all && now < waiting.until) return false;
    if (initiator != Initiator::kUnknown)
      servers_.Note(initiator == Initiator::kSource ? route.second : route.first, now);
    sink(waiting, initiator);
    return true;
  });
  if (std::abs(now - pruned_at_) < kMinute) return;
  pruned_at_ = now;
  servers_.ForgetOld(now);
}

}  // namespace ripplemap::netflow

#include "engine/mapper/pooled_calls.h"

namespace ripplemap {
namespace {

// An instance that is much quieter than another, or much younger, is not treated like it.
constexpr float kLeastShareOfTwin = 0.5F;

}  // namespace

// Callers choose among all of a service's instances, or among those in their own site.
FewHosts PooledCalls::Twins(ServiceId service, HostId id) const {
  const auto alike = [&](HostId other) {
    return catalog_.host(other).site() == catalog_.host(id).site() && Reports(other) &&
           host(other).RequestsTo(service).per_s > kLeastShareOfTwin * host(id).RequestsTo(service).per_s;
  };
  FewHosts twins = {id};
  for (const HostId other : catalog_.HostsOf(service)) {
    if (other != id && alike(other)) twins.push_back(other);
  }
  return twins;
}

bool PooledCalls::MayPool(ServiceId client, HostId from, ServiceId service, bool in_flight) const {
  if (client == service || !host(from).PoolsTo(service)) return false;
  return !in_flight || std::ranges::all_of(host(from).PooledInstances(service), [&](HostId server) {
    const PoolOpenings* openings = host(from).pool_history.Complete(PairOf(service, server));
    if (openings == nullptr || openings->in_flight.contains(client)) return true;
    // If no service can have opened them on demand, any may have opened them ahead of need.
    return openings->in_flight.size() == openings->in_flight.count(service);
  });
}

std::span<const ServiceId> PooledCalls::PossibleOwners(HostId from, ServiceId service, bool in_flight) const {
  const auto [entry, added] = owners_[in_flight].try_emplace(PairOf(service, from));
  if (!added) return entry->second;
  for (const ServiceId client : catalog_.ServicesOn(from)) {
    const auto may_pool = [&](HostId id) { return MayPool(client, id, service, in_flight); };
    if (may_pool(from) && std::ranges::all_of(Twins(client, from), may_pool)) entry->second.push_back(client);
  }
  return entry->second;
}

bool PooledCalls::Connects(HostId from, ServiceId service) const {
  return host(from).CallsTo(service).last_seen != 0 || host(from).PoolsTo(service);
}

// A service that is called together with another seems to call it, until its coin says otherwise.
bool PooledCalls::Refuted(const LinkSummary& link) const {
  return std::ranges::any_of(catalog_.HostsOf(link.caller()), [&](HostId id) {
    return std::ranges::any_of(host(id).LinksOf(link.caller(), link.callee()), [&](const LinkSummary& other) {
      return other.refuted() && other.tie() == link.tie() && other.after() == link.after() &&
             std::max(other.lag_us(), link.lag_us()) <= 2 * std::min(other.lag_us(), link.lag_us());
    });
  });
}

bool PooledCalls::Linked(ServiceId from, ServiceId to) const {
  return std::ranges::any_of(catalog_.HostsOf(from), [&](HostId id) {
    return !std::ranges::all_of(host(id).LinksOf(from, to),
                                [&](const LinkSummary& link) { return Refuted(link); });
  });
}

bool PooledCalls::Sampled(HostId client, ServiceId service, HostId server) const {
  return survey_.pools_are_sampled() && host(client).OpensShortConnections(service, server);
}

}  // namespace ripplemap

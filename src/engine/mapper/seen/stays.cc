#include "engine/mapper/seen/stays.h"

#include <algorithm>

namespace ripplemap {

void Stays::SetCatalog(const Catalog& catalog, const Inventory& inventory) {
  const auto earlier = std::exchange(began_, {});
  for (HostId host = 0; host < catalog.host_count(); ++host) {
    for (const ServiceId service : catalog.ServicesOn(host)) {
      if (!shard_.Has(service)) continue;
      const auto stay = earlier.find({host, service});
      began_[{host, service}] = stay == earlier.end() ? inventory.host(host).spans : stay->second;
    }
  }
}

void Stays::FollowLeases(const Catalog& before, const Catalog& after, std::span<const ServiceId> changed,
                         const Inventory& inventory) {
  job_runs_.FollowLeases(before, after, changed, inventory);
  for (const ServiceId service : changed) {
    if (!shard_.Has(service)) continue;
    const std::span<const HostId> hosts = after.HostsOf(service);
    Micros shortest = before.HostsOf(service).empty() ? 0 : std::numeric_limits<Micros>::max();
    for (const HostId host : before.HostsOf(service)) {
      shortest = std::min(shortest, RecordedFor(service, host, inventory));
      if (!std::ranges::binary_search(hosts, host)) began_.erase({host, service});
    }
    // On a younger host this wraps, and RecordedFor wraps it back.
    for (const HostId host : hosts)
      began_.try_emplace({host, service}, inventory.host(host).spans - shortest / kSpanLength);
  }
}

Micros Stays::RecordedFor(ServiceId service, HostId host, const Inventory& inventory) const {
  const auto stay = began_.find({host, service});
  if (stay == began_.end()) return 0;
  return static_cast<Micros>(inventory.host(host).spans - stay->second) * kSpanLength;
}

void Stays::Store(const Inventory& inventory, pb::MapperState& state) const {
  for (const auto& [place, began] : began_) {
    pb::MapperState::Stay& stay = *state.mutable_hosts(static_cast<int>(place.first))->add_stays();
    stay.set_service(place.second);
    stay.set_spans(inventory.host(place.first).spans - began);
  }
}

void Stays::Load(const pb::MapperState& state, const Inventory& inventory) {
  for (HostId host = 0; host < static_cast<HostId>(state.hosts_size()); ++host) {
    const uint64_t spans = inventory.host(host).spans;
    for (const pb::MapperState::Stay& stay : state.hosts(static_cast<int>(host)).stays())
      began_[{host, stay.service()}] = spans - std::min(spans, stay.spans());
  }
}

}  // namespace ripplemap

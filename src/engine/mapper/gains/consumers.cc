#include "engine/mapper/gains/consumers.h"

#include <algorithm>

namespace ripplemap {
namespace {

constexpr Micros kLeastWatched = kMinute;

}  // namespace

bool TakesRequests(ServiceId service, const Catalog& catalog, const Inventory& inventory) {
  bool found = false;
  for (const HostId host : catalog.HostsOf(service)) {
    // A request over a Unix socket has only its client's row.
    for (const Side side : {Side::kRequests, Side::kCalls}) {
      inventory.host(host).ForEachFlow(side, service, [&](const FlowKey& key, const HostTraffic::Flow& flow) {
        found |= flow.last_called != 0 && (side == Side::kRequests || !key.path.empty());
      });
    }
  }
  return found;
}

bool IsConsumer(ServiceId service, const Catalog& catalog, const Inventory& inventory, Micros now) {
  const std::span<const HostId> hosts = catalog.HostsOf(service);
  const auto is_new = [&](HostId host) { return now - inventory.host(host).watched_since < kLeastWatched; };
  return inventory.IsWatched(hosts, now) && std::ranges::none_of(hosts, is_new) &&
         !TakesRequests(service, catalog, inventory);
}

}  // namespace ripplemap

#include "engine/mapper/unresolved.h"

#include <absl/container/btree_set.h>

#include "engine/mapper/rounding.h"
#include "engine/mapper/unexplained.h"

namespace ripplemap {
namespace {

void Explain(const pb::HostSummary::Ripple& ripple, Sensor sensor, pb::Unresolved& entry) {
  if (!ripple.sharers().empty()) {
    entry.set_reason("another service in the same process could have made the calls");
    entry.set_remedy("Run these services as separate processes, so that their calls can be told apart.");
    return;
  }
  entry.set_reason(sensor == Sensor::kConnections
                       ? "another program on its host could have made the calls, after a request that flow "
                         "records don't show"
                       : "another program on its host could have made the calls");
  entry.set_remedy(sensor == Sensor::kOwners
                       ? "Give each service on its hosts a unit or a container of its own."
                       : "Run the agent on its hosts with its default sensor, so that it names the caller.");
}

}  // namespace

void ListUnresolved(const MapSources& sources, ServiceId caller, pb::Map& map) {
  const Catalog& catalog = sources.catalog;
  struct Pair {
    pb::Unresolved entry;
    absl::btree_set<ServiceId> suspects;
  };
  absl::btree_map<ClaimKey, Pair> pairs;
  for (const HostId id : catalog.HostsOf(caller)) {
    if (IsUnheard(sources, id)) continue;
    const HostTraffic& host = sources.inventory.host(id);
    for (const pb::HostSummary::Ripple& ripple : host.ripples) {
      if (FromOf(ripple.claim()) != caller || sources.claims.Published(ripple.claim()) != nullptr) continue;
      Pair& pair = pairs[ripple.claim()];
      pair.suspects.insert(ripple.sharers().begin(), ripple.sharers().end());
      if (ripple.sharers().empty())
        pair.suspects.insert(catalog.ServicesOn(id).begin(), catalog.ServicesOn(id).end());
      if (ripple.statistic() <= pair.entry.statistic()) continue;
      pair.entry.set_statistic(Rounded(ripple.statistic()));
      Explain(ripple, host.sensor, pair.entry);
    }
  }
  for (auto& [claim, pair] : pairs) {
    pb::Unresolved& entry = *map.add_unresolved() = std::move(pair.entry);
    entry.set_from(catalog.service(FromOf(claim)).name());
    entry.set_to(catalog.service(ToOf(claim)).name());
    for (const ServiceId suspect : pair.suspects) {
      if (suspect != FromOf(claim) && suspect != ToOf(claim))
        entry.add_suspects(catalog.service(suspect).name());
    }
  }
}

}  // namespace ripplemap

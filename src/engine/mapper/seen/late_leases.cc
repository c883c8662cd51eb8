#include "engine/mapper/seen/late_leases.h"

#include "engine/catalog/instances.h"
#include "engine/catalog/lease_index.h"
#include "engine/catalog/pods.h"
#include "engine/catalog/renamings.h"
#include "engine/core/insert_once.h"

namespace ripplemap {
namespace {

// From a lease's start until the last summary that was begun without it.
constexpr Micros kLongestUnnamed = 2 * kMinute;

}  // namespace

void DistrustUnnamed(const Catalog& catalog, ServiceId service, RateSum& sum) {
  const pb::Workload* workload = catalog.WorkloadOf(service);
  if (workload == nullptr) return;
  if (!catalog.WhyUnvouched(service).empty()) return sum.DistrustUntil(LeaseTerm::kOpen);
  const pb::SourceState& source = catalog.leases()->sources.at(workload->source());
  const auto had_no_name = [&](const auto& lease) {
    return lease->term.start > source.doubted_from_us() - kLongestUnnamed &&
           lease->term.start < source.doubted_until_us();
  };
  if (source.doubted_until_us() - source.doubted_from_us() > kLongestUnnamed ||
      std::ranges::any_of(catalog.InstancesOf(service), had_no_name)) {
    sum.DistrustUntil(source.doubted_until_us());
  }
  sum.DistrustChangesUntil(source.doubted_until_us());  // an instance may have come and gone unseen
}

bool AnyDoubtedAfter(const Catalog& catalog, Micros time) {
  return catalog.leases() && std::ranges::any_of(catalog.leases()->sources, [&](const auto& source) {
           return source.second.doubted_until_us() > time;
         });
}

Adoption AdoptionOf(const Catalog& catalog, HostId host, const FlowKey& key, Micros last_seen) {
  if (key.side != Side::kCalls) return {};
  if (const ServiceId now = PresentNameOf(catalog, key.caller(), host); now != key.caller())
    return {.services = {now}, .certain = true};
  if (!key.owner_services.empty() || key.owner_name.empty()) return {};
  Adoption adoption = {.certain = true};
  for (const auto& lease : catalog.InstancesOn(host)) {
    if (lease->data.seen_as() != key.owner_name) continue;
    // Calls that go on under such a name are another program's.
    if (IsKnownByPorts(lease->data) && last_seen > lease->term.start + kLongestUnnamed) continue;
    InsertOnce(lease->service, adoption.services);
    adoption.certain &= !IsKnownByPorts(lease->data);
  }
  for (const ServiceId service : catalog.listed().ServicesOn(host)) {
    for (const auto& [id, row] : RowsOf(catalog, service, host)) {
      if (row.seen_as != key.owner_name || last_seen > row.listed_at + kLongestUnnamed) continue;
      InsertOnce(service, adoption.services);
      adoption.certain &= id.HasWorkload();
    }
  }
  adoption.certain &= adoption.services.size() == 1;
  return adoption;
}

bool HaveOneServer(const Catalog& catalog, HostId host, const FlowKey& a, const FlowKey& b) {
  const auto service = [&](const FlowKey& key) {
    return key.service != kNoService ? key.service : catalog.FindServer(host, key.socket).service;
  };
  if (a.socket.udp != b.socket.udp || a.path != b.path || service(a) != service(b)) return false;
  return service(a) != kNoService || a.socket == b.socket;
}

}  // namespace ripplemap

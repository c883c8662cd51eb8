#include "engine/mapper/claims/dedication.h"

#include <algorithm>
#include <vector>

#include "engine/mapper/common/timestamps.h"
#include "engine/stats/recompute.h"

namespace ripplemap {
namespace {

// Logins and the scrapes of monitors are rarer than this.
constexpr double kMostUnlistedPerSecond = 0.5;

// Another program could take the service's work if the host calls a port of its own that is no service's, or
// if such ports are busy.
bool HasAnotherServer(HostId id, const Catalog& catalog, const Inventory& inventory) {
  const HostTraffic& host = inventory.host(id);
  bool calls_itself = false;
  double per_s = 0;
  host.ForEachFlow(Side::kCalls, kNoService, [&](const FlowKey& key, const HostTraffic::Flow& flow) {
    const Address& server = key.socket.address;
    calls_itself |=
        flow.confirmed() && !key.socket.udp && (server.IsLoopback() || catalog.FindHost(server, id) == id);
  });
  host.ForEachFlow(Side::kClient, kNoService, [&](const FlowKey&, const HostTraffic::Flow& flow) {
    if (flow.confirmed()) per_s += flow.requests.per_s();
  });
  return calls_itself || per_s > kMostUnlistedPerSecond;
}

// Claims::Confirm() reads no more of a record than this.
pb::TestRecord RecordBehind(const Claim& drives) {
  const pb::Edge& edge = drives.edge();
  pb::TestRecord record;
  record.set_from(edge.from());
  record.set_to(edge.to());
  record.set_experiment(edge.experiment());
  record.set_statistic(edge.statistic());
  record.set_threshold(edge.threshold());
  *record.mutable_concluded() = edge.last_confirmed();
  *record.mutable_opened() = StampOf(InstantOf(edge.last_confirmed()) - drives.proof_took());
  return record;
}

}  // namespace

bool IsDrivenOnDedicatedHosts(ClaimKey key, const Claims& claims, const Catalog& catalog,
                              const Inventory& inventory) {
  const Claim* drives = claims.Published(WithKind(key, ClaimKind::kDrives));
  return drives != nullptr && !drives->hosts().empty() &&
         std::ranges::all_of(drives->hosts(), [&](HostId id) {
           const std::span<const ServiceId> here = catalog.ServicesOn(id);
           return catalog.host(id).dedicated() && here.size() == 1 && here.front() == FromOf(key) &&
                  !HasAnotherServer(id, catalog, inventory);
         });
}

void PublishDedicatedCalls(const Catalog& catalog, const Inventory& inventory, Claims& claims) {
  std::vector<Claim> due;
  for (const auto& [key, drives] : claims.all()) {
    if (KindOf(key) != ClaimKind::kDrives || drives.edge().stale()) continue;
    const Claim* call = claims.Published(WithKind(key, ClaimKind::kCalls));
    const bool is_news = call == nullptr || (call->edge().has_grounds() &&
                                             call->edge().experiment() != drives.edge().experiment());
    if (is_news && IsDrivenOnDedicatedHosts(key, claims, catalog, inventory)) due.push_back(drives);
  }
  for (const Claim& drives : due) {
    for (const ClaimKind kind : {ClaimKind::kCalls, ClaimKind::kReaches}) {
      Claim& claim = claims.Confirm(WithKind(drives.key(), kind), RecordBehind(drives));
      claim.mutable_edge()->set_grounds(std::string(kDedicated));
      if (kind != ClaimKind::kCalls) continue;
      *claim.mutable_hosts() = drives.hosts();
      claim.mutable_edge()->set_lag_ms(drives.edge().lag_ms());
    }
  }
}

}  // namespace ripplemap

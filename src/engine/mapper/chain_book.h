#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <tuple>
#include <vector>

#include "engine/mapper/inventory.h"
#include "engine/mapper/ledger.h"

namespace ripplemap {

// The mapper's part in `precedes` and indirect `reaches`, which are tested away from their first service's
// hosts. It tells servers whose requests come from where, and tells each host which of its claims are
// settled. Nothing here is saved: the hosts' next reports restore it.
class ChainBook {
 public:
  explicit ChainBook(Shard shard) : shard_(shard) {}

  // Replaces all of the client's.
  void SetOrigins(HostId client, const pb::Origins& origins, const Catalog& catalog);
  void Add(const pb::Evidence& evidence, HostId host, SpanId span, const Claims& claims);
  // Passes evidence to the ledger once its clients have reported on the same span. It is dropped if one of
  // them is then in more doubt than the test allowed for.
  void Release(const Inventory& inventory, const Claims& claims, Micros now, Ledger& ledger);
  // The claim has become settled or unsettled.
  void NoteTurned(ClaimKey claim);

  absl::btree_set<HostId> TakeBriefingsDue() { return std::exchange(due_, {}); }
  void Brief(const Claims& claims, pb::Briefing& briefing) const;

 private:
  struct Waiting {
    pb::Evidence evidence;
    HostId host = kNoHost;
    SpanId span = 0;
  };
  using Link = std::tuple<HostId, ServiceId, ServiceId>;  // the other host, the service and its caller

  Shard shard_;
  absl::btree_map<HostId, absl::btree_map<Link, float>> by_client_;  // the doubts
  absl::btree_map<HostId, absl::btree_map<Link, float>> by_server_;
  absl::btree_set<std::pair<HostId, ClaimKey>> claims_of_hosts_;
  absl::btree_set<std::pair<ClaimKey, HostId>> hosts_of_claims_;
  std::vector<Waiting> waiting_;
  absl::btree_set<HostId> due_;
};

}  // namespace ripplemap

#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <vector>

#include "engine/mapper/claims/claims.h"
#include "engine/mapper/common/shard.h"
#include "engine/mapper/gains/dependencies.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Tells each host's analyzer which of its claims are settled, and carries relays from one analyzer
// to another. Nothing here is saved: wishes are repeated, and what is lost on the way costs only time.
class Briefer {
 public:
  explicit Briefer(Shard shard) : shard_(shard) {}

  // Makes every host's briefing due.
  void SetCatalog(const Catalog& catalog);
  void MakeDue(std::span<const HostId> hosts) { due_.insert(hosts.begin(), hosts.end()); }
  void Add(const pb::HostReport& report);
  // Those that have changed since the last call.
  std::vector<pb::Briefing> TakeBriefings(const Catalog& catalog, Micros now, Claims& claims,
                                          Dependencies& dependencies);

 private:
  struct Host {
    SpanId last_span = 0;  // that it has reported on
    std::vector<pb::Relay> relays;
  };

  pb::Briefing BriefingOf(HostId id, const Catalog& catalog, Micros now, const Claims& claims);

  Shard shard_;
  std::vector<Host> hosts_;
  // Which hosts are to relay their trials to which services, and when that was last asked for.
  absl::btree_map<std::pair<HostId, ServiceId>, SpanId> relays_wanted_;
  absl::btree_set<HostId> due_;
};

}  // namespace ripplemap

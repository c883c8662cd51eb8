#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <vector>

#include "engine/catalog/catalog.h"
#include "engine/mapper/shard.h"
#include "plumbing/base/time.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Turns the hosts' wishes into plans for the injectors. A wish for marks on replies goes into the plan of
// each server. Nothing needs weighing here, since the injectors hold no client's calls beyond its 2%.
class Planner {
 public:
  explicit Planner(Shard shard) : shard_(shard) {}

  // Makes every host's plan due.
  void SetCatalog(const Catalog& catalog);
  // Replaces the host's wishes with those in `wishes` that are this shard's.
  void SetWishes(HostId id, const pb::Wishes& wishes, const Catalog& catalog);
  void NoteHeard(HostId host) { hosts_[host].heard = true; }
  const pb::Wishes& wishes(HostId host) const { return hosts_[host].wishes; }

  // Those that may have changed since the last call. A host that has stopped reporting loses its wishes,
  // since marks for it would be wasted.
  std::vector<pb::HostPlan> TakePlans(const Catalog& catalog, Micros now);

 private:
  struct Host {
    pb::Wishes wishes;
    absl::btree_map<std::pair<ServiceId, HostId>, pb::TrialRule> reply_rules;  // by service here, and client
    std::vector<std::pair<HostId, ServiceId>> asked;  // where its own wishes are among those
    bool heard = true;
    Micros last_heard = 0;
    size_t plan_hash = 0;
  };

  pb::HostPlan PlanOf(HostId id, const Catalog& catalog) const;

  Shard shard_;
  std::vector<Host> hosts_;
  absl::btree_set<HostId> due_;
};

// Of two rules for the same replies, keeps the one with more budget, or else the one that holds more.
void KeepKeener(const pb::TrialRule& other, pb::TrialRule& rule);

}  // namespace ripplemap

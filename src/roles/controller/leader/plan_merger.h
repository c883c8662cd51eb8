#pragma once

#include <set>
#include <vector>

#include "engine/catalog/catalog.h"
#include "proto/leader.pb.h"

namespace ripplemap::controller {

// Keeps each shard's share of each host's plan and briefing, and joins those that change. Not thread-safe.
class PlanMerger {
 public:
  explicit PlanMerger(uint32_t shards) : shards_(shards) {}

  void Add(uint32_t shard, pb::ShardReply reply);
  // A stopped shard's rules are left out.
  void SetStopped(uint32_t shard, bool stopped);

  // Of the hosts for which something has changed since the last call.
  std::vector<pb::HostPlan> TakePlans();
  std::vector<pb::Briefing> TakeBriefings();

 private:
  struct Shares {
    absl::flat_hash_map<HostId, pb::HostPlan> plans;
    absl::flat_hash_map<HostId, pb::Briefing> briefings;
    bool stopped = false;
  };

  pb::HostPlan PlanOf(HostId host) const;

  std::vector<Shares> shards_;
  std::set<HostId> new_plans_;
  std::set<HostId> new_briefings_;
};

}  // namespace ripplemap::controller

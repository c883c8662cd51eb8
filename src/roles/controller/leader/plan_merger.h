#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "engine/catalog/catalog.h"
#include "proto/leader.pb.h"
#include "roles/controller/leader/plan_board.h"

namespace ripplemap::controller {

// Keeps each shard's share of each host's plan and briefing, and joins those that change. Both stay as
// bytes, which take a fraction of the memory and the time. Not thread-safe.
class PlanMerger {
 public:
  explicit PlanMerger(uint32_t shards) : shards_(shards) {}

  // Makes every host's plan new.
  void SetCatalog(const Catalog& catalog);
  void Add(uint32_t shard, pb::ShardReply reply);
  // A stopped shard's rules are left out.
  void SetStopped(uint32_t shard, bool stopped);

  // Of the hosts for which something has changed since the last call.
  PlanBoard::Plans TakePlans();
  std::map<HostId, std::string> TakeBriefings();

 private:
  struct Shares {
    absl::flat_hash_map<HostId, std::string> plans;
    absl::flat_hash_map<HostId, std::string> briefings;
    bool stopped = false;
  };

  std::string PlanOf(HostId host) const;

  std::vector<std::string> bare_plans_;  // by host
  std::vector<Shares> shards_;
  std::set<HostId> new_plans_;
  std::set<HostId> new_briefings_;
};

}  // namespace ripplemap::controller

#pragma once

#include <absl/container/btree_map.h>

#include "engine/mapper/seen/job_runs.h"

namespace ripplemap {

// How long each of a shard's services has been on each of its hosts, by the host's complete records. Those
// from before it came say nothing about its calls.
class Stays {
 public:
  explicit Stays(Shard shard) : shard_(shard) {}

  // Begins the stays that are new in `catalog`, and ends those that it lacks.
  void SetCatalog(const Catalog& catalog, const Inventory& inventory);
  // The same for those services alone. Their source knows where they were before, so a new stay goes on from
  // the shortest of the last ones.
  void FollowLeases(const Catalog& before, const Catalog& after, std::span<const ServiceId> changed,
                    const Inventory& inventory);
  // 0 for another shard's service.
  Micros RecordedFor(ServiceId service, HostId host, const Inventory& inventory) const;
  JobRuns& job_runs() { return job_runs_; }

  // The state must have an entry for each host.
  void Store(const Inventory& inventory, pb::MapperState& state) const;
  // `inventory` must have loaded `state` already.
  void Load(const pb::MapperState& state, const Inventory& inventory);

 private:
  Shard shard_;
  JobRuns job_runs_{shard_};
  absl::btree_map<std::pair<HostId, ServiceId>, uint64_t> began_;  // the host's count of spans
};

}  // namespace ripplemap

#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <vector>

#include "engine/mapper/seen/inventory.h"

namespace ripplemap {

// The runs of a shard's workloads that have no instance in between, such as CronJobs. No host records a day
// of such a workload, so its runs tell which calls it has stopped making. A restart loses those under way.
class JobRuns {
 public:
  struct Run {
    Micros ended = 0;
    bool recorded = true;  // by all of its hosts, from its start to its end
  };

  explicit JobRuns(Shard shard) : shard_(shard) {}

  void FollowLeases(const Catalog& before, const Catalog& after, std::span<const ServiceId> changed,
                    const Inventory& inventory);
  // The runs that ended before `time`, by service and in order.
  absl::btree_multimap<ServiceId, Run> TakeEndedBefore(Micros time, const Inventory& inventory);

 private:
  // By host: the count of the spans that it had not recorded, when the run came there.
  using Gaps = absl::btree_map<HostId, int64_t>;
  struct Ended {
    ServiceId service = kNoService;
    Micros at = 0;
    Gaps gaps;
  };

  Shard shard_;
  absl::btree_map<ServiceId, Gaps> running_;
  std::vector<Ended> ended_;
};

}  // namespace ripplemap

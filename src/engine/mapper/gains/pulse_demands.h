#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

#include "engine/mapper/gains/pile_up.h"
#include "engine/mapper/plans/planner.h"
#include "engine/pulse/dependent.h"

namespace ripplemap {

// What one shard's services ask of all services' pulses. It goes into the shard's shares of the plans, so
// shards need not hear from each other: a service follows the highest level and the lowest limit of any.
class PulseDemands {
 public:
  // For each report that counts.
  void Add(const pb::HostPulses& pulses) { pile_up_.Add(pulses); }
  // For each span in which one of the shard's services has sums.
  void NoteTimed(ServiceId id, Micros at) { askers_[id].timed = at; }
  // For each of the shard's services, in each round. What it asks is replaced about once a minute.
  void Follow(ServiceId id, const Dependent& dependent, Micros now);
  // Gives the planner the demands that have changed.
  void Give(const Catalog& catalog, Micros now, Planner& planner);

 private:
  struct Demand {
    pb::PulseDemand::Level level = pb::PulseDemand::NONE;
    uint32_t most_odds = 0;

    friend auto operator<=>(const Demand&, const Demand&) = default;
  };
  using Demands = absl::btree_map<ServiceId, Demand>;
  struct Usage {
    double calls = 0;  // for each request, at the last change
    Micros changed = 0;
  };
  struct Asker {
    Micros since = 0;
    Micros timed = 0;  // when it last had sums
    std::optional<Micros> followed;
    Micros pause = 0;  // until the next time
    Demands demands;
    absl::btree_map<ServiceId, Usage> usage;
  };

  void FollowUsage(ServiceId id, Micros now, Asker& asker) const;
  void Count(const Demands& demands, int change);

  PileUp pile_up_;
  absl::btree_map<ServiceId, Asker> askers_;
  absl::btree_map<ServiceId, absl::btree_map<Demand, int>> counts_;  // how many ask that of each service
  absl::btree_set<ServiceId> changed_;
};

}  // namespace ripplemap

#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <optional>

#include "engine/mapper/pile_up.h"
#include "engine/mapper/planner.h"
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
  using Demands = boost::container::flat_map<ServiceId, Demand>;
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
    boost::container::flat_map<ServiceId, Usage> usage;
  };

  void FollowUsage(ServiceId id, Micros now, Asker& asker) const;
  // Counts those of `demands` that `others` lacks.
  void Count(const Demands& demands, const Demands& others, int change);

  PileUp pile_up_;
  absl::btree_map<ServiceId, Asker> askers_;
  // How many ask that of each service.
  absl::flat_hash_map<ServiceId, boost::container::small_flat_map<Demand, int, 3>> counts_;
  absl::btree_set<ServiceId> changed_;
};

}  // namespace ripplemap

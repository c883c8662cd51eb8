#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <span>

#include "engine/mapper/pile_up.h"
#include "engine/mapper/planner.h"
#include "engine/pulse/dependent.h"

namespace ripplemap {

// What one shard's services ask of all services' pulses. It goes into the shard's shares of the plans, so
// shards need not hear from each other: a service follows the highest level and the lowest limit of any.
class PulseDemands {
 public:
  using Needs = std::span<const std::pair<ServiceId, Dependent::Need>>;

  void Add(const pb::HostPulses& pulses) { pile_up_.Add(pulses); }
  // Replaces what one of the shard's services asks.
  void Ask(ServiceId asker, Needs needs);
  // Gives the planner the demands that have changed.
  void Give(const Catalog& catalog, Planner& planner);

 private:
  struct Demand {
    pb::PulseDemand::Level level = pb::PulseDemand::NONE;
    uint32_t most_odds = 0;

    friend auto operator<=>(const Demand&, const Demand&) = default;
  };
  using Demands = absl::btree_map<ServiceId, Demand>;

  void Count(const Demands& demands, int change);

  PileUp pile_up_;
  absl::btree_map<ServiceId, Demands> by_asker_;
  absl::btree_map<ServiceId, absl::btree_map<Demand, int>> askers_;  // how many ask that of each service
  absl::btree_set<ServiceId> changed_;
};

}  // namespace ripplemap

#pragma once

#include <array>
#include <map>
#include <vector>

#include "engine/mapper/plans/planner.h"
#include "engine/pulse/schedule.h"

namespace ripplemap {

// Tells the instances of one shard's services how to pulse. Each order has a secret of its own, so a host
// learns only its own services' coins. None is saved: a shard that starts again gives new orders.
class PulseOrders {
 public:
  PulseOrders(Shard shard, const std::array<uint64_t, 2>& secret) : shard_(shard), secret_(secret) {}

  // `trials` is by service.
  void Add(std::span<const PulseTrials> trials);
  // Gives the planner the orders that have changed.
  void Give(const Catalog& catalog, const pb::Policy& policy, Micros now, Planner& planner);

 private:
  struct Service {
    PulseSchedule schedule;
    std::vector<pb::PulseOrder> orders;  // the last two
  };

  std::string NextSecret();

  Shard shard_;
  std::array<uint64_t, 2> secret_;
  uint64_t words_drawn_ = 0;
  std::map<ServiceId, Service> services_;
};

}  // namespace ripplemap

#pragma once

#include "engine/analyzer/host_summer.h"
#include "engine/recording/thinner.h"

namespace ripplemesh {

// Sums and thins one host's spans as its agent would. The simulator's come named, so each channel is one
// route.
class SimulatedShipper {
 public:
  // Takes over the plan's thinning, and leaves the traffic only a bound on its memory.
  void TakeRules(ripplemap::pb::HostPlan& plan);
  void Ship(const ripplemap::Catalog& catalog, ripplemap::HostSpan& span);

 private:
  void Sum(ripplemap::HostSpan& span);

  ripplemap::Thinner thinner_;
  ripplemap::HostSummer summer_;
  bool sums_ = false;  // the traffic has pulses
};

}  // namespace ripplemesh

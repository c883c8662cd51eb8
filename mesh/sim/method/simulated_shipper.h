#pragma once

#include "engine/recording/thinner.h"

namespace ripplemesh {

// Thins one host's spans as its agent would. The simulator's come named, so each channel is one
// route.
class SimulatedShipper {
 public:
  void TakeRules(const ripplemap::pb::HostPlan& plan);
  void Ship(const ripplemap::Catalog& catalog, ripplemap::HostSpan& span);

 private:
  ripplemap::Thinner thinner_;
};

}  // namespace ripplemesh

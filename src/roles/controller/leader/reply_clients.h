#pragma once

#include <string_view>
#include <vector>

#include "engine/catalog/catalog.h"

namespace ripplemap::controller {

// The other hosts whose records a plan's holds need.
struct PlanPartners {
  std::vector<HostId> clients;  // of its rules on replies
  bool holds_calls = false;
};

// It only skims the serialized HostPlan, since the leader asks this of every plan.
PlanPartners PartnersOf(std::string_view plan);

}  // namespace ripplemap::controller

#pragma once

#include <cstdint>
#include <vector>

#include "proto/plan.pb.h"
#include "roles/agent/kernel/programs.h"

namespace ripplemap {

// Makes the programs follow `plan`, and no earlier one. An instance earns budget from the first plan that
// lists it, and keeps its account for as long as it keeps a listener. Returns each instance's key in the map
// `instances`, or 0 for one with no listener. Throws Error if the plan is malformed or too large; some rules
// may then be old and some new.
std::vector<uint32_t> LoadPlan(const pb::HostPlan& plan, Programs& programs);

}  // namespace ripplemap

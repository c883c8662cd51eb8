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
//
// `listed` is the same plan before any published port gave way to a container's own socket. Accounts go by
// its listeners, since what is known of containers changes, and is lost in a restart.
std::vector<uint32_t> LoadPlan(const pb::HostPlan& plan, const pb::HostPlan& listed, Programs& programs);
inline std::vector<uint32_t> LoadPlan(const pb::HostPlan& plan, Programs& programs) {
  return LoadPlan(plan, plan, programs);
}

}  // namespace ripplemap

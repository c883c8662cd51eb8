#pragma once

#include "proto/plan.pb.h"
#include "roles/agent/kernel/programs.h"

namespace ripplemap {

// Makes the programs follow `plan`, and no earlier one. A port earns budget from the first plan that lists
// it. Throws Error if the plan is malformed or too large; some rules may then be old and some new.
void LoadPlan(const pb::HostPlan& plan, Programs& programs);

}  // namespace ripplemap

// What passes between an agent's check-ins and its talk with the collectors.
#pragma once

#include "plumbing/node/node.h"
#include "roles/agent/spool.h"

namespace ripplemap {

// Has the spool report to the collectors that the controllers now list, if those have changed.
void FollowCollectors(const Node& node, Spool& spool);

// Adds the host's survey, if no controller takes it from the agent itself and the collectors have room for
// it.
void RelaySurvey(const Node& node, pb::AgentHealth& health);

}  // namespace ripplemap

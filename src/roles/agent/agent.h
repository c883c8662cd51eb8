#pragma once

#include "plumbing/node/node.h"

namespace ripplemap {

// The agent's role: records the flows of this network namespace, makes the trials that its plan asks for,
// and reports both to the site's collectors. See docs/agent.md.
void RunAgent(const Node& node);

}  // namespace ripplemap

#pragma once

#include "plumbing/node/node.h"

namespace ripplemap {

void RunController(const Node& node);

}  // namespace ripplemap

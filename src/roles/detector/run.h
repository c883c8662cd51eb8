#pragma once

#include "plumbing/node/node.h"

namespace ripplemap {

void RunDetector(const Node& node);

}  // namespace ripplemap

#pragma once

#include <vector>

#include "questions/source/control.h"

namespace ripplemap {

// The stored tests that the map's edges and removals name.
std::vector<pb::TestRecord> TestsBehind(const pb::Map& map, Control& control);

}  // namespace ripplemap

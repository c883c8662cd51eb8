#pragma once

#include <map>
#include <string>
#include <vector>

#include "questions/source/control.h"

namespace ripplemap {

// The stored tests of `experiments`, and all that those rest on, by experiment.
std::map<std::string, pb::TestRecord> FetchTests(Control& control, std::vector<std::string> experiments);

// Those that the map's edges and removals name. The oldest come first, since tests are stored in that order.
std::vector<std::string> ExperimentsOf(const pb::Map& map);

// FetchTests() for those.
std::vector<pb::TestRecord> TestsBehind(const pb::Map& map, Control& control);

}  // namespace ripplemap

// Sorts the true `calls` edges that a map lacks by what may have made them hard to prove.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "mesh/score/score.h"

namespace ripplemesh {

// The edges that have one value of one trait, such as a rate from 1 to 10 a second.
struct MissingClass {
  std::string_view trait;
  std::string value;
  Share due;  // missed of true, like the next
  Share all;
};

// Each edge is in one class of each trait. Classes without edges are left out.
std::vector<MissingClass> ClassifyMissing(const std::vector<CallEdge>& edges,
                                          const std::vector<Miss>& misses);

}  // namespace ripplemesh

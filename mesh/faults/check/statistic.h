#pragma once

#include "proto/evidence.pb.h"

namespace ripplemesh {

// The log of a stored part's e-value, written from the formulas apart from the system's own code. Not a
// number if the part is malformed.
double Recompute(const ripplemap::pb::TestRecord::Part& part);

// The same for a whole test: its parts with a weight together, or else its first part.
double Recompute(const ripplemap::pb::TestRecord& test);

}  // namespace ripplemesh

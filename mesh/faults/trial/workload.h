#pragma once

#include <set>
#include <string>

#include "mesh/model/mesh.h"

namespace ripplemesh {

// Four hosts in three sites, with decoys, a sequence of calls and wrong record clocks. New calls keep
// appearing for `seconds`, so that there is always something to prove, and so to hold.
Mesh FaultWorkload(uint32_t seconds);
// Those of its services that speak UDP.
inline std::set<std::string> UdpServicesOfWorkload() { return {"names", "counters"}; }

}  // namespace ripplemesh

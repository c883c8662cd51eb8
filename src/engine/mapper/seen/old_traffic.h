#pragma once

#include "engine/catalog/catalog.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

// Adds rows for the traffic that a state of format 1 to 3 keeps in stores of its own. No client is lost, and
// each keeps the rest of its day. The catalog must have all of the state's IDs.
void ConvertOldTraffic(const Catalog& catalog, pb::MapperState& state);

}  // namespace ripplemap

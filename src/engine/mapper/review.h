#pragma once

#include <vector>

#include "engine/mapper/claims.h"
#include "engine/mapper/inventory.h"

namespace ripplemap {

// Goes over all that is published. It marks claims as stale or due for another test, and removes those that a
// day of complete records has shown to be gone. `threshold` is what a removal's statistic must reach.
void ReviewClaims(const Catalog& catalog, const Inventory& inventory, Shard shard, double threshold,
                  Micros now, Claims& claims, std::vector<pb::TestRecord>& records);

}  // namespace ripplemap

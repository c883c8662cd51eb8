// A `drives` names no program. But an operator may declare a host dedicated to its one service, and what the
// service's requests move there is then its own call. Such a `calls` edge and its `reaches` have the
// experiment of the `drives`, and the declaration as their grounds. They stand only while both do.
#pragma once

#include "engine/mapper/claims/claims.h"
#include "engine/mapper/seen/inventory.h"

namespace ripplemap {

// Whether the pair has a `drives`, all of whose evidence is from hosts that are dedicated to its service and
// whose records don't contradict that.
bool IsDrivenOnDedicatedHosts(ClaimKey key, const Claims& claims, const Catalog& catalog,
                              const Inventory& inventory);

// Publishes or renews the edges that follow from each such `drives` that is fresh.
void PublishDedicatedCalls(const Catalog& catalog, const Inventory& inventory, Claims& claims);

}  // namespace ripplemap

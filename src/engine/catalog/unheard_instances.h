// An adopted service's instance ends once its agent has long been silent, but its program may run on.
#pragma once

#include <map>
#include <set>

#include "engine/catalog/catalog.h"

namespace ripplemap {

// By service, the hosts on which it ran when their agents fell silent. A host that is retired, or whose
// addresses others have taken, is gone.
std::map<ServiceId, std::set<HostId>> SilentHostsOfAdopted(const Catalog& catalog);

}  // namespace ripplemap

// What was seen of a host or a service stays with its addresses and sockets when it leaves the catalog, as it
// does when it is renamed.
#pragma once

#include <vector>

#include "engine/catalog/catalog.h"

namespace ripplemap {

// The host itself, or if it is retired, the one that has an address of it. Else kNoHost.
HostId HeirOfHost(const Catalog& catalog, HostId host);
// The service itself, or if it is retired, all those that have one of its sockets.
std::vector<ServiceId> HeirsOfService(const Catalog& catalog, ServiceId service);

}  // namespace ripplemap

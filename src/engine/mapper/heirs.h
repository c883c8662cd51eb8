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

// The service that now takes the requests which came to this socket on `host`, or kNoService. An address
// may have moved to another host, but a container's means something else there. `host` may be kNoHost.
ServiceId HeirOfSocket(const Catalog& catalog, HostId host, const Destination& socket);

}  // namespace ripplemap

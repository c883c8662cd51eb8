// Docker publishes a container's port twice: by NAT, and by a process that relays what NAT doesn't take, such
// as calls over loopback. That process is no service of its own.
#pragma once

#include <cstdint>
#include <set>
#include <utility>

#include "formats/records/batch.h"

namespace ripplemap {

bool IsPortProxy(const OwnerRecord& owner);

// Each such proxy's place in `batch.owners`, with the socket to which it passed calls on.
std::set<std::pair<uint32_t, Destination>> ProxiedSockets(const Batch& batch);

}  // namespace ripplemap

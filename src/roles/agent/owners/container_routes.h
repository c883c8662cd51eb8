#pragma once

#include <set>

#include "roles/agent/kernel/open_connections.h"

namespace ripplemap {

// Marks as local each call that the calling thread's namespace routes to a watched container. An idle one
// shows in no other record, and its address may also be that of a container on another host. `ways` is
// Interfaces::WaysToContainers().
void MarkCallsToContainers(const std::set<int>& ways, OpenConnections& open);

}  // namespace ripplemap

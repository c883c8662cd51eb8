#pragma once

#include <set>

#include "roles/agent/kernel/open_connections.h"

struct bpf_object;

namespace ripplemap {

// Watched containers' interfaces, and the bridges that have no other ports. Throws Error.
std::set<int> WaysToContainers(const bpf_object* programs);

// Marks as local each call that the calling thread's namespace routes to a watched container. An idle one
// shows in no other record, and its address may also be that of a container on another host. Throws Error.
void MarkCallsToContainers(const bpf_object* programs, OpenConnections& open);

}  // namespace ripplemap

#pragma once

#include <span>

#include "formats/records/host_owners.h"

namespace ripplemap {

// Joins the two ends of the calls over Unix sockets, and adds those to another owner that is a service or
// makes calls itself. `span` must have all of its other traffic.
void AddUnixCalls(const HostOwners& owners, std::span<const Batch> batches, HostSpan& span);

}  // namespace ripplemap

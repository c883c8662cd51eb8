#pragma once

#include <span>
#include <vector>

#include "questions/query/failure.h"

namespace ripplemap::query {

// The services that are hit only if some traffic whose caller is in doubt is theirs, or their callee's.
// Nearest first.
std::vector<ServiceId> FindSuspects(const Graph& graph, const Failure& failure,
                                    std::span<const ServiceId> affected);

}  // namespace ripplemap::query

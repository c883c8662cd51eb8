#pragma once

#include <string>

#include "questions/query/outside.h"
#include "questions/source/control.h"

namespace ripplemap::query {

// The reverse of a blast radius: the services and outside servers that this one's calls lead to. Throws
// UnknownName.
pb::Dependencies FindDependencies(const Graph& graph, const std::string& service, size_t limit = kNoLimit,
                                  const ReverseLookup& lookup = {});

// Adds where the service's time goes now, or else a note that says why `control` can't tell.
void AddTimes(const Graph& graph, Control& control, size_t limit, pb::Dependencies& answer);
void AddTimes(const Graph& graph, const pb::HealthCounts& health, size_t limit, pb::Dependencies& answer);

}  // namespace ripplemap::query

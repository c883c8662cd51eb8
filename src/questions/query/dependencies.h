#pragma once

#include <string>

#include "questions/query/outside.h"

namespace ripplemap::query {

// The reverse of a blast radius: the services and outside servers that this one's calls lead to. Throws
// UnknownName.
pb::Dependencies FindDependencies(const Graph& graph, const std::string& service, size_t limit = kNoLimit,
                                  const ReverseLookup& lookup = {});

}  // namespace ripplemap::query

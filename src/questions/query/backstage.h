#pragma once

#include <span>
#include <string>

#include "questions/query/graph.h"

namespace ripplemap::query {

// A Backstage Component for each service, whose `dependsOn` has the other ends of these pairs of services.
std::string BackstageComponents(const Graph& graph, std::span<const std::pair<ServiceId, ServiceId>> pairs,
                                const std::string& caveats);

}  // namespace ripplemap::query

// The ways to put services into groups: "service", "community", "site" or "label:KEY".
#pragma once

#include <string>
#include <vector>

#include "questions/query/graph.h"

namespace ripplemap::query {

inline constexpr char kLabelPrefix[] = "label:";
// The most services that one picture can show.
inline constexpr size_t kMostServicesDrawn = 30;

// Those that the graph allows. "service" is among them only if the services are few.
std::vector<std::string> Groupings(const Graph& graph);
// The one that is easiest to take in.
std::string DefaultGrouping(const Graph& graph);
// The first of the labels team, owner and namespace that the graph has, if any.
std::string UsualLabel(const Graph& graph);

// By service. The name is empty for one that belongs to no group. Throws UnknownName.
std::vector<std::string> GroupsOf(const Graph& graph, const std::string& by);

}  // namespace ripplemap::query

// The map for other graph tools. Each export holds the edges of the given kinds, and says what it lacks.
#pragma once

#include <span>
#include <string>

#include "questions/query/graph.h"

namespace ripplemap::query {

inline const std::vector<std::string> kDefaultExportKinds = {"calls", "seen"};

// Both throw Error for a kind that is not calls, seen, depends, reaches or precedes.
std::string ToDot(const Graph& graph, std::span<const std::string> kinds);
std::string ToGraphMl(const Graph& graph, std::span<const std::string> kinds);

}  // namespace ripplemap::query

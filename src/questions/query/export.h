// The map for other graph tools. Each export holds the edges of the given kinds, and says what it lacks.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "questions/query/graph.h"

namespace ripplemap::query {

// Both throw Error for a kind that is not calls, reaches or precedes.
std::string ToDot(const Graph& graph, std::span<const std::string> kinds);
std::string ToGraphMl(const Graph& graph, std::span<const std::string> kinds);

// `text` with each control character as a visible escape, so that it stays on its line and is inert.
std::string Printable(std::string_view text);

}  // namespace ripplemap::query

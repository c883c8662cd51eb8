#pragma once

#include <concepts>
#include <optional>
#include <string>
#include <vector>

#include "questions/query/names.h"
#include "questions/query/outside.h"
#include "questions/query/unknowns.h"

namespace ripplemap::query {

struct BlastQuestion {
  std::vector<std::string> names;  // as FindFailure takes them
  std::optional<NameType> type;
  std::string by;           // the label to group by. By default team, owner or namespace, if the map has one
  double slow_ms = 0;       // if set, they don't fail, but answer this much later
  size_t limit = kNoLimit;  // of each list
};

// Who is hit if all that the question names fails at once. Throws UnknownName.
pb::BlastRadius FindBlastRadius(const Graph& graph, const BlastQuestion& question,
                                const ReverseLookup& lookup = {});
pb::BlastRadius FindBlastRadius(const Graph& graph, const std::convertible_to<std::string> auto& name,
                                std::optional<NameType> type = std::nullopt, size_t limit = kNoLimit) {
  return FindBlastRadius(graph, BlastQuestion{.names = {name}, .type = type, .limit = limit});
}

// Reads a time such as "50ms" or "1.5s". Throws Error.
double ParseDelayMs(const std::string& text);

}  // namespace ripplemap::query

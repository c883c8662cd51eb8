#pragma once

#include "questions/query/hold_stops.h"
#include "questions/query/unknowns.h"

namespace ripplemap::query {

// How much is proved, what is not, and what more time can't prove. Each list has at most `limit` entries.
pb::Coverage FindCoverage(const Graph& graph, size_t limit = kNoLimit, bool paused = false,
                          const HoldStops& stops = {});

}  // namespace ripplemap::query

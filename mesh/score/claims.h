#pragma once

#include "mesh/truth/relations.h"
#include "proto/map.pb.h"

namespace ripplemesh {

// Throws ripplemap::Error if it is unknown. No edge is of the kind kWaits.
Kind KindOf(const ripplemap::pb::Edge& edge);

// Calls `visit` with the kind and the edge of each claim. A `calls` edge may also claim `waits`.
void ForEachClaim(const ripplemap::pb::Map& map, const auto& visit) {
  for (const ripplemap::pb::Edge& edge : map.edges()) {
    const Kind kind = KindOf(edge);
    visit(kind, edge);
    if (kind == kCalls && edge.has_waits()) visit(kWaits, edge);
  }
}

// The claim alone, with its own kind, experiment and statistic, for a report.
ripplemap::pb::Edge AsEdge(Kind kind, const ripplemap::pb::Edge& edge);

}  // namespace ripplemesh

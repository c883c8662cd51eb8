#include "mesh/score/claims.h"

#include <algorithm>

#include "plumbing/base/error.h"

namespace ripplemesh {

Kind KindOf(const ripplemap::pb::Edge& edge) {
  const auto* name = std::ranges::find(kKindNames, edge.kind());
  if (name == kKindNames.end() || *name == kKindNames[kWaits]) {
    throw ripplemap::Error("edges: {} -> {}: kind: \"{}\" is not calls, drives, reaches, precedes or depends",
                           edge.from(), edge.to(), edge.kind());
  }
  return kKinds[name - kKindNames.begin()];
}

ripplemap::pb::Edge AsEdge(Kind kind, const ripplemap::pb::Edge& edge) {
  ripplemap::pb::Edge claim = edge;
  if (kind != kWaits) return claim;
  claim.set_kind(std::string(kKindNames[kWaits]));
  claim.set_experiment(edge.waits().experiment());
  claim.set_statistic(edge.waits().statistic());
  claim.set_threshold(edge.waits().threshold());
  return claim;
}

}  // namespace ripplemesh

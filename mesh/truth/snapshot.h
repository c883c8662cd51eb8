#pragma once

#include <deque>
#include <limits>

#include "mesh/model/mesh.h"

namespace ripplemesh {

// Later than every `from_s` and every finite `until_s`.
inline constexpr double kAfterAllChanges = std::numeric_limits<double>::max();

// The mesh with only what carries traffic at `at_s`: without idle clients, calls that are not made then,
// or the steps of endpoints that get no requests. Services and endpoints keep their positions. The other
// classes of this library take such a snapshot.
Mesh Snapshot(Mesh mesh, double at_s);

// When calls appear or vanish after the start, in order.
std::deque<double> ChangeTimes(const Mesh& mesh);

}  // namespace ripplemesh

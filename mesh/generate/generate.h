#pragma once

#include <cstdint>

#include "mesh/model/mesh.h"

namespace ripplemesh {

// Each host draws its errors evenly from between minus and plus these.
struct ClockOptions {
  double offset_ms = 3;
  double drift_ppm = 50;
  double jump_ms = 50;
  uint32_t timestamp_resolution_us = 1;
};

struct ChurnOptions {
  double share = 0;  // of edges that appear, vanish or pass to a neighbour
  double within_s = 3600;
  double replaced_a_minute = 0;  // as a share of all instances
};

struct GenerateOptions {
  uint32_t services = 4000;
  uint32_t hosts = 1500;
  double rate = 1e7;      // requests a second, in all
  double pooling = 0.85;  // the share of links that keep their connections open
  // Flow exporters record these two shares of the hosts. The first have agents that only inject, and the
  // second have none.
  double inject_only = 0;
  double agentless = 0;
  uint64_t seed = 1;
  ClockOptions clocks;
  ChurnOptions churn;
};

inline constexpr uint32_t kFewestServices = 10;
inline constexpr uint32_t kMostServices = 50000;

// A Kestrel-shaped mesh, as docs/internals/mesh.md describes. The same options give the same mesh, and
// `clocks`, `inject_only` and `agentless` change nothing but the hosts.
Mesh GenerateMesh(const GenerateOptions& options);

}  // namespace ripplemesh

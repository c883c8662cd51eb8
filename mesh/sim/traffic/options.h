#pragma once

#include <cstdint>
#include <vector>

#include "mesh/sim/method/method.h"
#include "mesh/sim/traffic/physics.h"

namespace ripplemesh::sim {

struct Portion;

// What makes proofs harder on real hosts. Each part can be left out, to measure what it costs.
struct Realism {
  // The agent's governor limits a host's holds by how late they end.
  bool governor = true;
  // Now and then a host's timers stall for milliseconds.
  bool stalls = true;
  // A pooled call has the port of the connection that it borrows, and not a fresh one.
  bool pool_ports = true;
  // The callers of a service may send requests of different sizes, which earn budget apart.
  bool mixed_sizes = true;

  static Realism None() { return {false, false, false, false}; }
};

struct TrafficOptions {
  uint64_t seed = 1;
  // Marks are logged, and spend budget, but hold nothing.
  bool placebo = false;
  // If set, it must outlive the traffic.
  const HoldSchedule* hold_schedule = nullptr;
  Physics physics;
  Realism realism;
  // The most threads to use. The records don't depend on it.
  unsigned threads = 1;
  // A region for each host, or empty for one in all: see partition.h. It changes only the speed.
  std::vector<uint32_t> regions;
  // More requests than this in flight are an error. Each takes 192 bytes.
  int64_t most_in_flight = 20'000'000;
  // If set, only its hosts have records. It must outlive the traffic.
  const Portion* portion = nullptr;
};

}  // namespace ripplemesh::sim

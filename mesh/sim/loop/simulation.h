// Closes the loop: traffic makes records, a method turns them into plans, and plans hold traffic.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "mesh/model/mesh.h"
#include "mesh/sim/method/method.h"
#include "mesh/sim/traffic/network.h"
#include "plumbing/base/time.h"

namespace ripplemesh::sim {

// How long a real cluster takes.
struct ClusterDelays {
  ripplemap::Micros round = 4 * ripplemap::kSecond;  // from a span's end until the round that counts it
  ripplemap::Micros version = ripplemap::kSecond;    // from a round until its version can be read
  // From a round until its plans are in force; no less than `version`. By then the next span is sealed, so
  // all of that span's traffic can be simulated while this one is analysed.
  ripplemap::Micros plans = 2 * ripplemap::kSecond;
};

struct SimulationOptions {
  double seconds = 0;
  // Simulate() chooses `hold_schedule` and `regions`, and shares `threads` with the method.
  TrafficOptions traffic;
  ClusterDelays delays;
};

// A round, at the moment when its version can be read.
struct Publication {
  double seconds = 0;                     // of traffic so far
  std::optional<ripplemap::pb::Map> map;  // numbered
  std::vector<ripplemap::pb::TestRecord> tests;
  TrafficCounters counters;  // by then
};

// The parts overlap, so they add up to more than the total.
struct WallSeconds {
  double total = 0;
  double traffic = 0;
  double analyzers = 0;  // with the making of their input
  double mapper = 0;
  double scoring = 0;
};

struct SimulationResult {
  TrafficCounters counters;
  std::vector<CallTraffic> calls;
  WallSeconds wall;
};

// Calls `observe` for every round that is published in time, in order, from one other thread.
// Throws what the traffic, the method or the observer threw.
SimulationResult Simulate(const Mesh& mesh, Method& method, const SimulationOptions& options,
                          const std::function<void(Publication)>& observe);

}  // namespace ripplemesh::sim

#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "mesh/bench/traffic.h"

namespace ripplemesh::bench {

struct RoundsOptions {
  // Kestrel's busiest services take most of its requests, but make no more work for a controller than the
  // others.
  Traffic::Options traffic = {.requests_per_s = 2e6};
  int seconds = 300;
  int repeat_until = 0;  // seconds, for a run that is longer than the simulation
  int linger = 0;        // seconds for which the cluster then stays up
  std::vector<uint32_t> copies = {1, 10};
  std::vector<int> controllers = {3};
  std::vector<uint32_t> shards = {0};  // 0 for the default
  int cores = 0;                       // see Cores
  std::string reports;                 // a file that keeps the simulated reports for later runs, if any
};

// Measures the controllers on estates too large to simulate. It maps one mesh in simulated time and keeps the
// analyzers' reports. Then for each number of copies, controllers and shards it starts a cluster whose
// catalog has that many connected copies of the mesh, and hands in every copy's reports in real time, as a
// detector would. Progress goes to stderr. Throws Error if the leader fails, or refuses a report.
nlohmann::ordered_json BenchRounds(const RoundsOptions& options);

}  // namespace ripplemesh::bench

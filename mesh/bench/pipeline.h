#pragma once

#include <functional>
#include <nlohmann/json.hpp>

#include "mesh/bench/agents.h"
#include "mesh/bench/traffic.h"

namespace ripplemesh::bench {

struct PipelineOptions {
  Traffic::Options traffic = {.ships = true};
  Testbed::Options cluster = {.roles = {"etcd", "collector", "detector", "controller"}};
  int seconds = 60;
  int cores = 0;      // see Cores
  bool kill = false;  // a collector and a detector, a third of the way through
  // For traffic that can't be simulated in real time. It is all kept in memory, and its injectors follow the
  // plans of an engine in this process.
  bool beforehand = false;
  std::string feed;  // a file that keeps that traffic for later runs
};

// Runs a whole cluster on live simulated traffic, whose injectors follow the controllers' plans. Then it
// scores the map and reads all the records back. Progress goes to stderr. Throws Error if a record is lost or
// changed.
nlohmann::ordered_json BenchPipeline(const PipelineOptions& options);

// The same, but the traffic lasts until `meanwhile` returns, and the figures are its own.
using Meanwhile = std::function<nlohmann::ordered_json(Testbed&, Agents&)>;
nlohmann::ordered_json RunBesidePipeline(const PipelineOptions& options, const Meanwhile& meanwhile);

}  // namespace ripplemesh::bench

#pragma once

#include <nlohmann/json.hpp>

#include "mesh/bench/pipeline.h"

namespace ripplemesh::bench {

struct FailoverOptions {
  PipelineOptions pipeline;
  int faults = 30;
  bool cuts = false;
  // Repeats one span of traffic, which costs far less than simulating it, and times only the batches.
  bool collectors_only = false;
};

// Runs a whole cluster on live simulated traffic, and kills, freezes or cuts off one machine at a time. Each
// has a collector and a detector, and most have a controller and etcd's leader too. After each fault it
// changes the catalog, and times how long it takes until a client reads a version with that change, and the
// longest wait of any batch. Throws Error if a version goes back, or a record is lost.
nlohmann::ordered_json BenchFailover(const FailoverOptions& options);

}  // namespace ripplemesh::bench

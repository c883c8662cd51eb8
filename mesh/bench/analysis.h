// The detectors' and the mapper's work on what agents ship, in one process and with no network.
#pragma once

#include <functional>

#include "mesh/bench/feed.h"
#include "mesh/bench/pipeline.h"

namespace ripplemesh::bench {

// Simulates the traffic under the plans of an engine of its own, and gives each span to `take`. That is
// called on one thread at a time.
void SimulateBeforehand(Traffic& traffic, int seconds, const std::function<void(SpanFeed)>& take);

// Prints, for each minute, what was shipped, the CPU time of decoding, resolving and analysing it, and what
// had been proved by then. It reads `options.feed` if that file exists, and otherwise simulates the traffic
// and saves it there. `share` is as in HostAnalyzer::Analyze().
void BenchAnalysis(const PipelineOptions& options, double share);

}  // namespace ripplemesh::bench

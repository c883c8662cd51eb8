#pragma once

#include <nlohmann/json.hpp>

#include "mesh/bench/traffic.h"

namespace ripplemesh::bench {

// Times the commands that read records, on real collectors that hold a day of sums. Those are made from one
// span of traffic, and the collectors have no batches.
nlohmann::ordered_json BenchQuestions(const Traffic::Options& options);

}  // namespace ripplemesh::bench

#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "mesh/bench/testbed.h"
#include "mesh/bench/traffic.h"

namespace ripplemesh::bench {

struct IngestOptions {
  Traffic::Options traffic;
  Testbed::Options testbed;
  int64_t start_unix_s = 0;  // 0 for as soon as it is ready
  std::string host_prefix;
  int paced_seconds = 20;
  int saturated_seconds = 5;
  int signal = 0;  // for one collector, a third of the way through the paced part
  int cores = 0;   // see Cores
  bool nfcapd = false;
};

// Replays a span of traffic through real collectors, at its own pace and then flat out, and reads it all
// back. docs/scale.md gives the figures. Progress goes to stderr. Throws Error on any wrong answer.
nlohmann::ordered_json BenchIngest(const IngestOptions& options);

}  // namespace ripplemesh::bench

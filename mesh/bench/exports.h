#pragma once

#include <nlohmann/json.hpp>

#include "mesh/bench/traffic.h"

namespace ripplemesh::bench {

struct ExportsOptions {
  Traffic::Options traffic = {.requests_per_s = 1e6, .pooling = 0, .sensor = ripplemap::Sensor::kConnections};
  int spans = 6;
  uint32_t delay_seconds = 90;  // each exporter's, which the run has to wait out
  // One router exports each connection, which is then stored for two hosts. Otherwise each host exports its
  // own.
  bool router = false;
  bool nfcapd = false;
  bool detectors = false;  // whose reads then add to the collectors' CPU time
};

// Sends IPFIX, with a record for each direction of a connection, to one of three real collectors, and then
// the same to nfcapd if asked. Throws Error if complete spans don't hold the connections that were sent.
nlohmann::ordered_json BenchExports(const ExportsOptions& options);

}  // namespace ripplemesh::bench

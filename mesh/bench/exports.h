#pragma once

#include <nlohmann/json.hpp>

#include "mesh/bench/traffic.h"

namespace ripplemesh::bench {

struct ExportsOptions {
  Traffic::Options traffic = {.requests_per_s = 1e6, .pooling = 0, .sensor = ripplemap::Sensor::kConnections};
  int spans = 6;
  // One router exports each connection, which is then stored for two hosts. Otherwise each host exports its
  // own.
  bool router = false;
};

// Sends the same IPFIX, with a record for each direction of a connection, first to one of three real
// collectors and then to nfcapd. Throws Error if complete spans don't hold the connections that were sent.
nlohmann::ordered_json BenchExports(const ExportsOptions& options);

}  // namespace ripplemesh::bench

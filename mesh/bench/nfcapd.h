#pragma once

#include <cstdint>
#include <functional>
#include <nlohmann/json.hpp>
#include <vector>

#include "formats/records/batch.h"

namespace ripplemesh::bench {

// Starts nfdump's collector on loopback with LZ4, calls `send`, which returns how many flows it sent to the
// port, and reports what was stored at what cost. Throws Error if nfdump isn't installed.
nlohmann::ordered_json MeasureNfcapd(const std::function<uint64_t(uint16_t port)>& send);

// Sends it the flows as IPFIX, again and again and as fast as two threads can.
nlohmann::ordered_json SaturateNfcapd(const std::vector<ripplemap::Batch>& hosts, int seconds);

}  // namespace ripplemesh::bench

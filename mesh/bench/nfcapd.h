#pragma once

#include <cstdint>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "formats/records/batch.h"

namespace ripplemesh::bench {

// Starts nfdump's collector on loopback with LZ4, calls `send`, which returns how many flows it sent to the
// port, and reports what was stored at what cost. Throws Error if nfdump isn't installed.
nlohmann::ordered_json MeasureNfcapd(const std::function<uint64_t(uint16_t port)>& send);

// Some of the hosts' connections as IPFIX, cut to fit datagrams. Throws Error if there are too few.
std::vector<std::string> IpfixDataSets(const std::vector<ripplemap::Batch>& hosts);

// Sends it those, again and again and as fast as two threads can.
nlohmann::ordered_json SaturateNfcapd(const std::vector<std::string>& sets, int seconds);

}  // namespace ripplemesh::bench

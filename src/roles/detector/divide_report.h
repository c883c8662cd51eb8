#pragma once

#include <cstdint>

#include "proto/analysis.pb.h"
#include "proto/leader.pb.h"

namespace ripplemap::detector {

pb::DividedReport DivideReport(pb::HostReport report, uint32_t shards);
// `bytes` are those of a HostReport that this process has encoded.
pb::DividedReport DivideEncodedReport(const std::string& bytes, uint32_t shards);

}  // namespace ripplemap::detector

#pragma once

#include <cstdint>

#include "proto/analysis.pb.h"
#include "proto/leader.pb.h"

namespace ripplemap::detector {

pb::DividedReport DivideReport(pb::HostReport report, uint32_t shards);

}  // namespace ripplemap::detector

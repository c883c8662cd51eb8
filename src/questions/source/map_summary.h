#pragma once

#include "proto/controller.pb.h"
#include "proto/map.pb.h"

namespace ripplemap {

pb::ClusterStatus::MapSummary SummarizeMap(const pb::Map& map);

}  // namespace ripplemap

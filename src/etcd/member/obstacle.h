#pragma once

#include <string>

#include "proto/config.pb.h"

namespace ripplemap {

// What would keep this member's etcd from running whatever its data: a port in use, or a full disk. Empty if
// nothing would. etcd must not be running.
std::string FindObstacle(const pb::Config& config);

}  // namespace ripplemap

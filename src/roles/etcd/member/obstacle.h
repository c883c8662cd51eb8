#pragma once

#include <string>

#include "plumbing/base/time.h"
#include "proto/config.pb.h"

namespace ripplemap {

// False if the address is in use, or is none of this machine's.
bool CanListen(const std::string& address);
bool TakesConnections(const std::string& address, Micros timeout);

// What would keep this member's etcd from running whatever its data: a port in use, or a full disk. Empty if
// nothing would. etcd must not be running.
std::string FindObstacle(const pb::Config& config);

// The fault of the machine that a failed etcd's output names, such as a lack of threads. Empty if none.
std::string FindObstacleInLog(const std::string& output);

}  // namespace ripplemap

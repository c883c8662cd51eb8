#pragma once

#include <string>

#include "clients/kubernetes/json.h"
#include "proto/lease.pb.h"

namespace ripplemap::kubernetes {

// The host that a Node is, under its name on the map.
pb::SourceHost HostOf(const Json& node, const std::string& name, const std::string& site);

}  // namespace ripplemap::kubernetes

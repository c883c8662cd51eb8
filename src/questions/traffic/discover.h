#pragma once

#include "proto/catalog.pb.h"
#include "questions/traffic/traffic.h"

namespace ripplemap::traffic {

// `known`, plus the hosts and services that it lacks. A service is named by its container, unit or command,
// or else by its port.
pb::Catalog DiscoverCatalog(const Traffic& traffic, const pb::Catalog& known);

}  // namespace ripplemap::traffic

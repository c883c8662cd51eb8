#pragma once

#include "proto/catalog.pb.h"
#include "questions/traffic/traffic.h"

namespace ripplemap::traffic {

// `known`, plus a host for each new server address and a service for each new listening port.
pb::Catalog DiscoverCatalog(const Traffic& traffic, const pb::Catalog& known);

}  // namespace ripplemap::traffic

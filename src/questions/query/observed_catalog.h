#pragma once

#include "proto/map.pb.h"

namespace ripplemap::query {

// The map's catalog, with its unlisted listeners added as shared ones. One is left out if several services
// have answered there, or if the catalog says anything else of it.
pb::Catalog ObservedCatalog(const pb::Map& map);

}  // namespace ripplemap::query

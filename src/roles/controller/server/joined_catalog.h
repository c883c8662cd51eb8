#pragma once

#include <string>
#include <vector>

#include "proto/catalog.pb.h"

namespace ripplemap::controller {

struct JoinedCatalog {
  pb::Catalog catalog;                // with the IDs of the saved one
  std::vector<std::string> left_out;  // hosts and services whose address, port or host another has
};

// Has the entries of both, but for those that the later one has retired. Where two clash the later one's
// stays, unless the earlier has retired it: a cluster that begins anew does so with its first catalog.
JoinedCatalog JoinCatalogs(const pb::Catalog& saved, const pb::Catalog& present);

}  // namespace ripplemap::controller

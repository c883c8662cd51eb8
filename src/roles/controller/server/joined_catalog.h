#pragma once

#include <optional>
#include <string>
#include <vector>

#include "proto/catalog.pb.h"

namespace ripplemap::controller {

struct JoinedCatalog {
  pb::Catalog catalog;                // with the IDs of the saved one
  std::vector<std::string> left_out;  // hosts and services whose name, address, port or host another has
};

// Has the entries of both, but for those that the later one has retired. Where two clash the later one's
// stays, unless the earlier has retired it: a cluster that begins anew does so with its first catalog.
// That is `first`, if the present one did. An entry that it has not changed since gives way to the saved one.
JoinedCatalog JoinCatalogs(const pb::Catalog& saved, const pb::Catalog& present,
                           const std::optional<pb::Catalog>& first = {});

}  // namespace ripplemap::controller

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

// Has what operators have changed in either since `first`, which both come from, and which is empty if it is
// unknown. Without `first`, the later one comes from the earlier. Where two entries clash the later one's
// stays, unless the earlier has retired it.
JoinedCatalog JoinCatalogs(const pb::Catalog& saved, const pb::Catalog& present,
                           const std::optional<pb::Catalog>& first = {});

}  // namespace ripplemap::controller

#pragma once

#include <vector>

#include "engine/catalog/catalog.h"
#include "plumbing/base/time.h"
#include "roles/controller/archive/archive.h"

namespace ripplemap::controller {

// The catalogs before `newest` that a detector's backlog may need, oldest first. It stops at one that can't
// be read, or that would make the leader's reply too large.
std::vector<pb::Catalog> ReadEarlierCatalogs(Archive& archive, const pb::StoredSettings& settings,
                                             const Catalog& newest, Micros now);

}  // namespace ripplemap::controller

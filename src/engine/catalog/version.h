#pragma once

#include <cstdint>

#include "proto/catalog.pb.h"

namespace ripplemap {

// One above that of the catalog that it replaced, even if a restore has raised its version since.
inline uint32_t VersionWhenApplied(const pb::Catalog& catalog) {
  return catalog.applied_as() != 0 ? catalog.applied_as() : catalog.version();
}

}  // namespace ripplemap

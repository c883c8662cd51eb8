#pragma once

#include "engine/catalog/catalog.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Throws Error unless all of the report's IDs are in the catalog, and its tallies are well formed.
void CheckReport(const pb::HostReport& report, const Catalog& catalog);

}  // namespace ripplemap

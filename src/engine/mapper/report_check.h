#pragma once

#include "engine/catalog/catalog.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Throws Error if the report names a host or service beyond the catalog, or has a malformed tally.
void CheckReport(const pb::HostReport& report, const Catalog& catalog);

}  // namespace ripplemap

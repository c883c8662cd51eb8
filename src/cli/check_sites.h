#pragma once

#include "proto/config.pb.h"

namespace ripplemap {

// Throws Error if the cluster has collectors in a site that the config lacks, whose records would be skipped.
// With `partial`, or if no controller can tell, it says so on stderr instead.
void CheckSites(const pb::Config& config, bool partial = false);

}  // namespace ripplemap

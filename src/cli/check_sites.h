#pragma once

#include <string>
#include <vector>

#include "proto/config.pb.h"

namespace ripplemap {

// Throws Error if the cluster has collectors in a site that the config lacks, whose records would be skipped.
// With `partial`, or if no controller can tell, it returns a note for the user instead.
std::vector<std::string> CheckSites(const pb::Config& config, bool partial = false);

}  // namespace ripplemap

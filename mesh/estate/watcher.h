#pragma once

#include "mesh/estate/run.h"

namespace ripplemesh::estate {

// Asks for the status after each span, and then saves the edges of two maps among the results. Returns what
// each status said, or its `error`.
Json WatchCluster(const Run& run);

}  // namespace ripplemesh::estate

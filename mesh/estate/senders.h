#pragma once

#include "mesh/estate/run.h"

namespace ripplemesh::estate {

// Plays this machine's portions of the hosts: simulates their traffic under the cluster's plans, sends its
// records, and reads them all back. Returns a list with each portion's figures, and its `error` if it failed.
Json SendPortions(const Run& run);

}  // namespace ripplemesh::estate

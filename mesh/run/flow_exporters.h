#pragma once

#include <filesystem>
#include <vector>

#include "mesh/run/live_mesh.h"
#include "plumbing/base/process.h"

namespace ripplemesh {

// Starts softflowd on each host that is `exported`, with stamps of 1 ms. Call it before the traffic starts.
// The exporters run for as long as the result lives, and log into `out`/logs.
std::vector<ripplemap::Process> RecordWithSoftflowd(LiveMesh& live, const std::filesystem::path& out);

}  // namespace ripplemesh

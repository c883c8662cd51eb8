#pragma once

#include "mesh/estate/run.h"

namespace ripplemesh::estate {

// Sums the machines' results by phase of the timetable. `failures` lists each missing result, crash, and
// portion whose records were not all read back.
Json SumUp(const Plan& plan, const std::vector<Json>& machines);

// The same for the results under `shares`, with the maps' scores. A false claim is a failure too. Throws
// Error.
Json Gather(const std::filesystem::path& plan_folder, const std::filesystem::path& shares);

}  // namespace ripplemesh::estate

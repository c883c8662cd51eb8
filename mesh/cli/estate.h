#pragma once

#include "plumbing/base/command_line.h"

namespace ripplemesh {

// Adds `estate` to `bench`.
void AddEstateBenchmark(CLI::App& bench);

}  // namespace ripplemesh

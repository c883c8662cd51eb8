#pragma once

#include <cstdint>
#include <map>

#include "formats/records/batch.h"

namespace ripplemap {

// By socket cookie, which is never reused. Each record has a count of 1.
using OpenConnections = std::map<uint64_t, CensusRecord>;

// Asks the kernel for the namespace's established TCP connections, however old. A same-host one is listed
// once. Those that this process opened are left out. Throws Error.
OpenConnections ListOpenConnections();

}  // namespace ripplemap

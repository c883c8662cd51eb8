#pragma once

#include <cstdint>
#include <map>

#include "formats/records/batch.h"

namespace ripplemap {

struct OpenConnection {
  Endpoints ends;
  Direction direction = Direction::kOutbound;
  uint32_t owner_id = 0;      // of its client, as the kernel's events give it
  uint32_t inode = 0;         // of its socket here, or of the client's if both are
  uint32_t server_inode = 0;  // if both are
};

// By socket cookie, which is never reused.
using OpenConnections = std::map<uint64_t, OpenConnection>;

// Asks the kernel for the namespace's open and half-closed TCP connections, however old. A same-host one is
// listed once. Those that this process opened are left out. Owners are left at 0. Throws Error.
OpenConnections ListOpenConnections();

}  // namespace ripplemap

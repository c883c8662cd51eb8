#pragma once

#include <cstdint>

namespace ripplemap {

// One mapper's part of the estate: the services, and the hosts, whose IDs leave `index` when divided by
// `count`.
struct Shard {
  uint32_t index = 0;
  uint32_t count = 1;

  bool Has(uint32_t id) const { return id % count == index; }
};

}  // namespace ripplemap

// A catalog that only adds services changes little of the map and of the plans.
#pragma once

#include <optional>
#include <vector>

#include "engine/mapper/inventory.h"

namespace ripplemap {

// Both lists are in rising order.
struct Newcomers {
  std::vector<ServiceId> services;
  std::vector<HostId> hosts;  // on which they run
};

// Nothing if the catalogs differ in more than new services on their hosts' own addresses.
std::optional<Newcomers> FindNewcomers(const Catalog& before, const Catalog& after);

// The sections that may read differently under `after`. Some come more than once.
std::vector<SectionKey> SectionsTouchedBy(const Newcomers& newcomers, const Catalog& after,
                                          const Inventory& inventory);

}  // namespace ripplemap

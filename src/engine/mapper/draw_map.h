#pragma once

#include "engine/mapper/claims.h"
#include "engine/mapper/inventory.h"
#include "proto/map.pb.h"
#include "proto/plan.pb.h"

namespace ripplemap {

inline constexpr uint32_t kMapFormat = 2;

// All that a map is drawn from.
struct MapSources {
  const Catalog& catalog;
  const pb::Policy& policy;
  const Inventory& inventory;
  const Claims& claims;
  Shard shard;
  double false_rate;
  Micros now;
};

// The shard's part of the map. Its `version` is 0.
pb::Map DrawMap(const MapSources& sources);

}  // namespace ripplemap

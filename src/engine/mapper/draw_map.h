#pragma once

#include "engine/mapper/claims/claims.h"
#include "engine/mapper/claims/identities.h"
#include "engine/mapper/seen/heirs.h"
#include "engine/mapper/seen/inventory.h"
#include "proto/map.pb.h"
#include "proto/plan.pb.h"

namespace ripplemap {

class Dependencies;
class Planner;

inline constexpr uint32_t kMapFormat = 2;

// All that a map is drawn from.
struct MapSources {
  const Catalog& catalog;
  const Heirs& heirs;
  const pb::Policy& policy;
  const Inventory& inventory;
  const Claims& claims;
  const Dependencies& dependencies;
  const Identities& identities;
  const Planner& planner;
  double false_rate;
  Micros now;
};

// Adds one of the shard's sections to `map`.
void DrawSection(const MapSources& sources, SectionKey section, pb::Map& map);

}  // namespace ripplemap

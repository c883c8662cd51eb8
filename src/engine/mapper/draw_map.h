#pragma once

#include "engine/mapper/claims.h"
#include "engine/mapper/heirs.h"
#include "engine/mapper/identities.h"
#include "engine/mapper/inventory.h"
#include "engine/mapper/pulse_spans.h"
#include "proto/map.pb.h"
#include "proto/plan.pb.h"

namespace ripplemap {

inline constexpr uint32_t kMapFormat = 2;

// All that a map is drawn from.
struct MapSources {
  const Catalog& catalog;
  const Heirs& heirs;
  const pb::Policy& policy;
  const Inventory& inventory;
  const Claims& claims;
  const Claims& depends;
  const PulseSpans& pulse_spans;
  const Identities& identities;
  double false_rate;
  Micros now;
};

// Adds one of the shard's sections to `map`.
void DrawSection(const MapSources& sources, SectionKey section, pb::Map& map);

}  // namespace ripplemap

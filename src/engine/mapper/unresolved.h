#pragma once

#include "engine/mapper/draw_map.h"

namespace ripplemap {

// Lists the pairs of services that holds have linked, but that have no edge, with the other possible callers.
void ListUnresolved(const MapSources& sources, ServiceId caller, pb::Map& map);

}  // namespace ripplemap

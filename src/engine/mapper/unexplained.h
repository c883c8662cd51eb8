#pragma once

#include "engine/mapper/draw_map.h"

namespace ripplemap {

// Lists the traffic that is seen, and that no edge accounts for.
void ListUnexplained(const MapSources& sources, pb::Map& map);

// Whether the host has had no records in the last day.
bool IsUnheard(const MapSources& sources, HostId host);

}  // namespace ripplemap

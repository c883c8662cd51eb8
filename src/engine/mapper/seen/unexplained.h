#pragma once

#include "engine/mapper/draw_map.h"

namespace ripplemap {

// Lists one section's traffic that is seen, and that no edge accounts for, under today's names.
void ListUnexplained(const MapSources& sources, SectionKey section, pb::Map& map);

// Whether the host has had no records in the last day.
bool IsUnheard(const MapSources& sources, HostId host);

}  // namespace ripplemap

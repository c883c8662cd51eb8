#pragma once

#include "engine/mapper/draw_map.h"

namespace ripplemap {

// Each lists one section's traffic that is seen, and that no edge accounts for.
void ListUnexplainedOfService(const MapSources& sources, ServiceId service, pb::Map& map);
void ListUnexplainedOfHost(const MapSources& sources, HostId host, pb::Map& map);

// Whether the host has had no records in the last day.
bool IsUnheard(const MapSources& sources, HostId host);

}  // namespace ripplemap

// The map is drawn, stored and sent in sections, so that a version costs only what has changed.
#pragma once

#include <cstdint>

#include "engine/catalog/catalog.h"

namespace ripplemap {

// Sections are in the order of their keys. A shard has those whose IDs it has, and a header of its own.
using SectionKey = uint64_t;

// A service's claims, its calls that are not yet proved, the clients that only it saw, and its own rate.
constexpr SectionKey SectionOfService(ServiceId id) { return id; }
// A host's calls whose owner is not one service.
constexpr SectionKey SectionOfHost(HostId id) { return SectionKey{1} << 32 | id; }
// What is in no list.
inline constexpr SectionKey kHeaderSection = SectionKey{2} << 32;

constexpr uint32_t IdOf(SectionKey key) { return static_cast<uint32_t>(key); }

}  // namespace ripplemap

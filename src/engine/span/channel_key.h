#pragma once

#include <cstdint>

#include "engine/catalog/catalog.h"

namespace ripplemap {

// Names one of an owner's channels, the same on every host and in every span.
using ChannelKey = uint32_t;
constexpr ChannelKey KeyOf(ServiceId service, bool inbound) { return service << 1 | (inbound ? 1 : 0); }
// The trials that are relayed to a service. Its calls to itself are never tested, so they lend their key.
constexpr ChannelKey RelayKey(ServiceId service) { return KeyOf(service, false); }
constexpr ServiceId ServiceOf(ChannelKey key) { return key >> 1; }
constexpr bool IsInbound(ChannelKey key) { return (key & 1) != 0; }

}  // namespace ripplemap

#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "engine/catalog/catalog.h"
#include "plumbing/base/time.h"

namespace ripplemap {

enum class ClaimKind : uint8_t { kCalls, kWaits, kReaches, kPrecedes, kDepends, kDrives };
inline constexpr std::array<std::string_view, 6> kClaimKindNames = {"calls",    "waits",   "reaches",
                                                                    "precedes", "depends", "drives"};
// By an analyzer. A `reaches` follows from a call. Only stored maps have any other, or a `precedes`.
constexpr bool IsTested(ClaimKind kind) {
  return kind == ClaimKind::kCalls || kind == ClaimKind::kWaits || kind == ClaimKind::kDrives;
}

// One thing that the map could claim, such as "A calls B". Keys sort by the first service, then the second,
// but a service's `depends` and `drives` come after its other claims: the kind's third bit lies between the
// two.
using ClaimKey = uint64_t;
constexpr ClaimKey ClaimOf(ServiceId from, ClaimKind kind, ServiceId to) {
  const auto bits = static_cast<ClaimKey>(kind);
  return ClaimKey{from} << 33 | bits >> 2 << 32 | ClaimKey{to} << 2 | (bits & 3);
}
constexpr ServiceId FromOf(ClaimKey key) { return static_cast<ServiceId>(key >> 33); }
constexpr ServiceId ToOf(ClaimKey key) { return static_cast<ServiceId>(key >> 2 & 0x3fffffff); }
constexpr ClaimKind KindOf(ClaimKey key) { return static_cast<ClaimKind>((key >> 30 & 4) | (key & 3)); }
constexpr ClaimKey WithKind(ClaimKey key, ClaimKind kind) { return ClaimOf(FromOf(key), kind, ToOf(key)); }
constexpr std::string_view NameOf(ClaimKind kind) { return kClaimKindNames[static_cast<size_t>(kind)]; }

}  // namespace ripplemap

#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "engine/catalog/catalog.h"
#include "plumbing/base/time.h"

namespace ripplemap {

enum class ClaimKind : uint8_t { kCalls, kWaits, kReaches, kPrecedes };
inline constexpr std::array<std::string_view, 4> kClaimKindNames = {"calls", "waits", "reaches", "precedes"};
// A `reaches` follows from a call. Only stored maps have any other, or a `precedes`.
constexpr bool IsTested(ClaimKind kind) { return kind == ClaimKind::kCalls || kind == ClaimKind::kWaits; }

// One thing that the map could claim, such as "A calls B". Keys sort by the first service, then the second.
using ClaimKey = uint64_t;
constexpr ClaimKey ClaimOf(ServiceId from, ClaimKind kind, ServiceId to) {
  return ClaimKey{from} << 33 | ClaimKey{to} << 2 | static_cast<ClaimKey>(kind);
}
constexpr ServiceId FromOf(ClaimKey key) { return static_cast<ServiceId>(key >> 33); }
constexpr ServiceId ToOf(ClaimKey key) { return static_cast<ServiceId>(key >> 2 & 0x7fffffff); }
constexpr ClaimKind KindOf(ClaimKey key) { return static_cast<ClaimKind>(key & 3); }
constexpr ClaimKey WithKind(ClaimKey key, ClaimKind kind) { return ClaimOf(FromOf(key), kind, ToOf(key)); }
constexpr std::string_view NameOf(ClaimKind kind) { return kClaimKindNames[static_cast<size_t>(kind)]; }

}  // namespace ripplemap

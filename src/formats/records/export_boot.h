#pragma once

#include <cstdint>

namespace ripplemap {

// An exported piece's boot is random, but its top bits tell how the piece stands to others of its span. Those
// of earlier releases are random throughout, so each passes for another collector's.

// These are the same in all pieces that one collector seals from one log.
inline constexpr uint64_t kBitsOfLog = ~uint64_t{0} << 40;
// These are the same if it seals the same records again. Otherwise its pieces have different records.
inline constexpr uint64_t kBitsOfShare = ~uint64_t{0} << 24;

constexpr uint64_t WithBitsOf(uint64_t model, uint64_t bits, uint64_t boot) {
  return (model & bits) | (boot & ~bits);
}

}  // namespace ripplemap

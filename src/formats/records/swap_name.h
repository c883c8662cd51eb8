// A swap names no message, so the `name` of its record holds what a trial on a reply lacks.
#pragma once

#include <algorithm>
#include <cstdint>

#include "plumbing/base/time.h"

namespace ripplemap {

struct SwapName {
  uint8_t turn = 0;  // as in Swap
  // From the request until the first part of its answer that missed the hold, or 0 if none did.
  Micros missed_after = 0;
  Micros shortfall = 0;  // the most by which any did

  // From the top, it has 4 bits of the first, 12 of the last, and 16 of the other, in steps of 16
  // microseconds.
  static SwapName Unpack(uint32_t name) {
    return {static_cast<uint8_t>(name >> 28), (name & 0xffff) * kStep, name >> 16 & 0xfff};
  }
  uint32_t Pack() const {
    return uint32_t{turn} << 28 | std::clamp<Micros>(shortfall, 0, 0xfff) << 16 |
           std::clamp<Micros>((missed_after + kStep - 1) / kStep, 0, 0xffff);
  }

  static constexpr Micros kStep = 16;
};

}  // namespace ripplemap

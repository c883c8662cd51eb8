// Each host counts over a period of its own, so just after instances have moved, their rates don't add up.
#pragma once

#include "engine/catalog/catalog.h"

namespace ripplemap {

// By then every host has reported a count that began after the change.
inline constexpr Micros kTimeForRatesToSettle = 100 * kSecond;

// False if enough of the service's instances have just started or ended to put its rates off by a tenth.
inline bool HasSettledRates(const Catalog& catalog, ServiceId id, Micros now) {
  size_t running = 0;
  size_t started = 0;
  size_t ended = 0;
  for (const auto& lease : catalog.InstancesOf(id)) {
    running += lease->term.open();
    started += lease->term.start > now - kTimeForRatesToSettle;
    ended += !lease->term.open() && lease->term.end > now - kTimeForRatesToSettle;
  }
  return 10 * std::max(started, ended) <= running;
}

}  // namespace ripplemap

#pragma once

#include "engine/catalog/catalog.h"
#include "engine/span/scatter.h"
#include "plumbing/base/time.h"

namespace ripplemap {

// How long after its proof a claim about `from` is tested again. Retests are spread out, and begin early
// enough for slow ones to finish within the day. One service's claims fall due together, so the same marks
// serve all.
inline Micros TimeToRetest(ServiceId from) {
  return 12 * kHour + static_cast<Micros>(Scatter(from) % (6 * kHour));
}

}  // namespace ripplemap

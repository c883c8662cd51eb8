#pragma once

#include "plumbing/base/time.h"

namespace ripplemap {

// Notices when the time of day is set back. gRPC's timers sleep until a time of day, so after that its
// channels don't reconnect until the clock has caught up, and only a new process cures it.
class StepBack {
 public:
  static constexpr Micros kTolerated = 2 * kSecond;

  // `offset` is the time of day less the monotonic clock. Returns whether it has just dropped.
  bool Seen(Micros offset) {
    const bool dropped = known_ && offset < offset_ - kTolerated;
    known_ = true;
    offset_ = offset;
    return dropped;
  }

 private:
  bool known_ = false;
  Micros offset_ = 0;
};

}  // namespace ripplemap

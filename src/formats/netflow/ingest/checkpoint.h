#pragma once

#include <cstddef>

#include "plumbing/base/time.h"

namespace ripplemap::netflow {

// How far an Assembler has got. It holds once all that its sink has got is stored. The fields are as in
// IntakeNote.
struct Checkpoint {
  // A late flow is in a piece by this many spans after the one in which it is due.
  static constexpr SpanId kUnsealedSpans = 3;

  size_t steps = 0;  // of the clock that it has passed. The rest is of the run that began with the last
  SpanId judged_before = 0;
  SpanId sealed_before = 0;
  Micros assembled_until = 0;
};

}  // namespace ripplemap::netflow

#pragma once

#include "plumbing/base/time.h"

namespace ripplemap {

// A later span is dated by a wrong clock. Its report is refused, since it would shut out all of its host's
// next ones. A host's position that is later was taken before the clocks were set back, and is void.
constexpr SpanId LastBelievedSpan(Micros now) { return SpanOf(now + 10 * kMinute); }

}  // namespace ripplemap

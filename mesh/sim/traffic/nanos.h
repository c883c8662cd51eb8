#pragma once

#include <cstdint>

#include "mesh/sim/method/method.h"
#include "plumbing/base/time.h"

namespace ripplemesh::sim {

// A duration, or a true instant counted from the start of the simulation.
using Nanos = int64_t;
inline constexpr Nanos kNanosPerMicro = 1000;
inline constexpr Nanos kNanosPerSpan = ripplemap::kSpanLength * kNanosPerMicro;
// Later than any simulation, and small enough that sums of a few such times don't overflow.
inline constexpr Nanos kNever = Nanos{1} << 60;

// For times that are not negative.
constexpr Nanos ToNanos(double nanos) {
  // NOLINTNEXTLINE(bugprone-incorrect-roundings): llround is not constexpr, and is a call for every step
  return nanos < static_cast<double>(kNever) ? static_cast<Nanos>(nanos + 0.5) : kNever;
}
constexpr Nanos FromMilliseconds(double ms) { return ToNanos(ms * 1e6); }
constexpr Nanos FromSeconds(double seconds) { return ToNanos(seconds * 1e9); }

// The injectors' clock has no error.
constexpr ripplemap::Micros InjectorTime(Nanos instant) {
  return kSimulationEpoch + instant / kNanosPerMicro;
}

// When the span that contains `instant` is sealed.
constexpr Nanos SealTime(Nanos instant) {
  return (instant / kNanosPerSpan + 1) * kNanosPerSpan + ripplemap::kSealGrace * kNanosPerMicro;
}

}  // namespace ripplemesh::sim

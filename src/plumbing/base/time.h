#pragma once

#include <cstdint>

namespace ripplemap {

// A duration, or an instant counted from the Unix epoch.
using Micros = int64_t;
inline constexpr Micros kMillisecond = 1000;
inline constexpr Micros kSecond = 1000 * kMillisecond;
inline constexpr Micros kMinute = 60 * kSecond;
inline constexpr Micros kHour = 60 * kMinute;
inline constexpr Micros kDay = 24 * kHour;

// Time is cut into numbered spans, by the injector's clock. A connection belongs to the span in which
// it started. One host's span is the unit of completeness and of evidence.
using SpanId = int64_t;
inline constexpr Micros kSpanLength = 5 * kSecond;
// A span is sealed this long after its end. Connections that have not ended by then are "still open".
inline constexpr Micros kSealGrace = kSecond;

constexpr SpanId SpanOf(Micros instant) { return instant / kSpanLength; }
constexpr Micros SpanStart(SpanId span) { return span * kSpanLength; }

}  // namespace ripplemap

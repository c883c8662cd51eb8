// A host's three clocks. The kernel stamps packets by the monotonic one, and the other two are offsets
// from it: the injector's clock numbers spans and minutes, and the record clock stamps records.
#pragma once

#include <cstdint>

#include "plumbing/base/time.h"

namespace ripplemap {

inline constexpr int64_t kNanosPerMicro = 1000;

struct ClockReading {
  Micros monotonic = 0;
  Micros wall_offset = 0;        // the kernel's time of day, minus `monotonic`
  int64_t record_offset_ns = 0;  // CLOCK_REALTIME as this process's C library gives it, minus `monotonic`
  Micros record_resolution = 1;

  Micros Wall() const { return monotonic + wall_offset; }
  SpanId SpanAt(uint64_t stamp_ns) const {
    return SpanOf(static_cast<Micros>(stamp_ns / kNanosPerMicro) + wall_offset);
  }
  Micros RecordTime(uint64_t stamp_ns) const {
    const Micros time = (static_cast<int64_t>(stamp_ns) + record_offset_ns) / kNanosPerMicro;
    return time - time % record_resolution;
  }
};

Micros MonotonicNow();

// The offsets are exact to well under a microsecond, even if the thread is preempted meanwhile.
ClockReading ReadClocks();

// The period of the kernel's timer tick.
Micros KernelTick();

}  // namespace ripplemap

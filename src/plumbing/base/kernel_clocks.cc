#include "plumbing/base/kernel_clocks.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <limits>

namespace ripplemap {
namespace {

constexpr int kTries = 3;

// `query` is clock_gettime or the like.
template <typename Query>
int64_t Nanos(Query query, clockid_t clock) {
  timespec time{};
  query(clock, &time);
  return time.tv_sec * kSecond * kNanosPerMicro + time.tv_nsec;
}

// Brackets the time of day between two monotonic readings, and keeps the tightest bracket.
template <typename Query>
int64_t RealtimeOffset(Query query) {
  int64_t offset = 0;
  int64_t tightest = std::numeric_limits<int64_t>::max();
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const int64_t before = Nanos(clock_gettime, CLOCK_MONOTONIC);
    const int64_t real = Nanos(query, CLOCK_REALTIME);
    const int64_t width = Nanos(clock_gettime, CLOCK_MONOTONIC) - before;
    if (width >= tightest) continue;
    tightest = width;
    offset = real - before - width / 2;
  }
  return offset;
}

void KernelTime(clockid_t clock, timespec* time) { syscall(SYS_clock_gettime, clock, time); }

}  // namespace

Micros MonotonicNow() { return Nanos(clock_gettime, CLOCK_MONOTONIC) / kNanosPerMicro; }

ClockReading ReadClocks() {
  return {.monotonic = MonotonicNow(),
          .wall_offset = RealtimeOffset(KernelTime) / kNanosPerMicro,
          .record_offset_ns = RealtimeOffset(clock_gettime),
          .record_resolution = std::max<Micros>(1, Nanos(clock_getres, CLOCK_REALTIME) / kNanosPerMicro)};
}

Micros KernelTick() { return Nanos(clock_getres, CLOCK_MONOTONIC_COARSE) / kNanosPerMicro; }

}  // namespace ripplemap

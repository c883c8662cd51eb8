// Arithmetic on counts of calls. Latencies are kept in buckets, four to each doubling, so a percentile is
// within a fifth of the truth, and mostly within a few percent.
#pragma once

#include <algorithm>
#include <bit>
#include <optional>

#include "plumbing/base/time.h"
#include "proto/health.pb.h"

namespace ripplemap {

inline constexpr uint32_t kBucketsPerDoubling = 4;
inline constexpr uint32_t kLatencyBuckets = 24 * kBucketsPerDoubling;  // from 1 µs to 17 s

// An agent calls this for each request, so it takes no logarithm.
constexpr uint32_t LatencyBucket(Micros latency) {
  constexpr Micros kLongest = (Micros{1} << kLatencyBuckets / kBucketsPerDoubling) - 1;
  const auto value = static_cast<uint32_t>(std::clamp<Micros>(latency, 1, kLongest));
  const int zeros = std::countl_zero(value);
  const uint32_t scaled = value << zeros;
  // These are 2 to the powers 31.25, 31.5 and 31.75.
  return (31 - zeros) * kBucketsPerDoubling + (scaled > 2'553'802'833U) + (scaled > 3'037'000'499U) +
         (scaled > 3'611'622'602U);
}
double BucketStartInSeconds(uint32_t bucket);

// Adds `scale` times `part` to `sum`. A scale of -1 takes back what was added with 1.
void AddCounts(const pb::CallCounts& part, pb::CallCounts& sum, double scale = 1);

uint64_t TimedRequests(const pb::CallCounts& counts);
double UntimedRequests(const pb::CallCounts& counts);
// Whether so little more may belong to a count that it can be given.
bool IsSure(uint64_t count, uint64_t unsure);
bool AreRefusalsKnown(const pb::CallCounts& counts);
// Whether the timed requests can stand for all, as in a mean. The others tend to be the slowest.
bool AreAllTimed(const pb::CallCounts& counts);
// The latency that this share of the requests stay under. There is none if it might be a fifth off, for
// the requests that were not timed, the width of the buckets and the size of a sample together.
std::optional<double> LatencyInSeconds(const pb::CallCounts& counts, double share);

}  // namespace ripplemap

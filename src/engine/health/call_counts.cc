#include "engine/health/call_counts.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace ripplemap {
namespace {

constexpr double kLeastTimedShare = 0.8;

// Makes room for the buckets from `first` up to `end`.
void Widen(uint32_t first, uint32_t end, pb::CallCounts& counts) {
  auto& buckets = *counts.mutable_buckets();
  if (buckets.empty()) counts.set_first_bucket(first);
  const uint32_t old_first = counts.first_bucket();
  first = std::min(first, old_first);
  buckets.Resize(static_cast<int>(std::max<uint32_t>(end, old_first + buckets.size()) - first), 0);
  std::rotate(buckets.begin(), buckets.end() - (old_first - first), buckets.end());
  counts.set_first_bucket(first);
}

}  // namespace

uint32_t LatencyBucket(Micros latency) {
  const float doublings = std::log2(static_cast<float>(std::max<Micros>(latency, 1)));
  return std::min(static_cast<uint32_t>(doublings * kBucketsPerDoubling), kLatencyBuckets - 1);
}

double BucketStartInSeconds(uint32_t bucket) {
  return std::exp2(static_cast<double>(bucket) / kBucketsPerDoubling) / kSecond;
}

void AddCounts(const pb::CallCounts& part, pb::CallCounts& sum, double scale) {
  const auto scaled = [scale](uint64_t count) {
    return static_cast<uint64_t>(std::llround(static_cast<double>(count) * scale));
  };
  sum.set_requests(sum.requests() + scaled(part.requests()));
  sum.set_refusals(sum.refusals() + scaled(part.refusals()));
  sum.set_latency_s(sum.latency_s() + part.latency_s() * scale);
  const uint64_t end = uint64_t{part.first_bucket()} + part.buckets_size();
  if (part.buckets().empty() || end > kLatencyBuckets) return;
  Widen(part.first_bucket(), end, sum);
  auto bucket = sum.mutable_buckets()->begin() + (part.first_bucket() - sum.first_bucket());
  // Rounding the running total keeps a thin tail from growing or shrinking as a whole.
  uint64_t before = 0;
  for (const uint64_t count : part.buckets()) {
    *bucket++ += scaled(before + count) - scaled(before);
    before += count;
  }
}

uint64_t TimedRequests(const pb::CallCounts& counts) {
  return std::accumulate(counts.buckets().begin(), counts.buckets().end(), uint64_t{0});
}

std::optional<double> LatencyInSeconds(const pb::CallCounts& counts, double share) {
  const auto timed = static_cast<double>(TimedRequests(counts));
  if (timed < kLeastTimedShare * static_cast<double>(counts.requests())) return std::nullopt;
  double left = share * timed;
  for (int i = 0; i < counts.buckets_size(); ++i) {
    const auto count = static_cast<double>(counts.buckets(i));
    if (count > 0 && left <= count)
      return BucketStartInSeconds(counts.first_bucket() + i) * std::exp2(left / count / kBucketsPerDoubling);
    left -= count;
  }
  return std::nullopt;
}

}  // namespace ripplemap

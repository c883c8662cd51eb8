#include "engine/health/call_counts.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace ripplemap {
namespace {

constexpr double kLeastTimedShare = 0.8;
constexpr uint64_t kSureForEachUnsure = 20;
constexpr uint64_t kTimedForEachUntimed = 100;
constexpr double kMostError = 1.2;  // as a factor

bool AreMostTimed(const pb::CallCounts& counts) {
  const auto timed = static_cast<double>(TimedRequests(counts));
  const double all =
      std::max(static_cast<double>(counts.requests()), timed + static_cast<double>(counts.untimed()));
  return timed > 0 && timed >= kLeastTimedShare * all;
}

// Among the timed requests.
double LatencyAt(const pb::CallCounts& counts, double rank) {
  if (rank < 0) return 0;
  for (int i = 0; i < counts.buckets_size(); ++i) {
    const auto count = static_cast<double>(counts.buckets(i));
    if (count > 0 && rank <= count)
      return BucketStartInSeconds(counts.first_bucket() + i) * std::exp2(rank / count / kBucketsPerDoubling);
    rank -= count;
  }
  return HUGE_VAL;
}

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
  sum.set_untimed(sum.untimed() + scaled(part.untimed()));
  sum.set_unsure_requests(sum.unsure_requests() + scaled(part.unsure_requests()));
  sum.set_unsure_refusals(sum.unsure_refusals() + scaled(part.unsure_refusals()));
  sum.set_blind_periods(sum.blind_periods() + scaled(part.blind_periods()));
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

bool IsSure(uint64_t count, uint64_t unsure) { return unsure <= count / kSureForEachUnsure; }

bool AreRefusalsKnown(const pb::CallCounts& counts) {
  return counts.blind_periods() == 0 && IsSure(counts.refusals(), counts.unsure_refusals());
}

bool AreAllTimed(const pb::CallCounts& counts) {
  return AreMostTimed(counts) && counts.untimed() <= TimedRequests(counts) / kTimedForEachUntimed;
}

std::optional<double> LatencyInSeconds(const pb::CallCounts& counts, double share) {
  if (!AreMostTimed(counts)) return std::nullopt;
  const auto timed = static_cast<double>(TimedRequests(counts));
  const auto untimed = static_cast<double>(counts.untimed());
  const double latency = LatencyAt(counts, share * timed);
  const double if_slowest = LatencyAt(counts, share * (timed + untimed));
  const double if_quickest = LatencyAt(counts, share * (timed + untimed) - untimed);
  if (if_slowest > kMostError * latency || latency > kMostError * if_quickest) return std::nullopt;
  return latency;
}

}  // namespace ripplemap

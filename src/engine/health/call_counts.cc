#include "engine/health/call_counts.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace ripplemap {
namespace {

constexpr double kLeastTimedShare = 0.8;
constexpr uint64_t kSureForEachUnsure = 20;
constexpr double kTimedForEachUntimed = 100;
constexpr double kMostError = 0.2;  // as a share of the true latency
constexpr double kStandardErrors = 2.5;

bool AreMostTimed(const pb::CallCounts& counts) {
  const auto timed = static_cast<double>(TimedRequests(counts));
  return timed > 0 && timed >= kLeastTimedShare * (timed + UntimedRequests(counts));
}

// Where a rank among the timed requests lies, in buckets. Its fraction is only a guess.
double PlaceOf(const pb::CallCounts& counts, double rank) {
  if (rank < 0) return -HUGE_VAL;
  for (int i = 0; i < counts.buckets_size(); ++i) {
    const auto count = static_cast<double>(counts.buckets(i));
    if (count > 0 && rank <= count) return counts.first_bucket() + i + std::clamp(rank / count, 0.01, 0.99);
    rank -= count;
  }
  return HUGE_VAL;
}

double SecondsAt(double place) { return std::exp2(place / kBucketsPerDoubling) / kSecond; }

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

double BucketStartInSeconds(uint32_t bucket) { return SecondsAt(bucket); }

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
  sum.set_doubtful_requests(sum.doubtful_requests() + scaled(part.doubtful_requests()));
  sum.set_other_messages(sum.other_messages() + scaled(part.other_messages()));
  const auto unscaled = [scale](uint64_t count) { return scale < 0 ? -count : count; };
  sum.set_samples(sum.samples() + unscaled(part.samples()));
  sum.set_thinned_samples(sum.thinned_samples() + unscaled(part.thinned_samples()));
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

double UntimedRequests(const pb::CallCounts& counts) {
  const uint64_t timed = TimedRequests(counts);
  return static_cast<double>(std::max(counts.untimed(), std::max(counts.requests(), timed) - timed));
}

bool IsSure(uint64_t count, uint64_t unsure) { return unsure <= count / kSureForEachUnsure; }

bool AreRefusalsKnown(const pb::CallCounts& counts) {
  return counts.blind_periods() == 0 && IsSure(counts.refusals(), counts.unsure_refusals());
}

bool AreAllTimed(const pb::CallCounts& counts) {
  return AreMostTimed(counts) &&
         UntimedRequests(counts) * kTimedForEachUntimed <= static_cast<double>(TimedRequests(counts));
}

std::optional<double> LatencyInSeconds(const pb::CallCounts& counts, double share) {
  if (!AreMostTimed(counts)) return std::nullopt;
  const auto timed = static_cast<double>(TimedRequests(counts));
  const double untimed = UntimedRequests(counts);
  const double all = timed + untimed;
  const double for_each_sample = counts.samples() > 0 ? timed / static_cast<double>(counts.samples()) : 0;
  const double by_chance = std::sqrt(static_cast<double>(counts.thinned_samples()) * share * (1 - share));
  const double slack = for_each_sample * (0.5 + kStandardErrors * by_chance);
  // The true latency lies between these, whatever the untimed requests took, and wherever in their buckets.
  const double least = SecondsAt(std::floor(PlaceOf(counts, std::max(share * all - slack, 0.0) - untimed)));
  const double most = SecondsAt(std::ceil(PlaceOf(counts, std::min(share * all + slack, all))));
  const double low = (1 - kMostError) * most;
  const double high = (1 + kMostError) * least;
  if (low > high) return std::nullopt;
  return std::clamp(SecondsAt(PlaceOf(counts, share * timed)), low, high);
}

}  // namespace ripplemap

#include "engine/health/exchanges.h"

#include <algorithm>
#include <numeric>

namespace ripplemap {
namespace {

using Buckets = google::protobuf::RepeatedField<float>;

void MixBuckets(const Buckets& part, float of_part, float of_sum, Buckets& sum) {
  for (float& count : sum) count *= of_sum;
  for (int i = std::min(part.size(), kWaitBuckets); i-- > 0;) AddToBucket(i, part[i] * of_part, sum);
}

}  // namespace

uint32_t HealthShardOf(ServiceId caller, ServiceId callee, uint32_t shards) {
  return (caller >= kOutsideClients ? callee : caller) % shards;
}

void AddToBucket(int bucket, float count, Buckets& buckets) {
  if (bucket >= buckets.size()) buckets.Resize(bucket + 1, 0);
  buckets[bucket] += count;
}

double SumFrom(int bucket, const Buckets& buckets) {
  return std::accumulate(buckets.begin() + std::clamp(bucket, 0, buckets.size()), buckets.end(), 0.0);
}

void MixExchanges(const pb::Exchanges& part, float of_part, float of_sum, pb::Exchanges& sum) {
  const auto mix = [&](float more, float so_far) { return more * of_part + so_far * of_sum; };
  sum.set_requests(mix(part.requests(), sum.requests()));
  sum.set_replies(mix(part.replies(), sum.replies()));
  sum.set_refusals(mix(part.refusals(), sum.refusals()));
  sum.set_openings(mix(part.openings(), sum.openings()));
  sum.set_waited_s(mix(part.waited_s(), sum.waited_s()));
  sum.set_unanswered(mix(part.unanswered(), sum.unanswered()));
  MixBuckets(part.answered(), of_part, of_sum, *sum.mutable_answered());
  MixBuckets(part.waiting(), of_part, of_sum, *sum.mutable_waiting());
  sum.set_oldest_s(std::max(part.oldest_s(), sum.oldest_s()));
  sum.set_unwatched(part.unwatched() || sum.unwatched());
}

double MeanWaitInSeconds(const pb::Exchanges& exchanges) {
  const double answers = Answers(exchanges);
  return answers > 0 ? exchanges.waited_s() / answers : 0;
}

}  // namespace ripplemap

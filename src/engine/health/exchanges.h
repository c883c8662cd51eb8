// Arithmetic on pb::Exchanges. Waits are kept in buckets that double: the first is under about a millisecond.
#pragma once

#include <bit>
#include <vector>

#include "engine/catalog/listed.h"
#include "plumbing/base/time.h"
#include "proto/health.pb.h"

namespace ripplemap {

// Hosts report their exchanges this often. All hosts' windows end together.
inline constexpr Micros kWindow = 2 * kSpanLength;
inline constexpr double kWindowSeconds = double{kWindow} / kSecond;

// As a caller: all clients that the catalog doesn't place. Their requests are counted at the server.
inline constexpr ServiceId kOutsideClients = kNoService - 1;

inline constexpr int kWaitBuckets = 22;
constexpr int WaitBucket(Micros wait) {
  return std::min(static_cast<int>(std::bit_width(static_cast<uint64_t>(wait) >> 10)), kWaitBuckets - 1);
}
// The bucket that begins at a second, which is the first of pb::Exchanges::waiting.
inline constexpr int kFirstWaiting = 11;

// As pb::EndedPorts, in rising order.
using EndedPorts = std::vector<uint16_t>;

// The shard that keeps an edge's health.
uint32_t HealthShardOf(ServiceId caller, ServiceId callee, uint32_t shards);

void AddToBucket(int bucket, float count, google::protobuf::RepeatedField<float>& buckets);
double SumFrom(int bucket, const google::protobuf::RepeatedField<float>& buckets);

// Makes `sum` this mix of itself and `part`. The oldest wait is that of either.
void MixExchanges(const pb::Exchanges& part, float of_part, float of_sum, pb::Exchanges& sum);

inline double Answers(const pb::Exchanges& exchanges) { return SumFrom(0, exchanges.answered()); }
inline double Waiting(const pb::Exchanges& exchanges) { return SumFrom(0, exchanges.waiting()); }
inline double Messages(const pb::Exchanges& exchanges) { return exchanges.requests() + exchanges.replies(); }
// It is 0 if there were no answers.
double MeanWaitInSeconds(const pb::Exchanges& exchanges);

}  // namespace ripplemap

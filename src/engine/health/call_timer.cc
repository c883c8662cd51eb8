#include "engine/health/call_timer.h"

#include <algorithm>
#include <array>

#include "engine/health/call_counts.h"

namespace ripplemap {

void CountRequests(const Channel& channel, pb::CallCounts& counts) {
  uint64_t requests = 0;
  Margins margins;
  for (const Channel::Peer& peer : channel.peers) {
    requests += peer.requests - peer.extra_turns;
    margins += peer.margins();
  }
  counts.set_requests(requests);
  counts.set_doubtful_requests(margins.doubtful);
  counts.set_other_messages(margins.others);
}

pb::CallCounts CallTimer::Count(const Channel& channel, SpanId span) {
  std::array<uint64_t, kLatencyBuckets> buckets{};
  uint32_t first = kLatencyBuckets;
  uint32_t last = 0;
  pb::CallCounts sample;
  for (const Paired& reply : pairing_.Add(channel, span)) {
    const double seconds = double{reply.latency} / kSecond;
    if (seconds == 0 || seconds >= BucketStartInSeconds(kLatencyBuckets)) continue;
    const uint32_t bucket = LatencyBucket(static_cast<Micros>(reply.latency));
    ++buckets[bucket];
    first = std::min(first, bucket);
    last = std::max(last, bucket);
    sample.set_latency_s(sample.latency_s() + seconds);
    sample.set_samples(sample.samples() + 1);
  }
  if (first <= last) {
    sample.set_first_bucket(first);
    sample.mutable_buckets()->Assign(buckets.begin() + first, buckets.begin() + last + 1);
  }
  double turns = 0;
  for (const Channel::Peer& peer : channel.peers) turns += peer.requests;
  const double scale = channel.requests.empty() ? 1 : turns / static_cast<double>(channel.requests.size());
  if (scale > 1) sample.set_thinned_samples(sample.samples());
  pb::CallCounts counts;
  AddCounts(sample, counts, scale);
  CountRequests(channel, counts);
  return counts;
}

}  // namespace ripplemap

#include "engine/health/call_timer.h"

#include <algorithm>
#include <array>

#include "engine/health/call_counts.h"

namespace ripplemap {
namespace {

// How many of the channel's turns each listed one stands for.
double ScaleOf(const Channel& channel) {
  double turns = 0;
  for (const Channel::Peer& peer : channel.peers) turns += peer.requests;
  return channel.requests.empty() ? 1 : turns / static_cast<double>(channel.requests.size());
}

}  // namespace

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

pb::Exchanges CountMessages(const Channel& channel) {
  pb::CallCounts counts;
  CountRequests(channel, counts);
  pb::Exchanges exchanges;
  exchanges.set_requests(static_cast<float>(counts.requests()));
  // Too short a sample may have missed the replies.
  const bool tells = channel.recorded_until >= kSecond || !channel.replies.empty();
  exchanges.set_replies(
      tells ? static_cast<float>(static_cast<double>(channel.replies.size()) * ScaleOf(channel))
            : exchanges.requests());
  exchanges.set_unwatched(true);
  return exchanges;
}

void CallTimer::ReviewWaits(const EndedPorts* ended, pb::Exchanges& exchanges) {
  has_waits_ = false;
  if (ended == nullptr) {
    exchanges.set_unwatched(true);
    return;
  }
  pairing_.ReviewWaits([&](const OpenWait& wait) {
    const int bucket = WaitBucket(wait.age) - kFirstWaiting;
    // What follows a login or a handshake at once is a goodbye, unless its connection stays open.
    const float requests = wait.requests > 0        ? static_cast<float>(wait.requests)
                           : wait.age > kSpanLength ? 1
                                                    : 0;
    if (udp_ ? bucket >= 0 : std::ranges::binary_search(*ended, wait.port)) {
      exchanges.set_unanswered(exchanges.unanswered() + requests);
      return false;
    }
    if (bucket >= 0) {
      AddToBucket(bucket, std::max(requests, 1.F), *exchanges.mutable_waiting());
      exchanges.set_oldest_s(std::max(exchanges.oldest_s(), static_cast<float>(wait.age) / kSecond));
    }
    // A machine that dies ends no connection, and its client's last packets may never leave.
    has_waits_ |= wait.age < kHour;
    return wait.age < kHour;
  });
}

pb::Exchanges CallTimer::CountSilence(SpanId span, const EndedPorts* ended) {
  pb::Exchanges exchanges;
  if (!has_waits_) return exchanges;
  if (pairing_.AddSilence(span)) {
    ReviewWaits(ended, exchanges);
  } else {
    has_waits_ = false;
  }
  return exchanges;
}

pb::CallCounts CallTimer::Count(const Channel& channel, SpanId span, const EndedPorts* ended) {
  constexpr float kLongestLatency = 1 << (kLatencyBuckets / kBucketsPerDoubling);
  std::array<uint32_t, kWaitBuckets> answered{};
  double waited = 0;
  double latency = 0;
  uint64_t samples = 0;
  std::array<uint64_t, kLatencyBuckets> buckets{};
  pb::CallCounts sample;
  for (const Paired& reply : pairing_.Add(channel, span)) {
    if (reply.waited == 0) continue;
    ++answered[WaitBucket(static_cast<Micros>(reply.waited))];
    waited += reply.waited;
    if (reply.latency == 0 || reply.latency >= kLongestLatency) continue;
    ++buckets[LatencyBucket(static_cast<Micros>(reply.latency))];
    latency += reply.latency;
    ++samples;
  }
  sample.set_latency_s(latency / kSecond);
  sample.set_samples(samples);
  if (samples > 0) {
    const auto is_used = [](uint64_t count) { return count > 0; };
    auto* const first = std::ranges::find_if(buckets, is_used);
    sample.set_first_bucket(first - buckets.begin());
    sample.mutable_buckets()->Assign(first, std::find_if(buckets.rbegin(), buckets.rend(), is_used).base());
  }
  const double scale = ScaleOf(channel);
  if (scale > 1) sample.set_thinned_samples(sample.samples());
  pb::CallCounts counts;
  AddCounts(sample, counts, scale);
  CountRequests(channel, counts);

  pb::Exchanges& exchanges = *counts.mutable_exchanges() = CountMessages(channel);
  for (int bucket = kWaitBuckets; bucket-- > 0;) {
    if (answered[bucket] > 0)
      AddToBucket(bucket, static_cast<float>(answered[bucket] * scale), *exchanges.mutable_answered());
  }
  exchanges.set_waited_s(static_cast<float>(waited * scale / kSecond));
  udp_ = channel.udp;
  const auto is_opening = [](const Message& request) { return request.turn == TurnKind::kOpening; };
  const auto openings = udp_ ? 0 : std::ranges::count_if(channel.requests, is_opening);
  exchanges.set_openings(static_cast<float>(static_cast<double>(openings) * scale));
  exchanges.set_unwatched(channel.recorded_until < kWholeSpan);
  ReviewWaits(ended, exchanges);
  return counts;
}

}  // namespace ripplemap

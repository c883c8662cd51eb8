#include "engine/health/call_timer.h"

#include <algorithm>
#include <array>

#include "engine/health/call_counts.h"

namespace ripplemap {
namespace {

// A connection has no open request once it has been idle after a reply for this many times as long as it was
// busy.
constexpr int kDrainedAfter = 2;

// Without the `dropped` shortest.
pb::CallCounts Histogram(std::vector<Micros>& latencies, size_t dropped) {
  const auto kept = latencies.begin() + static_cast<ptrdiff_t>(dropped);
  if (dropped > 0) std::nth_element(latencies.begin(), kept, latencies.end());
  std::array<uint64_t, kLatencyBuckets> buckets{};
  uint32_t first = kLatencyBuckets;
  uint32_t last = 0;
  Micros sum = 0;
  for (const Micros latency : std::span(kept, latencies.end())) {
    const uint32_t bucket = LatencyBucket(latency);
    ++buckets[bucket];
    first = std::min(first, bucket);
    last = std::max(last, bucket);
    sum += latency;
  }
  pb::CallCounts counts;
  if (first > last) return counts;
  counts.set_latency_s(static_cast<double>(sum) / kSecond);
  counts.set_first_bucket(first);
  counts.mutable_buckets()->Assign(buckets.begin() + first, buckets.begin() + last + 1);
  return counts;
}

}  // namespace

pb::CallCounts CallTimer::Count(const Channel& channel, SpanId span) {
  const Micros start = SpanStart(span);
  if (span != goes_on_in_) open_.clear();
  const auto connection = [&](const Message& message) {
    return uint64_t{channel.peers[message.peer].host} << 16 | message.connection;
  };
  const auto begin = [&](const Message& request) {
    Open& open = open_[connection(request)];
    // One request in two messages would otherwise leave its connection untimed for ever.
    if (open.answered != 0 &&
        start + request.at - open.answered > kDrainedAfter * (open.answered - open.since))
      open = {};
    open.answered = 0;
    if (open.requests == 0) open.since = start + request.at;
    open.overlapped |= ++open.requests > 1;
  };
  std::vector<Micros> latencies;
  latencies.reserve(channel.replies.size());
  auto request = channel.requests.begin();
  for (const Message& reply : channel.replies) {
    for (; request != channel.requests.end() && request->at <= reply.at; ++request) begin(*request);
    const auto found = open_.find(connection(reply));
    if (found == open_.end()) continue;
    found->second.answered = start + reply.at;
    if (--found->second.requests > 0) continue;
    if (!found->second.overlapped) latencies.push_back(start + reply.at - found->second.since);
    open_.erase(found);
  }
  std::for_each(request, channel.requests.end(), begin);
  // By the time that an older one is answered, its port may be another connection's.
  absl::erase_if(open_, [&](const auto& entry) { return entry.second.since < start; });
  goes_on_in_ = channel.recorded_until < kWholeSpan ? -1 : span + 1;

  uint64_t turns = 0;
  uint64_t requests = 0;
  for (const Channel::Peer& peer : channel.peers) {
    turns += peer.requests;
    requests += peer.requests - peer.extra_turns;
  }
  const double scale = channel.requests.empty()
                           ? 1
                           : static_cast<double>(turns) / static_cast<double>(channel.requests.size());
  // A handshake's turns are counted, but not marked. They are taken to be the quickest exchanges.
  const size_t wanted =
      turns == requests ? latencies.size() : std::lround(static_cast<double>(requests) / scale);
  pb::CallCounts counts;
  AddCounts(Histogram(latencies, latencies.size() - std::min(wanted, latencies.size())), counts, scale);
  counts.set_requests(requests);
  return counts;
}

}  // namespace ripplemap

#include "engine/health/call_timer.h"

#include <algorithm>
#include <array>
#include <utility>

#include "engine/health/call_counts.h"

namespace ripplemap {
namespace {

// A connection has no open request once it has been idle after a reply for this many times as long as it was
// busy.
constexpr int kDrainedAfter = 2;
// A further message of the server's is part of its reply if it adds no more than this share, or this time.
constexpr int kLatencyForEachMore = 5;
constexpr Micros kSameReply = 5 * kMillisecond;
// A client that pauses for less than both of these may only acknowledge.
constexpr Micros kAtOnce = kMillisecond;
constexpr int kLatencyForEachPause = 4;
constexpr Micros kLongestLatency = 16 * kSecond;  // that the buckets hold
constexpr size_t kTimedForEachSlow = 100;

// Over TCP a name is a sequence number, which leaps when the port goes to a new connection.
bool IsOfNewConnection(const Channel& channel, const Message& message, uint32_t last_name) {
  constexpr uint32_t kLongestMessage = 4 << 20;
  return !channel.udp && last_name != 0 && message.name - last_name > kLongestMessage;
}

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

// An opening exchange in a place where none has ever been answered is taken for the client's goodbye.
void CallTimer::GiveUp(Connection& connection, Outcomes& outcomes) const {
  if (connection.open_requests == 0 || connection.answered != 0 || connection.overdue) return;
  connection.overdue =
      connection.place == 0 || !outcomes.has_extra_turns || answered_places_[connection.place];
  outcomes.unanswered += connection.overdue ? 1 : 0;
}

void CallTimer::Ask(Connection& connection, Micros now) {
  const Micros pause = now - connection.answered;
  const Micros busy = connection.answered - connection.asked;
  if (std::exchange(connection.answered, 0) != 0) {
    if (pause > kDrainedAfter * busy) connection.open_requests = 0;
    const bool at_once = pause < std::min(kAtOnce, busy / kLatencyForEachPause);
    connection.in_row = at_once ? std::min<uint8_t>(connection.in_row + 1, kLongestRow) : 0;
    connection.place = std::min<uint8_t>(connection.place + 1, kOpeningExchanges);
  }
  connection.latency = 0;
  connection.overlapped = ++connection.open_requests > 1;
  if (!connection.overlapped) connection.asked = now;
}

void CallTimer::Reply(Connection& connection, Micros now, Outcomes& outcomes) {
  const Micros latency = std::max<Micros>(now - connection.asked, 1);
  connection.answered = now;
  // TLS tickets come in the second exchange, however soon the true reply follows.
  const bool may_be_tickets = connection.place == 1 && outcomes.has_extra_turns;
  if (connection.open_requests == 0) {
    connection.had_tickets |= connection.place == 1;
    const Micros slack = std::max(connection.latency / kLatencyForEachMore, may_be_tickets ? 0 : kSameReply);
    if (connection.latency == 0 || latency <= connection.latency + slack) return;
    connection.latency = 0;
    ++outcomes.unpaired;
    if (may_be_tickets) outcomes.signs_of_tickets += 2;  // its first message was counted against
    return;
  }
  if (may_be_tickets) --outcomes.signs_of_tickets;
  outcomes.went_on_without_tickets |= connection.place == 2 && !connection.had_tickets;
  --connection.open_requests;
  answered_places_[connection.place] = true;
  outcomes.unanswered -= std::exchange(connection.overdue, false) ? 1 : 0;
  if (connection.overlapped || connection.in_row == kLongestRow || latency > kLongestLatency ||
      (may_be_tickets && signs_of_tickets_ == kSureOfTickets)) {
    ++outcomes.unpaired;
  } else {
    connection.latency = outcomes.latencies.emplace_back(latency);
  }
}

void CallTimer::Follow(const Channel& channel, Micros start, Outcomes& outcomes) {
  const auto key_of = [&](const Message& message) {
    return uint64_t{channel.peers[message.peer].host} << 16 | message.connection;
  };
  const auto ask = [&](const Message& request) {
    Connection& connection = connections_[key_of(request)];
    if (IsOfNewConnection(channel, request, connection.request_name)) {
      GiveUp(connection, outcomes);
      connection = {};
    }
    connection.request_name = request.name;
    Ask(connection, start + request.at);
  };
  auto request = channel.requests.begin();
  for (const Message& reply : channel.replies) {
    for (; request != channel.requests.end() && request->at <= reply.at; ++request) ask(*request);
    const auto found = connections_.find(key_of(reply));
    if (found == connections_.end()) continue;
    Connection& connection = found->second;
    if (connection.open_requests == 0 && IsOfNewConnection(channel, reply, connection.reply_name)) {
      connections_.erase(found);
      continue;
    }
    connection.reply_name = reply.name;
    Reply(connection, start + reply.at, outcomes);
  }
  std::for_each(request, channel.requests.end(), ask);
}

void CallTimer::EndSpan(const Channel& channel, Micros start, Outcomes& outcomes) {
  Micros overdue_before = start;
  if (std::vector<Micros>& timed = outcomes.latencies;
      channel.recorded_until < kWholeSpan && !timed.empty()) {
    // No more replies will be seen. That hides the slow ones, so those that are slow already must count.
    const auto slow = timed.end() - 1 - static_cast<ptrdiff_t>(timed.size() / kTimedForEachSlow);
    std::ranges::nth_element(timed, slow);
    overdue_before += channel.recorded_until - *slow;
  }
  for (auto& [key, connection] : connections_) {
    if (connection.asked < overdue_before) GiveUp(connection, outcomes);
  }
  if (signs_of_tickets_ < kSureOfTickets) {
    signs_of_tickets_ = std::clamp<int64_t>(signs_of_tickets_ + outcomes.signs_of_tickets, 0, kSureOfTickets);
  } else if (outcomes.went_on_without_tickets) {
    signs_of_tickets_ = 0;
  }
  absl::erase_if(connections_, [&](const auto& entry) {
    return std::max(entry.second.asked, entry.second.answered) < start + kSpanLength - kLongestLatency;
  });
}

pb::CallCounts CallTimer::Count(const Channel& channel, SpanId span) {
  uint64_t turns = 0;
  uint64_t requests = 0;
  for (const Channel::Peer& peer : channel.peers) {
    turns += peer.requests;
    requests += peer.requests - peer.extra_turns;
  }
  if (span != goes_on_in_) connections_.clear();
  goes_on_in_ = channel.recorded_until < kWholeSpan ? -1 : span + 1;
  Outcomes outcomes = {.has_extra_turns = turns != requests || turns == 0};
  std::vector<Micros>& latencies = outcomes.latencies;
  latencies.reserve(channel.replies.size());
  Follow(channel, SpanStart(span), outcomes);
  EndSpan(channel, SpanStart(span), outcomes);

  const double scale = channel.requests.empty()
                           ? 1
                           : static_cast<double>(turns) / static_cast<double>(channel.requests.size());
  // A handshake's turns are counted, but not marked. They are taken to be the quickest exchanges.
  const size_t wanted =
      turns == requests ? latencies.size() : std::lround(static_cast<double>(requests) / scale);
  pb::CallCounts sample = Histogram(latencies, latencies.size() - std::min(wanted, latencies.size()));
  sample.set_untimed(outcomes.unpaired + std::max<int64_t>(outcomes.unanswered, 0));
  pb::CallCounts counts;
  AddCounts(sample, counts, scale);
  counts.set_requests(requests);
  return counts;
}

}  // namespace ripplemap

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
constexpr int kSureOfBeat = 12;
// The rest of a TLS handshake, or its tickets, take at most this many times as long as its hello.
constexpr int kHellosInHandshake = 2;
constexpr uint32_t kShortestHello = 128;  // in bytes, like the next
constexpr std::array<uint32_t, 2> kEndsOfTls13 = {64, 80};
// A quicker message with an alert's length is a short reply, or answers the client's own alert.
constexpr Micros kShortestTimeout = 100 * kMillisecond;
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
  const bool waits = connection.unproved || (connection.open_requests > 0 && connection.answered == 0);
  if (!waits || connection.overdue) return;
  connection.overdue = connection.place == 0 || connection.unproved || !outcomes.has_extra_turns ||
                       answered_places_[connection.place];
  outcomes.unanswered += connection.overdue ? 1 : 0;
}

// A name less the one before it is the length of the client's last message.
void CallTimer::FollowHandshake(Connection& connection, const Message& request, Outcomes& outcomes) {
  const uint32_t last_bytes = request.name - connection.request_name;
  if (request.turn == TurnKind::kRequest) {
    connection.hello = 0;
    connection.in_handshake = false;
    if (std::exchange(connection.unproved, false) && !std::exchange(connection.overdue, false))
      ++outcomes.unpaired;
  } else if (connection.place == 0 && connection.answered != 0 && last_bytes >= kShortestHello) {
    connection.hello = std::max<Micros>(connection.answered - connection.asked, 1);
    connection.in_handshake = connection.unproved = true;
    if (connection.timed_as != 0) outcomes.latencies[connection.timed_as - 1] = 0;
  } else if (connection.answered != 0) {
    // Under TLS 1.3, a request may leave between two tickets.
    connection.in_handshake &= std::ranges::count(kEndsOfTls13, last_bytes) > 0;
  }
}

void CallTimer::Ask(Connection& connection, Micros now) {
  const Micros pause = now - connection.answered;
  const Micros busy = connection.answered - connection.asked;
  if (std::exchange(connection.answered, 0) != 0) {
    if (pause > kDrainedAfter * busy) connection.open_requests = 0;
    connection.pause = pause;
    const bool at_once = pause < std::min(kAtOnce, busy / kLatencyForEachPause);
    connection.in_row = at_once ? std::min<uint8_t>(connection.in_row + 1, kLongestRow) : 0;
    connection.place = std::min<uint8_t>(connection.place + 1, kOpeningExchanges);
  }
  connection.latency = 0;
  connection.doubtful = ++connection.open_requests > 1;
  if (!connection.doubtful) connection.asked = now;
}

// A reply comes later if its request does. A push doesn't.
bool CallTimer::KeepsOwnPace(Connection& connection, Micros latency) {
  const Micros cycle = connection.pause + latency;
  const Micros clients_change =
      std::abs(connection.pause - std::exchange(connection.last_pause, connection.pause));
  const Micros servers_change = std::abs(cycle - std::exchange(connection.last_cycle, cycle));
  connection.on_beat =
      std::clamp(connection.on_beat + (2 * servers_change < clients_change ? 1 : -1), 0, 2 * kSureOfBeat);
  return connection.on_beat >= kSureOfBeat;
}

void CallTimer::Reply(Connection& connection, Micros now, Outcomes& outcomes) {
  const Micros latency = std::max<Micros>(now - connection.asked, 1);
  connection.answered = now;
  if (connection.open_requests == 0) {
    // Late tickets are no reply either, however soon the true one follows.
    const Micros slack =
        std::max(connection.latency / kLatencyForEachMore, connection.in_handshake ? 0 : kSameReply);
    if (connection.latency == 0 || latency <= connection.latency + slack) return;
    connection.latency = 0;
    ++outcomes.unpaired;
    return;
  }
  --connection.open_requests;
  answered_places_[connection.place] = true;
  outcomes.unanswered -= std::exchange(connection.overdue, false) ? 1 : 0;
  connection.unproved =
      connection.in_handshake && latency <= kHellosInHandshake * connection.hello + kSameReply;
  if (connection.unproved) return;
  // What passed for a hello, and took much longer than this, may have been the request.
  const bool outlasted = connection.hello > latency + std::max(latency / kLatencyForEachMore, kSameReply);
  if (KeepsOwnPace(connection, latency) || outlasted || connection.doubtful ||
      connection.in_row == kLongestRow || latency > kLongestLatency) {
    ++outcomes.unpaired;
  } else {
    connection.latency = outcomes.latencies.emplace_back(latency);
    connection.timed_as = outcomes.latencies.size();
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
    if (request.turn == TurnKind::kGoodbye && connection.hello != 0) {
      GiveUp(connection, outcomes);
      connections_.erase(key_of(request));
      return;
    }
    FollowHandshake(connection, request, outcomes);
    connection.request_name = request.name;
    connection.leaving = request.turn == TurnKind::kGoodbye;
    Ask(connection, start + request.at + request.handshake_us);
  };
  auto request = channel.requests.begin();
  for (const Message& reply : channel.replies) {
    for (; request != channel.requests.end() && request->at <= reply.at; ++request) ask(*request);
    const auto found = connections_.find(key_of(reply));
    if (found == connections_.end()) continue;
    Connection& connection = found->second;
    if (reply.name == kNameOfGoodbye) {
      connection.doubtful |= !connection.leaving && start + reply.at - connection.asked >= kShortestTimeout;
    } else if (connection.open_requests == 0 && IsOfNewConnection(channel, reply, connection.reply_name)) {
      connections_.erase(found);
      continue;
    } else {
      connection.reply_name = reply.name;
    }
    Reply(connection, start + reply.at, outcomes);
  }
  std::for_each(request, channel.requests.end(), ask);
  std::erase(outcomes.latencies, 0);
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
    connection.timed_as = 0;
    if (connection.asked < overdue_before) GiveUp(connection, outcomes);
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

#include "engine/pairing/pairing.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

// A client's message that comes this soon after the server's may only acknowledge it.
constexpr Micros kAtOnce = kMillisecond;
// A server's message that comes this soon after its last is a part of that, and no push.
constexpr float kSameBurstUs = 5000;
// A connection whose last exchange was this many times shorter than its silence since may have been closed.
constexpr float kFarLonger = 4;
constexpr Micros kShortestSilence = kSecond;
constexpr Micros kLongestSilence = 10 * kMinute;
constexpr size_t kMostConnections = 8192;

// A server that ignores its client speaks in a long pause at least half the time.
constexpr float kNatsOfSilentPause = 0.64;
constexpr float kNatsOfPush = -2.3;
// A stall of both ends looks like a silent pause too, so rare ones must not add up.
constexpr float kNatsOfExchange = -0.01;
constexpr float kShownByPauses = 3;
constexpr uint8_t kMostBetweenPauses = 32;  // exchanges
constexpr float kMostNats = 10;
constexpr uint32_t kUnknownCount = 1 << 30;

constexpr uint8_t kLongestRow = 4;
constexpr uint8_t kShortLived = 16;  // exchanges, whose latencies are not worth the memory
constexpr uint16_t kMostBorrowed = 100;
// A lone busy connection earns about one hold a minute, and servers often close one after this many requests.
constexpr uint16_t kMostBorrowedIfNeverUnasked = 1000;
constexpr float kQuickest = 6;  // kind of latency, as a log. All that are shorter than a hold are alike
constexpr float kMemoryOfUsual = 0.9;

}  // namespace

std::vector<Standing> Pairing::Add(const Channel& channel, SpanId span) {
  stretch_ += span == goes_on_in_ ? 0 : 1;
  goes_on_in_ = channel.recorded_until < kWholeSpan ? -1 : span + 1;
  untried_ = 0;
  const Holds holds = HoldsOn(channel);
  const auto ask = [&](const Message& request) {
    const auto hold = holds.find({request.at, request.name});
    Ask(Find(channel, request, true), clock_ + request.at, hold == holds.end() ? 0 : hold->second);
  };
  standings_.reserve(channel.replies.size());
  auto request = channel.requests.begin();
  for (const Message& reply : channel.replies) {
    for (; request != channel.requests.end() && request->at <= reply.at; ++request) ask(*request);
    standings_.push_back(Reply(Find(channel, reply, false), clock_ + reply.at));
  }
  std::for_each(request, channel.requests.end(), ask);
  clock_ += channel.recorded_until;
  ForgetOld();
  for (auto& [key, connection] : connections_) connection.pending.clear();
  return std::exchange(standings_, {});
}

Pairing::Connection& Pairing::Find(const Channel& channel, const Message& message, bool is_request) {
  const auto [entry, added] =
      connections_.try_emplace(uint64_t{channel.peers[message.peer].host} << 16 | message.connection);
  Connection& connection = entry->second;
  if (added || IsOver(connection, clock_ + message.at)) {
    connection.opening = is_request;
  } else if (connection.stretch != stretch_) {
    connection.timed = false;
    connection.unanswered = kUnknownCount;
  }
  connection.stretch = stretch_;
  return connection;
}

// The records don't tell when a connection closes. One that gives any cause for doubt is taken to go on.
bool Pairing::IsOver(const Connection& connection, Micros now) {
  return !connection.open && connection.by_pauses >= 0 && now - connection.replied > kShortestSilence &&
         kFarLonger * connection.latency < kShortestSilence;
}

void Pairing::Ask(Connection& connection, Micros now, uint16_t held_us) {
  if (!std::exchange(connection.open, true)) {
    const Micros pause = now - connection.replied;
    if (connection.cycle > 0 && static_cast<float>(pause) > std::max(connection.cycle, kSameBurstUs) &&
        std::exchange(connection.unanswered, 0) == 0) {
      connection.by_pauses = std::min(connection.by_pauses + kNatsOfSilentPause, kMostNats);
      connection.since_pause = 0;
      for (const uint32_t reply : connection.pending) standings_[reply] = Standing::kAnswer;
      connection.pending.clear();
    }
    connection.in_row =
        pause < kAtOnce && !connection.opening ? std::min<uint8_t>(connection.in_row + 1, kLongestRow) : 0;
    connection.asked = now;
    connection.held_us = held_us;
    connection.timed = true;
  }
  ++connection.unanswered;
}

Standing Pairing::Reply(Connection& connection, Micros now) {
  const bool is_first = connection.replied == 0;
  const auto cycle = static_cast<float>(now - std::exchange(connection.replied, now));
  if (connection.unanswered > 0) {
    --connection.unanswered;
  } else if (cycle > kSameBurstUs) {
    connection.by_pauses = std::clamp(connection.by_pauses, -kMostNats, 0.F) + kNatsOfPush;
    connection.pending.clear();
  }
  if (!std::exchange(connection.open, false)) return Standing::kUnasked;
  const bool opening = std::exchange(connection.opening, false);
  if (!connection.timed) return Standing::kUnshown;
  connection.cycle = is_first ? 0 : cycle;
  connection.latency = static_cast<float>(now - connection.asked);
  // A message soon after the watch began may have followed others.
  const bool by_opening = opening && static_cast<float>(connection.asked) > kFarLonger * connection.latency;
  const bool by_pauses = !opening && connection.in_row == 0 && connection.by_pauses >= kShownByPauses;
  const bool shown = by_pauses ? connection.since_pause == 0 || connection.by_holds >= HeldRequests::kShownAt
                               : by_opening || IsShownByHolds(connection, now);
  if (by_pauses && !shown) connection.pending.push_back(static_cast<uint32_t>(standings_.size()));
  connection.seen_opening |= opening && connection.asked > kShortestSilence;
  if (connection.held_us == 0) connection.unheld_latency = connection.latency;
  connection.usual =
      std::lerp(std::log1p(connection.latency), connection.usual, is_first ? 0 : kMemoryOfUsual);
  AgePauses(connection);
  return shown ? Standing::kAnswer : Standing::kUnshown;
}

// Pauses tell only of the exchanges among them. Once they stop, the client may have subscribed.
void Pairing::AgePauses(Connection& connection) {
  if (connection.by_pauses <= 0) return;
  connection.by_pauses = std::max(connection.by_pauses + kNatsOfExchange, 0.F);
  if (++connection.since_pause <= kMostBetweenPauses) return;
  connection.by_pauses = 0;
  connection.pending.clear();
}

// Few holds fall on one connection, so at first it may rest on those of others that behave like it. Their
// bets show only that some of them wait, so that ends once some are seen not to.
bool Pairing::IsShownByHolds(Connection& connection, Micros now) {
  const int slowness = static_cast<int>(std::max(connection.usual, kQuickest) / 2);
  Kind& kind = kinds_[{connection.in_row, slowness}];
  // Long rows are what subscribers make, and each begins as a short one.
  const auto rows = kinds_.find({kLongestRow, slowness});
  const bool may_borrow = connection.in_row == 0 || rows == kinds_.end() ||
                          (rows->second.by_latency.AreRuledOut() && rows->second.by_change.AreRuledOut());
  bool shown = connection.by_holds >= HeldRequests::kShownAt;
  if (!shown && kind.bets.MoveAnswers() && !kind.by_latency.found() && !kind.by_change.found() &&
      connection.by_holds >= 0) {
    const uint16_t most =
        connection.seen_opening && connection.by_pauses >= 0 ? kMostBorrowedIfNeverUnasked : kMostBorrowed;
    shown = connection.by_holds > 0 || (may_borrow && connection.borrowed < most);
    connection.borrowed += may_borrow && connection.borrowed < most ? 1 : 0;
  }
  untried_ += shown || (kind.bets.MoveAnswers() && may_borrow) ? 0 : 1;
  kind.by_latency.Add(connection.latency, connection.held_us);
  if (connection.unheld_latency > 0)
    kind.by_change.Add(connection.latency - connection.unheld_latency, connection.held_us);
  BetOnOwnLatencies(connection, now, kind.bets.Add(connection.asked, now, connection.held_us));
  return shown;
}

// A connection that is slower than others of its kind wins the kind's bets, held or not. So until it has
// latencies of its own to bet against, those can count against it, but never for it.
void Pairing::BetOnOwnLatencies(Connection& connection, Micros now, float won_by_kind) {
  float won = std::min(won_by_kind, std::max(-connection.by_holds, 0.F));
  if (connection.age < kShortLived) {
    ++connection.age;
  } else {
    HeldRequests& own = connection.own_bets[connection.in_row];
    const float won_by_own = own.Add(connection.asked, now, connection.held_us);
    if (own.CanBet()) won = won_by_own;
  }
  connection.by_holds = std::clamp(connection.by_holds + won, -kMostNats, kMostNats);
}

void Pairing::ForgetOld() {
  const auto last_of = [](const Connection& one) { return std::max(one.asked, one.replied); };
  std::vector<Micros> lasts;
  for (const auto& [key, connection] : connections_) {
    if (!IsOver(connection, clock_)) lasts.push_back(last_of(connection));
  }
  Micros oldest = clock_ - kLongestSilence;
  if (lasts.size() > kMostConnections) {
    std::ranges::nth_element(lasts, lasts.end() - kMostConnections);
    oldest = lasts.end()[-static_cast<ptrdiff_t>(kMostConnections)];
  }
  absl::erase_if(connections_, [&](const auto& entry) {
    return last_of(entry.second) < oldest || (IsOver(entry.second, clock_) && entry.second.by_pauses == 0);
  });
}

}  // namespace ripplemap

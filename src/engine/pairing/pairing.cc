#include "engine/pairing/pairing.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

// A server that ignores its client speaks in a long pause at least half the time.
constexpr float kNatsOfSilentPause = 0.64;
constexpr float kNatsOfPush = -2.3;
constexpr float kShownByPauses = 3;
constexpr float kMostNats = 10;

// The rest are fitted, to the scenes of pairing_test.cc and to captures of nginx, Redis and gRPC.
// A stall of both ends looks like a silent pause too, so rare ones must not add up.
constexpr float kNatsOfExchange = -0.01;
// A client's message that comes this soon after the server's may only acknowledge it.
constexpr float kAtOnceUs = 1000;
// A server's message that comes this soon after its last is a part of that, and no push.
constexpr float kSameBurstUs = 5000;
// A later one still leaves the exchange's latency as it is, if it adds no more than this share.
constexpr float kSameLatency = 0.2;
// Few subscribers put off each acknowledgement until just before the next push.
constexpr float kPausesOfPacedClient = 10;  // as a multiple of the latency
constexpr float kMemoryOfSlowest = 0.98;
constexpr Micros kShortestSilence = kSecond;
constexpr Micros kLongestSilence = 10 * kMinute;
constexpr size_t kMostConnections = 8192;

constexpr uint32_t kUnknownCount = 1 << 30;

}  // namespace

std::vector<Paired> Pairing::Add(const Channel& channel, SpanId span) {
  stretch_ += span == goes_on_in_ ? 0 : 1;
  goes_on_in_ = channel.recorded_until < kWholeSpan ? -1 : span + 1;
  const auto ask = [&](const Message& request) { Ask(Find(channel, request), request); };
  paired_.reserve(channel.replies.size());
  auto request = channel.requests.begin();
  for (const Message& reply : channel.replies) {
    for (; request != channel.requests.end() && request->at <= reply.at; ++request) ask(*request);
    paired_.push_back(Reply(Find(channel, reply), reply));
  }
  std::for_each(request, channel.requests.end(), ask);
  clock_ += channel.recorded_until;
  ForgetOld();
  for (auto& [key, connection] : connections_) connection.place = kNoPlace;
  return std::exchange(paired_, {});
}

bool Pairing::AddSilence(SpanId span) {
  if (span != goes_on_in_) return false;
  ++goes_on_in_;
  clock_ += kWholeSpan;
  return true;
}

void Pairing::ReviewWaits(absl::FunctionRef<bool(const OpenWait&)> goes_on) {
  if (goes_on_in_ < 0) return;
  for (auto& [key, one] : connections_) {
    if (one.open && one.timed && one.stretch == stretch_ && !one.reviewed_out)
      one.reviewed_out = !goes_on({static_cast<uint16_t>(key), one.requests, clock_ - one.asked});
  }
}

Pairing::Connection& Pairing::Find(const Channel& channel, const Message& message) {
  const auto [entry, added] =
      connections_.try_emplace(uint64_t{channel.peers[message.peer].host} << 16 | message.connection);
  Connection& connection = entry->second;
  if (message.turn == TurnKind::kOpening) {
    // Its port may have been another's. A server that has greeted it could speak unasked.
    const bool greeted =
        !added && (connection.asked == 0 || clock_ + message.at - connection.replied < kShortestSilence);
    connection = {.replied = greeted ? connection.replied : 0, .opening = !greeted, .seen_opening = true};
  } else if (!added && connection.stretch != stretch_) {
    connection.timed = false;
    connection.unanswered = kUnknownCount;
  }
  connection.stretch = stretch_;
  return connection;
}

// The records don't tell when a connection closes, so this only decides which to forget. One that comes back
// after that is kept.
bool Pairing::IsOver(const Connection& connection, Micros now) {
  return connection.seen_opening && !connection.open && connection.by_pauses == 0 &&
         now - connection.replied > kShortestSilence;
}

void Pairing::Ask(Connection& connection, const Message& request) {
  // The exchange before such a turn was a handshake, or else this one is a part of it.
  if (request.turn == TurnKind::kExtra && !connection.open && connection.place != kNoPlace)
    paired_[connection.place].latency = 0;
  if (!std::exchange(connection.open, true)) {
    connection.asked = clock_ + request.at + request.handshake_us;
    connection.pause = static_cast<float>(connection.asked - connection.replied);
    connection.after_silence = connection.cycle > 0 &&
                               connection.pause > std::max(connection.cycle, kSameBurstUs) &&
                               std::exchange(connection.unanswered, 0) == 0;
    if (connection.after_silence)
      connection.by_pauses = std::min(connection.by_pauses + kNatsOfSilentPause, kMostNats);
    connection.timed = request.turn != TurnKind::kGoodbye;
    connection.requests = 0;
  }
  if (std::exchange(connection.reviewed_out, false)) connection.requests = 0;
  if (request.turn == TurnKind::kRequest || request.turn == TurnKind::kOpening)
    connection.requests += connection.requests < UINT16_MAX ? 1 : 0;
  ++connection.unanswered;
}

Paired Pairing::Reply(Connection& connection, const Message& reply) {
  const Micros now = clock_ + reply.at;
  const bool is_first = connection.replied == 0;
  const auto cycle = static_cast<float>(now - std::exchange(connection.replied, now));
  const auto latency = static_cast<float>(std::max<Micros>(now - connection.asked, 1));
  const bool alone = connection.unanswered == 1;
  if (connection.unanswered > 0) {
    --connection.unanswered;
  } else if (cycle > kSameBurstUs) {
    connection.by_pauses = std::clamp(connection.by_pauses, -kMostNats, 0.F) + kNatsOfPush;
  }
  if (!std::exchange(connection.open, false)) {
    const float slack = std::max(kSameLatency * connection.latency, kSameBurstUs);
    if (connection.place != kNoPlace && reply.name != kNameOfGoodbye && latency > connection.latency + slack)
      paired_[connection.place].latency = 0;
    return {};
  }
  const bool opening = std::exchange(connection.opening, false);
  connection.place = kNoPlace;
  if (!connection.timed || reply.name == kNameOfGoodbye) return {};
  connection.place = static_cast<uint32_t>(paired_.size());
  connection.cycle = is_first ? 0 : cycle;
  const float last_latency = std::exchange(connection.latency, latency);
  const bool waits = connection.by_pauses >= kShownByPauses;
  const bool shown = opening || (waits && connection.after_silence);
  // One slow exchange doesn't end a pace.
  const float usual = last_latency > 0 ? std::min(last_latency, latency) : latency;
  const bool paced = !is_first && connection.by_pauses >= 0 &&
                     connection.pause > std::max(kPausesOfPacedClient * usual, kAtOnceUs);
  if (shown || paced) connection.slowest = std::max(connection.slowest * kMemoryOfSlowest, latency);
  if (connection.by_pauses > 0) connection.by_pauses = std::max(connection.by_pauses + kNatsOfExchange, 0.F);
  Paired paired{.answer = shown, .waited = latency};
  // A push among answers can pass for one of them only if it takes about as long.
  if (alone && (shown || paced || (waits && latency <= 2 * connection.slowest))) paired.latency = latency;
  return paired;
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
    return last_of(entry.second) < oldest || IsOver(entry.second, clock_);
  });
}

}  // namespace ripplemap

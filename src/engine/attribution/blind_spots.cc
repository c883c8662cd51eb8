#include "engine/attribution/blind_spots.h"

#include <algorithm>

#include "engine/attribution/passages.h"
#include "engine/core/split_work.h"

namespace ripplemap {
namespace {

// Only overlapping messages can hide each other. So few are left to the race's own margin for missing doors.
constexpr double kMostOverlapping = 1.0 / 512;
constexpr double kKeptEachSpan = 1 - static_cast<double>(kSpanLength) / kHour;
// Servers keep an idle connection for at least this long. One that ends sooner is taken to have one
// answer, at its end, though Doors allows for more requests on it.
constexpr Offset kShortestKeepAlive = kSecond;

bool SameConnection(const Message& a, const Message& b) {
  return a.connection == b.connection && a.peer == b.peer;
}

// How often two of `messages` follow each other on one connection, with none of `others` in between.
size_t CountOverlaps(const std::vector<Message>& messages, const std::vector<Message>& others) {
  size_t count = 0;
  for (size_t i = 1; i < messages.size(); ++i) {
    const auto same = [&](const Message& other) { return SameConnection(messages[i], other); };
    count += same(messages[i - 1]) &&
             std::none_of(std::ranges::lower_bound(others, messages[i - 1].at, {}, &Message::at),
                          std::ranges::upper_bound(others, messages[i].at, {}, &Message::at), same);
  }
  return count;
}

// For each connection, the last time at which it may have carried a request.
std::vector<Offset> LastRequests(const Channel& channel) {
  std::vector<Offset> times = ConnectionEnds(channel);
  for (size_t i = 0; i < times.size(); ++i) {
    if (times[i] - channel.requests[i].at < kShortestKeepAlive) times[i] = channel.requests[i].at;
  }
  return times;
}

}  // namespace

std::vector<Offset> ConnectionEnds(const Channel& channel) {
  absl::flat_hash_map<uint32_t, Offset> next_end;
  std::vector<Offset> ends(channel.requests.size());
  auto reply = channel.replies.rbegin();
  for (size_t i = ends.size(); i-- > 0;) {
    const Message& start = channel.requests[i];
    for (; reply != channel.replies.rend() && reply->at >= start.at; ++reply)
      next_end[uint32_t{reply->peer} << 16 | reply->connection] = reply->at;
    const auto end = next_end.find(uint32_t{start.peer} << 16 | start.connection);
    ends[i] = end == next_end.end() ? kNever : end->second;
  }
  return ends;
}

void BlindSpots::Add(const HostSpan& span) {
  known_ = span.sensor != Sensor::kConnections || (span.sensor == sensor_ && span.span == span_ + 1);
  sensor_ = span.sensor;
  span_ = span.span;
  older_ = std::exchange(left_open_, {});
  older_ends_ = std::exchange(ends_left_, {});
  if (sensor_ != Sensor::kConnections) {
    older_.clear();
    older_ends_.clear();
    for (const Channel& channel : span.channels) {
      Overlaps& overlaps = overlaps_[KeyOf(channel.service, channel.inbound)];
      const size_t count =
          CountOverlaps(channel.requests, channel.replies) + CountOverlaps(channel.replies, channel.requests);
      overlaps.count = overlaps.count * kKeptEachSpan + static_cast<double>(count);
      overlaps.messages = overlaps.messages * kKeptEachSpan + static_cast<double>(MessagesIn(channel));
    }
    return;
  }
  for (const OtherTraffic& other : span.other) {
    if (other.kind == OtherTraffic::Kind::kOutside || other.service == kNoService) continue;
    const ChannelKey key = KeyOf(other.service, other.inbound);
    older_[key] = left_open_[key] = kNever;
  }
  for (const Channel& channel : span.channels) {
    for (const Message& end : channel.replies) {
      if (end.at >= kWholeSpan)
        ends_left_.emplace_back(KeyOf(channel.service, channel.inbound), end.at - kWholeSpan);
    }
    for (const Offset end : LastRequests(channel)) {
      if (end < kWholeSpan) continue;
      Offset& until = left_open_[KeyOf(channel.service, channel.inbound)];
      until = std::max(until, end - kWholeSpan);
    }
  }
}

std::vector<Offset> BlindSpots::HiddenUntil(const Channel& channel, bool replies) const {
  if (sensor_ == Sensor::kConnections && !replies) return LastRequests(channel);
  const Overlaps overlaps =
      sensor_ == Sensor::kConnections ? Overlaps() : overlaps_.at(KeyOf(channel.service, channel.inbound));
  const Offset hidden = overlaps.count > kMostOverlapping * overlaps.messages ? kMessageSilence : 0;
  std::vector<Offset> times;
  for (const Message& message : replies ? channel.replies : channel.requests)
    times.push_back(message.at + hidden);
  return times;
}

}  // namespace ripplemap

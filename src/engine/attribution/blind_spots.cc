#include "engine/attribution/blind_spots.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "engine/attribution/passages.h"

namespace ripplemap {
namespace {

bool SameConnection(const Message& a, const Message& b) {
  return a.connection == b.connection && a.peer == b.peer;
}

// Whether two of `messages` follow each other on one connection, with none of `others` in between.
bool Overlap(const std::vector<Message>& messages, const std::vector<Message>& others) {
  const auto overlap = [&](const Message& first, const Message& second) {
    return SameConnection(first, second) &&
           std::none_of(std::ranges::lower_bound(others, first.at, {}, &Message::at),
                        std::ranges::upper_bound(others, second.at, {}, &Message::at),
                        [&](const Message& other) { return SameConnection(first, other); });
  };
  return std::ranges::adjacent_find(messages, overlap) != messages.end();
}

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

}  // namespace

void BlindSpots::Add(const HostSpan& span) {
  known_ = span.sensor != Sensor::kConnections || (span.sensor == sensor_ && span.span == span_ + 1);
  sensor_ = span.sensor;
  span_ = span.span;
  older_ = std::exchange(left_open_, {});
  if (sensor_ != Sensor::kConnections) {
    older_.clear();
    for (const Channel& channel : span.channels) {
      const ChannelKey key = KeyOf(channel.service, channel.inbound);
      if (multiplexed_.contains(key)) continue;
      if (Overlap(channel.requests, channel.replies) || Overlap(channel.replies, channel.requests))
        multiplexed_.insert(key);
    }
    return;
  }
  for (const OtherTraffic& other : span.other) {
    if (other.kind == OtherTraffic::Kind::kOutside || other.service == kNoService) continue;
    const ChannelKey key = KeyOf(other.service, other.inbound);
    older_[key] = left_open_[key] = kNever;
  }
  for (const Channel& channel : span.channels) {
    for (const Offset end : ConnectionEnds(channel)) {
      if (end < kWholeSpan) continue;
      Offset& until = left_open_[KeyOf(channel.service, channel.inbound)];
      until = std::max(until, end - kWholeSpan);
    }
  }
}

std::vector<Offset> BlindSpots::HiddenUntil(const Channel& channel, bool replies) const {
  if (sensor_ == Sensor::kConnections && !replies) return ConnectionEnds(channel);
  const Offset hidden = multiplexed_.contains(KeyOf(channel.service, channel.inbound)) ? kMessageSilence : 0;
  std::vector<Offset> times;
  for (const Message& message : replies ? channel.replies : channel.requests)
    times.push_back(message.at + hidden);
  return times;
}

}  // namespace ripplemap

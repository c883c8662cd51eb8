#include "engine/attribution/doors.h"

namespace ripplemap {
namespace {

// A client that has its answer may start its next call this long before its connection is seen to end.
constexpr Offset kClosingTime = kMillisecond;

// The same in both channels of a call within the host.
uint64_t ConnectionOf(const Channel& channel, const Message& message) {
  return uint64_t{channel.service} << 40 ^ uint64_t { channel.peers[message.peer].host } << 16 ^
         message.connection;
}

}  // namespace

Doors::Doors(const HostSpan& span, uint32_t owner, const BlindSpots& blind_spots, Offset tick, bool alone)
    : host_(span.host),
      sensor_(span.sensor),
      blur_(tick - 1),
      closing_(span.sensor == Sensor::kConnections ? kClosingTime : 0),
      alone_(alone) {
  const auto may_be_its = [owner](uint32_t other) {
    return owner == kUnknownOwner || other == kUnknownOwner || other == owner;
  };
  for (const Channel& channel : span.channels) {
    const bool served =
        channel.inbound && std::ranges::count(span.owners[owner].services, channel.service) > 0;
    if (served || may_be_its(channel.owner)) AddChannel(channel, blind_spots);
  }
  for (const auto& [key, until] : blind_spots.older_connections()) {
    if (IsInbound(key)) {
      servers_[ServiceOf(key)].requests.Add(-kNever, until, 0);
      servers_[ServiceOf(key)].answers.Add(-kNever, until, 0);
    } else {
      calls_.Add(-kNever, until, 0);
      replies_.Add(-kNever, until, 0);
    }
  }
  for (const auto& [key, end] : blind_spots.older_ends())
    (IsInbound(key) ? servers_[ServiceOf(key)].answers : replies_).Add(end, end + blur_, 0);
  for (const OtherTraffic& other : span.other) {
    if (other.service == kNoService && may_be_its(other.owner)) AddUntimed(other);
  }
  if (!blind_spots.known()) until_ = 0;
  calls_.Sort();
  replies_.Sort();
  for (auto& [service, server] : servers_) {
    server.requests.Sort();
    server.answers.Sort();
  }
}

void Doors::AddChannel(const Channel& channel, const BlindSpots& blind_spots) {
  until_ = std::min(until_, channel.recorded_until);
  Passages& back = channel.inbound ? servers_[channel.service].answers : replies_;
  const auto add = [&](bool replies, Passages& passages) {
    const std::vector<Message>& messages = replies ? channel.replies : channel.requests;
    const std::vector<Offset> last = blind_spots.HiddenUntil(channel, replies);
    for (size_t i = 0; i < messages.size() && messages[i].at < until_; ++i) {
      const uint64_t connection = ConnectionOf(channel, messages[i]);
      passages.Add(messages[i].at, last[i] + blur_, connection);
      const bool kept_open = sensor_ == Sensor::kConnections && last[i] > messages[i].at;
      if (!kept_open) continue;
      back.Add(messages[i].at, last[i] + blur_, connection);
      kept_open_.insert(connection);
    }
  };
  add(false, channel.inbound ? servers_[channel.service].requests : calls_);
  add(true, back);
}

// Traffic to servers outside the catalog is counted, but not timed.
void Doors::AddUntimed(const OtherTraffic& other) {
  const bool open = other.kind == OtherTraffic::Kind::kOpen;
  if (alone_ || (open && sensor_ != Sensor::kConnections)) return;
  if (!other.inbound) calls_.Add(-kNever, kNever, 0);
  // Nothing counts the messages on a pool, or those that are pushed with no request.
  const bool counted = !open && other.count > 0;
  untimed_inputs_ += counted ? other.count : std::numeric_limits<double>::infinity();
}

Offset Doors::FirstOfNeighbours(Passages Server::*list, ServiceId service, Offset from) const {
  Offset first = kNever;
  for (const auto& [id, server] : servers_) {
    if (id != service) first = std::min(first, (server.*list).FirstFrom(from));
  }
  return first;
}

Offset Doors::AfterRequest(const Channel& channel, const Message& request, Offset at, Offset horizon) const {
  const uint64_t connection = ConnectionOf(channel, request);
  const bool connections = sensor_ == Sensor::kConnections;
  Offset answered = kNever;
  for (auto reply = std::ranges::lower_bound(channel.replies, request.at - blur_, {}, &Message::at);
       reply != channel.replies.end() && reply->at <= horizon + blur_ + closing_ && answered == kNever;
       ++reply) {
    if (ConnectionOf(channel, *reply) == connection) answered = reply->at;
  }
  Offset answer_left = connections ? std::max(at, answered - closing_) : answered;
  if (kept_open_.contains(connection)) answer_left = at;
  const Offset out =
      std::min(calls_.FirstFrom(at, connections ? connection : Passages::kNoConnection), answer_left);
  // A connection's end comes some time after its answer, so there the caller may go on at once.
  Offset back = connections ? answered : replies_.FirstFrom(answered);
  back = std::min(back, FirstOfNeighbours(&Server::requests, channel.service, out));
  // Any reply may be a message that a broker pushes to a neighbour, or the end of its wait in a shared queue.
  back = std::min(back, replies_.FirstFrom(out));
  return std::min(back - blur_, horizon);
}

Offset Doors::AfterReply(const Channel& channel, const Message& reply, Offset at, ServiceId service) const {
  const Offset answered = std::max(at, FirstOfNeighbours(&Server::answers, service, at) - closing_);
  const Offset out = std::min(calls_.FirstFrom(at), answered);
  const Offset back = std::min(replies_.FirstFrom(out, ConnectionOf(channel, reply)),
                               servers_.at(service).requests.FirstFrom(out));
  return back - blur_;
}

}  // namespace ripplemap

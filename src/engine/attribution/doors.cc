#include "engine/attribution/doors.h"

#include <algorithm>

#include "engine/attribution/race_rules.h"

namespace ripplemap {
namespace {

// The same in both channels of a call within the host.
uint64_t ConnectionOf(const Channel& channel, const Message& message) {
  return uint64_t{channel.service} << 40 ^ uint64_t { channel.peers[message.peer].host } << 16 ^
         message.connection;
}

// Whether the next message on the request's connection is an answer. One that is far off is taken for none.
bool IsAnswered(const Channel& channel, const Message& request, Offset blur) {
  constexpr int kLongestSearch = 256;
  const auto next_of = [&](const std::vector<Message>& messages, Offset from) -> const Message* {
    auto next = std::ranges::lower_bound(messages, from, {}, &Message::at);
    for (int step = 0; next != messages.end() && step < kLongestSearch; ++next, ++step) {
      if (next->connection == request.connection && next->peer == request.peer) return &*next;
    }
    return nullptr;
  };
  const Message* answer = next_of(channel.replies, request.at - blur);
  if (answer == nullptr || answer->name == kNameOfGoodbye) return false;
  const Message* later = next_of(channel.requests, request.at + 1);
  return later == nullptr || later->at >= answer->at;
}

}  // namespace

Doors::Doors(const HostSpan& span, uint32_t owner, const BlindSpots& blind_spots, Offset tick,
             std::span<const ServiceId> here)
    : host_(span.host),
      sensor_(span.sensor),
      blur_(tick - 1),
      alone_(here.size() == 1),
      whole_host_(owner == kUnknownOwner) {
  const auto may_be_its = [owner](uint32_t other) {
    return owner == kUnknownOwner || other == kUnknownOwner || other == owner;
  };
  for (const Channel& channel : span.channels) {
    const bool served =
        channel.inbound && std::ranges::count(span.owners[owner].services, channel.service) > 0;
    if (!served && !may_be_its(channel.owner)) continue;
    AddChannel(channel, blind_spots);
    const std::span<const ServiceId> neighbours = owner == kUnknownOwner ? here : span.owners[owner].services;
    if (!channel.inbound && std::ranges::count(neighbours, channel.service) > 0) AddLocalCalls(channel);
  }
  const auto open_of = [&](ChannelKey key) -> Passages& {
    return IsInbound(key) ? servers_[ServiceOf(key)].open : open_calls_;
  };
  for (const auto& [key, until] : blind_spots.older_connections()) {
    (IsInbound(key) ? servers_[ServiceOf(key)].requests : calls_).Add(-kNever, until, 0);
    open_of(key).Add(-kNever, until, 0);
    if (IsInbound(key)) continue;
    replies_.Add(-kNever, until, 0);
    open_until_ = std::max(open_until_, until);
  }
  for (const auto& [key, end] : blind_spots.older_ends()) {
    if (!IsInbound(key)) replies_.Add(end, end + blur_, 0);
    open_of(key).Add(-kNever, end + blur_, 0);
  }
  for (const OtherTraffic& other : span.other) {
    if (other.service == kNoService && may_be_its(other.owner)) AddUntimed(other);
  }
  if (!blind_spots.known()) until_ = 0;
  calls_.Sort();
  replies_.Sort();
  open_calls_.Sort();
  for (auto& [service, server] : servers_) {
    server.requests.Sort();
    server.answers.Sort();
    server.open.Sort();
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
  if (sensor_ != Sensor::kConnections) return;
  const std::vector<Offset> ends = ConnectionEnds(channel);
  Passages& open = channel.inbound ? servers_[channel.service].open : open_calls_;
  for (size_t i = 0; i < ends.size(); ++i) {
    const Message& start = channel.requests[i];
    open.Add(start.at, ends[i] + blur_, ConnectionOf(channel, start));
  }
}

// A call to a neighbour is the mark's way out and its way back at once. Its record at the neighbour's end
// can't be relied on to come later: that may have an injector's stamp, from before a hold that an exporter
// saw the end of. And a call to a shared address may have no such record.
void Doors::AddLocalCalls(const Channel& channel) {
  for (const Message& call : channel.requests) {
    const HostId server = channel.peers[call.peer].host;
    if (server == host_ && !whole_host_) own_connections_.insert(ConnectionOf(channel, call));
    if (server == kNoHost || (server == host_ && sensor_ == Sensor::kConnections))
      servers_[channel.service].requests.Add(call.at, call.at + blur_, ConnectionOf(channel, call));
  }
}

// Traffic to servers outside the catalog is counted, but not timed.
void Doors::AddUntimed(const OtherTraffic& other) {
  const bool open = other.kind == OtherTraffic::Kind::kOpen || other.kind == OtherTraffic::Kind::kProbe;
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

bool Doors::MayBeOwnCall(const Channel& channel, const Message& request) const {
  return IsLocal(channel, request) &&
         (whole_host_ || own_connections_.contains(ConnectionOf(channel, request)));
}

size_t Doors::OtherInputs(ServiceId service, Offset first, Offset end) const {
  size_t count = replies_.Beginning(first, end);
  for (const auto& [id, server] : servers_)
    count += id == service ? 0 : server.requests.Beginning(first, end);
  return count;
}

// A worker that blocks on a message which gets no answer is freed with nothing in the records to show it.
// That matters if a neighbour's work may be waiting for the worker. A connection can tie a worker up, so
// there any recent request counts, with the jobs that it leaves. A datagram ties none up before it comes, so
// there only an unanswered request does.
bool Doors::MayBlockUnseen(const Channel& channel, const Message& request, Offset at) const {
  if (alone_ || sensor_ == Sensor::kConnections) return false;
  const auto may_wait = [&](const auto& entry) {
    const auto& [id, server] = entry;
    const Offset since =
        std::max<Offset>(at - kSecond, channel.udp ? server.answers.LastBefore(at) : -kNever);
    return id != channel.service && server.requests.FirstFrom(since) <= at;
  };
  return std::ranges::any_of(servers_, may_wait) && !IsAnswered(channel, request, blur_);
}

Doors::Trip Doors::AfterRequest(const Channel& channel, const Message& request, Offset at,
                                Offset horizon) const {
  const uint64_t connection = ConnectionOf(channel, request);
  const bool connections = sensor_ == Sensor::kConnections;
  const Offset closing = connections ? kClosingTime : 0;
  Offset answered = kNever;
  for (auto reply = std::ranges::lower_bound(channel.replies, request.at - blur_, {}, &Message::at);
       reply != channel.replies.end() && reply->at <= horizon + blur_ + closing && answered == kNever;
       ++reply) {
    if (ConnectionOf(channel, *reply) == connection) answered = reply->at;
  }
  if (MayBlockUnseen(channel, request, at)) answered = at;
  Offset answer_left = connections ? std::max(at, answered - closing) : answered;
  if (kept_open_.contains(connection)) answer_left = at;
  const Offset called = calls_.FirstFrom(at, connections ? connection : Passages::kNoConnection);
  const Offset out = std::min(called, answer_left);
  // The answer frees a worker, which may turn to a neighbour's work with no message. And a connection's end
  // comes some time after its answer, so there the caller may go on at once.
  Offset back = !alone_ || connections ? answered : replies_.FirstFrom(answered);
  back = std::min(back, FirstOfNeighbours(&Server::requests, channel.service, out));
  // Any reply may be a message that a broker pushes to a neighbour, or the end of its wait in a shared queue.
  back = std::min(back, replies_.FirstFrom(out));
  // However brief a connection is, it may carry messages either way for as long as it is open. But a call
  // brings nothing back in the tick in which it starts.
  // And the client may go on as soon as it has connected.
  const Offset reused = std::min(FirstOfNeighbours(&Server::open, channel.service, at) - blur_,
                                 open_calls_.FirstFrom(at, connection));
  return {.out = out, .back = std::min(back - blur_, horizon), .reused = reused};
}

Doors::Trip Doors::AfterReply(const Channel& channel, const Message& reply, Offset at, Offset horizon,
                              ServiceId service) const {
  // A neighbour's answer frees a worker, which may turn to a request that came long before.
  const Offset answered = FirstOfNeighbours(&Server::answers, service, at);
  const Offset out = std::min(calls_.FirstFrom(at), answered);
  const Offset back = std::min({answered, replies_.FirstFrom(out, ConnectionOf(channel, reply)),
                                servers_.at(service).requests.FirstFrom(out)});
  return {.out = out, .back = std::min(back - blur_, horizon)};
}

}  // namespace ripplemap

#include "engine/attribution/doors.h"

#include <absl/container/flat_hash_map.h>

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
      closing_(span.sensor == Sensor::kConnections ? kClosingTime : 0),
      alone_(here.size() == 1) {
  const auto may_be_its = [owner](uint32_t other) {
    return owner == kUnknownOwner || other == kUnknownOwner || other == owner;
  };
  for (const Channel& channel : span.channels) {
    const bool served =
        channel.inbound && std::ranges::count(span.owners[owner].services, channel.service) > 0;
    if (!served && !may_be_its(channel.owner)) continue;
    AddChannel(channel, blind_spots);
    if (!channel.inbound && alone_) AddUnpromptedReplies(channel);
    const std::span<const ServiceId> neighbours = owner == kUnknownOwner ? here : span.owners[owner].services;
    if (!channel.inbound && std::ranges::count(neighbours, channel.service) > 0) AddLocalCalls(channel);
  }
  for (const auto& [key, until] : blind_spots.older_connections()) {
    if (IsInbound(key)) {
      servers_[ServiceOf(key)].requests.Add(-kNever, until, 0);
      servers_[ServiceOf(key)].answers.Add(-kNever, until, 0);
    } else {
      calls_.Add(-kNever, until, 0);
      replies_.Add(-kNever, until, 0);
      open_until_ = std::max(open_until_, until);
    }
  }
  for (const auto& [key, end] : blind_spots.older_ends()) {
    (IsInbound(key) ? servers_[ServiceOf(key)].answers : replies_).Add(end, end + blur_, 0);
    (IsInbound(key) ? servers_[ServiceOf(key)].open : open_calls_).Add(-kNever, end + blur_, 0);
    if (IsInbound(key)) servers_[ServiceOf(key)].open_here.Add(-kNever, end + blur_, 0);  // it may be
  }
  for (const OtherTraffic& other : span.other) {
    if (other.service == kNoService && may_be_its(other.owner)) AddUntimed(other);
    const bool pool = sensor_ == Sensor::kConnections && other.kind == OtherTraffic::Kind::kOpen;
    // A client on this host can tell no more than its own inputs have told it.
    if (pool && other.inbound && other.service != kNoService && other.peer != host_)
      servers_[other.service].long_connections = std::numeric_limits<double>::infinity();
  }
  if (!blind_spots.known()) until_ = 0;
  calls_.Sort();
  replies_.Sort();
  open_calls_.Sort();
  for (auto& [service, server] : servers_) {
    server.requests.Sort();
    server.answers.Sort();
    server.open.Sort();
    server.open_here.Sort();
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
    if (channel.inbound && HidesAnswer(channel, start))
      servers_[channel.service].open_here.Add(start.at, ends[i] + blur_, ConnectionOf(channel, start));
    if (channel.inbound && start.at < until_ && ends[i] > start.at + kCompanyReach)
      ++servers_[channel.service].long_connections;
  }
}

// A call to a neighbour is the mark's way out and its way back at once. Its record at the neighbour's end
// can't be relied on to come later: that may have an injector's stamp, from before a hold that an exporter
// saw the end of. And a call to a shared address may have no such record.
void Doors::AddLocalCalls(const Channel& channel) {
  for (const Message& call : channel.requests) {
    const HostId server = channel.peers[call.peer].host;
    if (server == kNoHost || (server == host_ && sensor_ == Sensor::kConnections))
      servers_[channel.service].requests.Add(call.at, call.at + blur_, ConnectionOf(channel, call));
  }
}

void Doors::AddUnpromptedReplies(const Channel& channel) {
  absl::flat_hash_map<uint64_t, Offset> called;  // a connection that is missing had its call before the span
  auto call = channel.requests.begin();
  for (const Message& reply : channel.replies) {
    if (reply.at >= until_) break;
    for (; call != channel.requests.end() && call->at <= reply.at; ++call)
      called[ConnectionOf(channel, *call)] = call->at;
    if (reply.at - called[ConnectionOf(channel, reply)] > kCompanyReach)
      unprompted_replies_.push_back(reply.at);
  }
}

// Traffic to servers outside the catalog is counted, but not timed.
void Doors::AddUntimed(const OtherTraffic& other) {
  const bool open = other.kind == OtherTraffic::Kind::kOpen || other.kind == OtherTraffic::Kind::kProbe;
  if (alone_ && other.inbound && !open) unlisted_requests_ += other.count;
  if (alone_ || (open && sensor_ != Sensor::kConnections)) return;
  if (!other.inbound) calls_.Add(-kNever, kNever, 0);
  // Nothing counts the messages on a pool, or those that are pushed with no request.
  const bool counted = !open && other.count > 0;
  untimed_inputs_ += counted ? other.count : std::numeric_limits<double>::infinity();
}

Offset Doors::FirstOfNeighbours(Passages Server::*list, ServiceId service, Offset from,
                                ServiceId callee) const {
  Offset first = kNever;
  for (const auto& [id, server] : servers_) {
    if (id != service && id != callee) first = std::min(first, (server.*list).FirstFrom(from));
  }
  return first;
}

double Doors::LocalShare(const Channel& channel) const {
  const auto local =
      std::ranges::count_if(channel.requests, [&](const Message& one) { return IsLocal(channel, one); });
  return static_cast<double>(local) / static_cast<double>(std::max<size_t>(channel.requests.size(), 1));
}

size_t Doors::OtherInputs(ServiceId service, Offset first, Offset end) const {
  size_t count = replies_.Beginning(first, end);
  for (const auto& [id, server] : servers_)
    count += id == service ? 0 : server.requests.Beginning(first, end);
  return count;
}

size_t Doors::OtherAnswers(ServiceId service, ServiceId callee, Offset first, Offset end) const {
  size_t count = 0;
  for (const auto& [id, server] : servers_)
    count += id == service || id == callee ? 0 : server.answers.Beginning(first, end);
  return count;
}

double Doors::News(ServiceId service) const {
  auto count =
      static_cast<double>(std::ranges::count_if(unprompted_replies_, [&](Offset at) { return at < until_; }));
  for (const auto& [id, server] : servers_) {
    if (id == service) continue;
    count += sensor_ == Sensor::kConnections ? server.long_connections
                                             : static_cast<double>(server.requests.Beginning(0, until_));
  }
  return count + (until_ > 0 ? (untimed_inputs_ + unlisted_requests_) * until_ / kWholeSpan : 0);
}

Doors::Trip Doors::TripOf(const Channel& channel, const Message& input, Offset at, Offset horizon,
                          ServiceId service) const {
  const Trip trip =
      channel.inbound ? AfterRequest(channel, input, at, horizon) : AfterReply(channel, input, at, service);
  return {.out = trip.out,
          .back = std::min(trip.back - blur_, horizon),
          .reused = trip.reused - blur_,
          .reused_if_cleared = trip.reused_if_cleared - blur_,
          .freed = trip.freed - blur_};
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
  Offset answered = kNever;
  for (auto reply = std::ranges::lower_bound(channel.replies, request.at - blur_, {}, &Message::at);
       reply != channel.replies.end() && reply->at <= horizon + blur_ + closing_ && answered == kNever;
       ++reply) {
    if (ConnectionOf(channel, *reply) == connection) answered = reply->at;
  }
  if (MayBlockUnseen(channel, request, at)) answered = at;
  Offset answer_left = connections ? std::max(at, answered - closing_) : answered;
  if (kept_open_.contains(connection)) answer_left = at;
  const Offset called = calls_.FirstFrom(at, connections ? connection : Passages::kNoConnection);
  const Offset out = std::min(called, answer_left);
  // The answer frees a worker, which may turn to a neighbour's work with no message. And a connection's end
  // comes some time after its answer, so there the caller may go on at once.
  Offset back = !alone_ || connections ? answered : replies_.FirstFrom(answered);
  back = std::min(back, FirstOfNeighbours(&Server::requests, channel.service, out));
  const auto reused_after = [&](Offset left) {
    return FirstOfNeighbours(&Server::open, channel.service,
                             std::min(left, open_calls_.FirstFrom(at, connection)));
  };
  const Offset reused = reused_after(out);
  const bool can_be_cleared = HidesAnswer(channel, request) && !kept_open_.contains(connection);
  // Any reply may be a message that a broker pushes to a neighbour, or the end of its wait in a shared queue.
  return {.out = out,
          .back = std::min(back, replies_.FirstFrom(out)),
          .reused = reused,
          .reused_if_cleared = can_be_cleared ? reused_after(called) : reused};
}

Doors::Trip Doors::AfterReply(const Channel& channel, const Message& reply, Offset at,
                              ServiceId service) const {
  const Offset answered = FirstOfNeighbours(&Server::answers, service, at);
  const Offset out = std::min(calls_.FirstFrom(at), std::max(at, answered - closing_));
  // A neighbour's answer frees a worker, which may turn to a request that came long before. With connections
  // alone that would end most races, so it is left to the caller, unless the answer may be one that is
  // hidden. The callee's own end is only this reply again.
  const bool connections = sensor_ == Sensor::kConnections;
  const Offset freed =
      connections ? FirstOfNeighbours(&Server::answers, service, at, channel.service) : answered;
  // A neighbour may answer a local client at any time while their connection is open, however brief that is.
  const Offset back = std::min({!connections || freed == at ? freed : kNever,
                                replies_.FirstFrom(out, ConnectionOf(channel, reply)),
                                FirstOfNeighbours(&Server::open_here, service, at, channel.service)});
  if (service != kNoService) {
    return {.out = out,
            .back = std::min(back, servers_.at(service).requests.FirstFrom(out)),
            .freed = freed - closing_};
  }
  return {.out = out,
          .back = std::min({back, answered, FirstOfNeighbours(&Server::requests, kNoService, out)})};
}

}  // namespace ripplemap

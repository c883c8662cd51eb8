#include "engine/chains/owner_span.h"

#include <algorithm>

namespace ripplemap {

bool Periods::Contain(Offset first, Offset last) const {
  const auto period = std::ranges::upper_bound(list_, last, {}, &Window::end);
  return period != list_.end() && period->start < first;
}

double Periods::Length(Offset until) const {
  double length = 0;
  for (const Window& period : list_) length += std::max(0, std::min(period.end, until) - period.start);
  return length;
}

std::vector<uint32_t> Periods::Select(std::span<const Message> messages, Offset until) const {
  std::vector<uint32_t> places;
  auto period = list_.begin();
  for (uint32_t i = 0; i < messages.size() && messages[i].at < until; ++i) {
    while (period != list_.end() && period->end <= messages[i].at) ++period;
    if (period == list_.end()) break;
    if (period->start < messages[i].at) places.push_back(i);
  }
  return places;
}

OwnerSpan::OwnerSpan(SpanId span, std::span<const Channel* const> channels, const StreamMaker& maker,
                     const pb::Briefing& briefing, TimerWatch& timers)
    : maker_(maker) {
  for (const Channel* channel : channels) {
    until_ = std::min(until_, channel->recorded_until);
    if (!channel->inbound) {
      called_[channel->service] = maker.MakeOutputs(*channel);
      continue;
    }
    Served& served =
        served_.emplace_back(Served{.stream = maker.Make(*channel), .timed = timers.Add(span, *channel)});
    served.origins.resize(channel->peers.size());
    for (const pb::Origin& origin : briefing.origins()) {
      if (origin.service() != channel->service) continue;
      const auto peer = std::ranges::find(channel->peers, origin.client(), &Channel::Peer::host);
      if (peer != channel->peers.end()) served.origins[peer - channel->peers.begin()] = &origin;
    }
  }
  FindIdle();
}

// Messages that share a packet are recorded as one, so the count of requests in flight can drift. It is
// raised until it is never below 0, which errs towards too little idle time.
void OwnerSpan::FindIdle() {
  ptrdiff_t at_start = 0;
  for (const auto& [stream, origins, timed] : served_) {
    served_until_ = std::min(served_until_, stream.until);
    at_start += std::ranges::count(stream.asked, std::numeric_limits<Offset>::min());
    for (const Message& request : stream.channel->requests) requests_.push_back(request.at);
    answers_.insert(answers_.end(), stream.outputs.begin(), stream.outputs.end());
  }
  if (served_.size() > 1) {
    std::ranges::sort(requests_);
    std::ranges::sort(answers_);
  }
  auto next = requests_.begin();
  const auto idle_from = [&](Offset at) {
    idle_.Add({.start = at, .end = next == requests_.end() ? served_until_ : *next});
  };
  if (at_start == 0) idle_from(0);
  ptrdiff_t answered = 0;
  for (const Offset at : Between(answers_, std::numeric_limits<Offset>::min(), served_until_)) {
    while (next != requests_.end() && *next <= at) ++next;
    const ptrdiff_t in_flight = at_start + (next - requests_.begin()) - ++answered;
    if (in_flight > 0) continue;
    if (in_flight < 0) idle_ = {};
    at_start -= in_flight;
    idle_from(at);
  }
}

std::span<const Offset> OwnerSpan::CallsTo(ServiceId callee) const {
  const auto found = called_.find(callee);
  return found == called_.end() ? std::span<const Offset>() : found->second.outputs;
}

Offset OwnerSpan::Until(ServiceId callee) const {
  const auto found = called_.find(callee);
  return found == called_.end() ? served_until_ : std::min(served_until_, found->second.until);
}

// Work that is left over from earlier requests is measured in the idle time. So a lone request must follow a
// pause like those that make up most of that time: one that always comes on another's heels would hide it.
std::vector<OwnerSpan::LoneRequest> OwnerSpan::LoneRequests() const {
  std::vector<LoneRequest> lone;
  const std::vector<Offset> call_backs = PossibleCallBacks();
  const double mean_pause = idle_.Length(served_until_) / static_cast<double>(idle_.list().size());
  for (const Window& pause : idle_.list()) {
    if (pause.end >= until_ || pause.end - pause.start < mean_pause / 2) continue;
    if (std::ranges::binary_search(call_backs, pause.end)) continue;
    const size_t next = CountBefore(requests_, pause.end) + 1;
    const size_t answer = CountBefore(answers_, pause.end);
    const Offset end = std::min(next < requests_.size() ? requests_[next] : until_,
                                answer < answers_.size() ? answers_[answer] : until_);
    for (const auto& [stream, origins, timed] : served_) {
      const auto request = std::ranges::lower_bound(stream.channel->requests, pause.end, {}, &Message::at);
      if (request == stream.channel->requests.end() || request->at != pause.end) continue;
      if (!timed[request->peer])
        lone.push_back({.period = {.start = pause.end, .end = end}, .origin = origins[request->peer]});
      break;
    }
  }
  return lone;
}

// The ends of the pauses that were cut short while a call made in them was unanswered, in rising order.
std::vector<Offset> OwnerSpan::PossibleCallBacks() const {
  std::vector<Offset> times;
  for (const auto& [service, stream] : called_) {
    const Channel& channel = *stream.channel;
    for (const uint32_t place : idle_.Select(channel.requests, served_until_)) {
      const Message& call = channel.requests[place];
      const Offset end = std::ranges::upper_bound(idle_.list(), call.at, {}, &Window::end)->end;
      if (AnswerTo(call, channel, end) == end) times.push_back(end);
    }
  }
  std::ranges::sort(times);
  return times;
}

Periods OwnerSpan::InStep() const {
  const std::vector<Offset> call_backs = PossibleCallBacks();
  std::vector<Window> flights;
  for (const auto& [stream, origins, timed] : served_) {
    for (const Message& request : stream.channel->requests) {
      if (timed[request.peer] || std::ranges::binary_search(call_backs, request.at))
        flights.push_back({.start = request.at, .end = AnswerTo(request, *stream.channel, kWholeSpan)});
    }
  }
  std::ranges::sort(flights, {}, &Window::start);
  Periods periods;
  Offset covered = std::numeric_limits<Offset>::min();
  for (const Window& flight : flights) {
    if (flight.end > covered) periods.Add({.start = std::max(flight.start, covered), .end = flight.end});
    covered = std::max(covered, flight.end);
  }
  return periods;
}

Offset OwnerSpan::Next(std::span<const Offset> times, Offset start) const {
  const size_t next = CountBefore(times, start);
  return next < times.size() ? times[next] - maker_.tick() : kWholeSpan;
}

Offset OwnerSpan::NextReply(Offset start, const Message* other_than) const {
  Offset first = kWholeSpan;
  for (const auto& [service, stream] : called_) {
    const std::vector<Message>& replies = stream.channel->replies;
    auto next = std::ranges::lower_bound(replies, start, {}, &Message::at);
    if (next != replies.end() && &*next == other_than) ++next;
    if (next != replies.end()) first = std::min(first, next->at - maker_.tick());
  }
  return first;
}

Window OwnerSpan::Undisturbed(Offset start, const Message* own) const {
  return {.start = start,
          .end = std::min({Next(requests_, start), Next(answers_, start), NextReply(start, own)})};
}

Offset AnswerTo(const Message& request, const Channel& channel, Offset latest) {
  for (auto answer = std::ranges::lower_bound(channel.replies, request.at, {}, &Message::at);
       answer != channel.replies.end() && answer->at < latest; ++answer) {
    if (answer->connection == request.connection && answer->peer == request.peer) return answer->at;
  }
  return latest;
}

}  // namespace ripplemap

#include "engine/chains/timeline.h"

#include <algorithm>

#include "engine/core/times.h"

namespace ripplemap {
namespace {

// Work that is left over from earlier requests shows in the idle time. A request that always came on
// another's heels would hide it, so a lone one must follow this share of the mean pause, or a long one.
constexpr double kLeastPause = 1.0 / 8;
constexpr double kLongPause = 50 * kMillisecond;
constexpr double kKeptEachSpan = 1 - double{kSpanLength} / kMinute;

// Messages that share a packet are recorded as one, so the count of requests in flight can drift. It is
// raised until it is never below 0, which errs towards too little idle time.
std::vector<Period> FindIdle(std::span<const Offset> requests, std::span<const Offset> answers,
                             ptrdiff_t at_start, Offset until) {
  std::vector<Period> idle;
  auto next = requests.begin();
  const auto idle_from = [&](Offset at) {
    idle.push_back({.start = at, .end = next == requests.end() ? until : std::min(*next, until)});
  };
  if (at_start == 0) idle_from(0);
  ptrdiff_t answered = 0;
  for (const Offset at : answers.first(CountBefore(answers, until))) {
    while (next != requests.end() && *next <= at) ++next;
    const ptrdiff_t in_flight = at_start + (next - requests.begin()) - ++answered;
    if (in_flight > 0) continue;
    if (in_flight < 0) idle.clear();
    at_start -= in_flight;
    idle_from(at);
  }
  return idle;
}

// When the request was answered, or `latest` if that is sooner. On a multiplexed connection this may be an
// earlier request's answer.
Offset AnswerTo(const Message& request, const Channel& channel, Offset latest) {
  for (auto answer = std::ranges::lower_bound(channel.replies, request.at, {}, &Message::at);
       answer != channel.replies.end() && answer->at < latest; ++answer) {
    if (answer->connection == request.connection && answer->peer == request.peer) return answer->at;
  }
  return latest;
}

// The ends of the pauses that were cut short while a call made in them was unanswered, in rising order.
std::vector<Offset> PossibleCallBacks(std::span<const Channel* const> channels,
                                      const std::vector<Period>& idle) {
  std::vector<Offset> times;
  for (const Channel* channel : channels) {
    if (channel->inbound) continue;
    auto pause = idle.begin();
    for (const Message& call : channel->requests) {
      while (pause != idle.end() && pause->end <= call.at) ++pause;
      if (pause == idle.end()) break;
      if (pause->start < call.at && AnswerTo(call, *channel, pause->end) == pause->end)
        times.push_back(pause->end);
    }
  }
  std::ranges::sort(times);
  return times;
}

std::vector<Offset> TimesOf(std::span<const Stream> served, std::vector<Message> Channel::*messages) {
  std::vector<Offset> times;
  for (const Stream& stream : served) {
    for (const Message& message : stream.channel->*messages) times.push_back(message.at);
  }
  if (served.size() > 1) std::ranges::sort(times);
  return times;
}

}  // namespace

Timeline TimelineMaker::Make(SpanId span, std::span<const Channel* const> channels,
                             std::span<const Stream> served) {
  Timeline timeline;
  ptrdiff_t at_start = 0;
  for (const Stream& stream : served) {
    timeline.until = std::min(timeline.until, stream.until);
    at_start += std::ranges::count(stream.asked, std::numeric_limits<Offset>::min());
  }
  const std::vector<Offset> requests = TimesOf(served, &Channel::requests);
  const std::vector<Offset> answers = TimesOf(served, &Channel::replies);
  timeline.idle = FindIdle(requests, answers, at_start, timeline.until);

  const auto next = [&](std::span<const Offset> times, size_t place) {
    return place < times.size() ? std::min(times[place], timeline.until) : timeline.until;
  };
  const double least_pause = std::min(kLeastPause * idle_time_ / pauses_, kLongPause);
  const std::vector<Offset> call_backs =
      served.empty() ? std::vector<Offset>() : PossibleCallBacks(channels, timeline.idle);
  for (const Stream& stream : served) {
    const Channel& channel = *stream.channel;
    const std::vector<bool> timed = timers_.Add(span, channel);
    auto pause = timeline.idle.begin();
    for (const Message& request : channel.requests) {
      while (pause != timeline.idle.end() && pause->end < request.at) ++pause;
      if (pause == timeline.idle.end()) break;
      if (pause->end != request.at || pause->end - pause->start < least_pause || timed[request.peer] ||
          std::ranges::binary_search(call_backs, request.at))
        continue;
      const Offset end = std::min(next(requests, CountBefore(requests, request.at) + 1),
                                  next(answers, CountBefore(answers, request.at)));
      if (end <= request.at) continue;
      timeline.lone.push_back({{.start = request.at, .end = end},
                               channel.service,
                               channel.peers[request.peer].host,
                               request.name});
    }
  }
  std::ranges::sort(timeline.lone, {}, &Period::start);

  pauses_ = pauses_ * kKeptEachSpan + static_cast<double>(timeline.idle.size());
  idle_time_ *= kKeptEachSpan;
  for (const Period& pause : timeline.idle) idle_time_ += pause.end - pause.start;
  return timeline;
}

}  // namespace ripplemap

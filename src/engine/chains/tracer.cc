#include "engine/chains/tracer.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

// A proof takes dozens of trials. So many background calls almost never get through before this many are met.
constexpr uint64_t kMostIdleCalls = 8;
// Background calls would all have missed the idle time with a chance of exp(-this).
constexpr double kLeastEvidence = 12;

// Of the time near `at`, since background work may come in the same bursts as requests. It errs high.
double BusyShare(const Timeline& timeline, Offset at) {
  constexpr Offset kNear = 100 * kMillisecond;
  double idle = 0;
  for (auto pause = std::ranges::upper_bound(timeline.idle, at - kNear, {}, &Period::end);
       pause != timeline.idle.end() && pause->start < at + kNear; ++pause)
    idle += std::min(pause->end, at + kNear) - std::max(pause->start, at - kNear);
  return 1 - idle / (3 * kNear);
}

}  // namespace

void Tracer::Add(SpanId span, Timeline timeline, std::span<const Channel* const> channels) {
  if (spans_.size() > kMostHops) spans_.pop_front();
  Past& past = spans_.emplace_back(Past{.span = span, .timeline = std::move(timeline)});
  for (const Channel* channel : channels) {
    if (!channel->inbound && !past.timeline.idle.empty() && asked_for_.contains(channel->service))
      past.calls[channel->service] = channel->requests;
  }
}

Tracer::Cause Tracer::Trace(SpanId span, uint32_t name, ServiceId callee, ServiceId target) {
  asked_for_.insert(callee);
  const auto past = std::ranges::find(spans_, span, &Past::span);
  if (past == spans_.end()) return {};
  const auto calls = past->calls.find(callee);
  if (calls == past->calls.end() || std::ranges::count(calls->second, name, &Message::name) != 1) return {};
  return Trace(*past, std::ranges::find(calls->second, name, &Message::name)->at, callee, target);
}

Tracer::Cause Tracer::Trace(const Past& past, Offset at, ServiceId callee, ServiceId target) {
  const Timeline& timeline = past.timeline;
  if (at <= 0 || at >= timeline.until || PeriodAt(timeline.in_step, at) != nullptr) return {};
  Record& record = records_[{callee, target}];
  if (past.span - record.last_idle_call > kDay / kSpanLength) record.idle_calls = 0;
  if (PeriodAt(timeline.idle, at) != nullptr) {
    record = {.idle_calls = record.idle_calls + 1, .last_idle_call = past.span};
    return {};
  }
  if (record.idle_calls >= kMostIdleCalls) return {};
  // The answer rests on earlier calls alone, since this one's coin may be why it is asked about.
  const LoneRequest* request = PeriodAt(timeline.lone, at);
  const Cause cause{.requests = request != nullptr || record.evidence >= kLeastEvidence, .request = request};
  record.evidence -= std::log(BusyShare(timeline, at));
  return cause;
}

}  // namespace ripplemap

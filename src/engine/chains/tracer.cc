#include "engine/chains/tracer.h"

#include <algorithm>

namespace ripplemap {
namespace {

// A proof takes dozens of trials. So many background calls almost never get through before this many are met.
constexpr uint64_t kMostIdleCalls = 8;

}  // namespace

void Tracer::Add(SpanId span, Timeline timeline, std::span<const Channel* const> channels) {
  if (spans_.size() > kMostHops) spans_.pop_front();
  Past& past = spans_.emplace_back(Past{.span = span, .timeline = std::move(timeline)});
  for (const Channel* channel : channels) {
    if (!channel->inbound && !past.timeline.idle.empty() && asked_for_.contains(channel->service))
      past.calls[channel->service] = channel->requests;
  }
}

const LoneRequest* Tracer::Trace(SpanId span, uint32_t name, ServiceId callee, ServiceId target) {
  asked_for_.insert(callee);
  const auto past = std::ranges::find(spans_, span, &Past::span);
  if (past == spans_.end()) return nullptr;
  const auto calls = past->calls.find(callee);
  if (calls == past->calls.end() || std::ranges::count(calls->second, name, &Message::name) != 1)
    return nullptr;
  return Trace(*past, std::ranges::find(calls->second, name, &Message::name)->at, callee, target);
}

const LoneRequest* Tracer::Trace(const Past& past, Offset at, ServiceId callee, ServiceId target) {
  IdleCalls& idle = idle_calls_[{callee, target}];
  if (past.span - idle.last > kDay / kSpanLength) idle.count = 0;
  if (PeriodAt(past.timeline.idle, at) != nullptr) idle = {.count = idle.count + 1, .last = past.span};
  return idle.count < kMostIdleCalls ? PeriodAt(past.timeline.lone, at) : nullptr;
}

}  // namespace ripplemap

#include "engine/chains/tracer.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

// Background calls would all miss the idle time with a chance of exp(-this).
constexpr double kLeastEvidence = 12;
// An owner may be busier around its background work than on average, so each idle call counts for this many
// strays at least.
constexpr double kLeastOdds = 1.0 / 8;

}  // namespace

void Tracer::Add(SpanId span, Timeline timeline, double busy_share,
                 std::span<const Channel* const> channels) {
  if (spans_.size() > kMostHops) spans_.pop_front();
  Past& past =
      spans_.emplace_back(Past{.span = span, .timeline = std::move(timeline), .busy_share = busy_share});
  for (const Channel* channel : channels) {
    if (!channel->inbound && asked_for_.contains(channel->service))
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

// The answer rests on earlier calls alone. Whether this one was asked about may depend on its coin.
Tracer::Cause Tracer::Trace(const Past& past, Offset at, ServiceId callee, ServiceId target) {
  const Timeline& timeline = past.timeline;
  if (at <= 0 || at >= timeline.until || PeriodAt(timeline.in_step, at) != nullptr) return {};
  Record& record = records_[callee][target];
  if (record.strays > 0 && past.span - record.last_stray > kDay / kSpanLength) record = {};
  if (PeriodAt(timeline.idle, at) != nullptr) {
    record.strays += std::max(kLeastOdds, past.busy_share / (1 - past.busy_share));
    record.last_stray = past.span;
    return {};
  }
  const bool trusted = record.evidence >= kLeastEvidence && record.strays < 1;
  record.evidence -= std::log(std::max(past.busy_share, kLeastOdds));
  return trusted ? Cause{.requests = true, .request = PeriodAt(timeline.lone, at)} : Cause();
}

}  // namespace ripplemap

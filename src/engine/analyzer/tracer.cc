#include "engine/analyzer/tracer.h"

#include <array>
#include <cmath>
#include <tuple>

namespace ripplemap {
namespace {

constexpr size_t kMostStops = 96;
constexpr float kLeastWeight = 0.04F;
constexpr size_t kCallsFollowed = 2;  // on each link, the likeliest

// A broad law often holds several calls, of which one at most is the request's. So their odds against the
// background add up, where a narrow law's would multiply.
float ScoreOfOneCall(const LagLaw& law, float odds) {
  constexpr float kSurestCall = 0.8F;
  return std::log1p(odds / (1 - std::min(law.events(), kSurestCall)));
}

// Two links may lead to one call, as when calls made together reply together.
void AddStop(const Trace::Stop& stop, size_t after, Trace& trace) {
  for (size_t i = after + 1; i < trace.stops.size(); ++i) {
    Trace::Stop& known = trace.stops[i];
    if (known.call != stop.call) continue;

    const auto standing = [](const Trace::Stop& one) {
      return std::tuple(one.clear, one.trusted, one.narrow, !one.exposed);
    };
    const float weight = std::max(known.weight, stop.weight);
    const bool proved = known.proved || stop.proved;
    if (standing(stop) > standing(known)) known = stop;
    known.proved = proved;
    known.weight = weight;
    return;
  }
  if (trace.stops.size() < kMostStops) trace.stops.push_back(stop);
}

}  // namespace

void Tracer::Follow(const Trace::Stop& from, Trace& trace) const {
  trace.stops.assign(1, from);
  trace.finds.clear();
  for (size_t stop = 0; stop < trace.stops.size(); ++stop) {
    const auto rest = trace.stops.begin() + static_cast<ptrdiff_t>(stop);
    std::iter_swap(rest, std::ranges::min_element(rest, trace.stops.end(), {}, &Trace::Stop::time));
    Hop(stop, trace);
  }
}

void Tracer::FollowOneHop(const Trace::Stop& from, Trace& trace) const {
  trace.stops.assign(1, from);
  trace.finds.clear();
  Hop(0, trace);
}

void Tracer::FollowOneLink(const Trace::Stop& from, Link& link, Trace& trace) const {
  trace.stops.assign(1, from);
  trace.finds.clear();
  FollowLink(0, link, trace);
}

void Tracer::Hop(size_t stop, Trace& trace) const {
  for (Link& link : model_.steps()[trace.stops[stop].step].links()) {
    if (link.genuine()) FollowLink(stop, link, trace);
  }
}

void Tracer::FollowLink(size_t stop, Link& link, Trace& trace) const {
  const Trace::Stop from = trace.stops[stop];
  const LagLaw& law = link.law();
  const Offset until = from.time + law.last();
  const std::span<const Call> calls = timeline_.CallsTo(link.channel()).From(from.time + law.first());
  if (calls.empty() || calls.front().start >= until) return;

  const Step& step = model_.steps()[from.step];
  const Doorway doorway = step.DoorwayOf(link, timeline_, facts_);
  const bool may_be_strays = from.exposed && link.calls_per_anchor() < kMostStrays;
  const Offset door = from.clear && link.clear() && !may_be_strays
                          ? doorway.FirstOpening(from.time, until, link.doors().raced())
                          : -kNever;
  const auto clear = [&](const Call& call) {
    return call.start < door &&
           (link.keeps_time() || !from.answer.MayHaveCaused(call.start, call.end, timeline_));
  };

  Trace::Find find{&link, stop};
  std::array<std::pair<float, const Call*>, kCallsFollowed> likeliest{};
  for (const Call& call : calls) {
    if (call.start >= until) break;
    std::pair candidate(law.Weight(call.start - from.time), &call);
    const float term = law.broad() ? std::expm1(candidate.first) : candidate.first;
    find.score += term;
    if (clear(call)) find.clear_score += term;
    for (auto& best : likeliest) {
      if (candidate.first > best.first) std::swap(candidate, best);
    }
  }
  for (float* score : {&find.score, &find.clear_score})
    *score = from.weight * (law.broad() ? ScoreOfOneCall(law, *score) : *score);
  trace.finds.push_back(find);
  // A hold on the first reply of a connection that is kept open moves far more than what follows its close.
  if (!link.leads_on() || timeline_.KeptOpen(link.channel())) return;
  for (const auto& [score, call] : likeliest) {
    const float weight = from.weight * (1 - std::exp(-score));
    if (weight < kLeastWeight || call->end == kNever) continue;
    // A few of a neighbour's calls do a link no harm. But all that follows them would be traced too.
    const bool own = clear(*call) && !doorway.OpenedWellBefore(from.time, *call, link.doors().opened()) &&
                     !LeftByNeighbour(timeline_, facts_, model_.service(), trace.stops.front().time, *call);
    const bool sole = likeliest[1].second == nullptr;
    AddStop({model_.StepAfter(call->channel, facts_.channels), call->end, weight, call, own,
             from.trusted && (step.is_arrival() || link.trusted()), from.awaited && link.awaited(), stop,
             from.answer, &link, sole, from.narrow && law.narrow(),
             from.proved && own && sole && law.narrow() && link.trusted(),
             own && (from.exposed || doorway.SiblingMayHaveReturned(from.time, *call))},
            stop, trace);
  }
}

}  // namespace ripplemap

#include "engine/analyzer/retracer.h"

#include <cmath>

#include "engine/analyzer/doors.h"

namespace ripplemap {
namespace {

constexpr size_t kLongestPath = 16;
constexpr float kLeastWeight = 0.1F;
// A reply that scores this much is more likely the request's own than not.
constexpr float kLikelyOwn = 0.7F;
// A neighbour may answer this long before it closes its own call, as a proxy does.
constexpr Offset kRelayBeforeClose = 200;

}  // namespace

void Retracer::Follow(const Request& request, Retrace& trace) {
  trace.Clear();
  FollowFrom(request, nullptr, 0, trace);
}

void Retracer::FollowDecoys(const Request& request, const Retrace& real, Offset shift, Retrace& decoys) {
  decoys.Clear();
  for (size_t hop = 0; hop <= real.path.size(); ++hop) {
    const Retrace::Find* next = hop == 0 ? nullptr : &real.path[hop - 1];
    if (next != nullptr && !LeadsOn(request, *next)) return;
    // The request's other steps may be just one shift away.
    for (size_t other = 0; other < real.path.size(); ++other) {
      if (other != hop) taken_.push_back(real.path[other].call);
    }
    FollowFrom(request, next, shift, decoys);
  }
}

// A callee that answers in batches would let the trace cross over to another's call.
bool Retracer::LeadsOn(const Request& request, const Retrace::Find& hop) const {
  return !timeline_.EndsWithAnother(*hop.call, request.start);
}

void Retracer::FollowFrom(const Request& request, const Retrace::Find* next, Offset shift, Retrace& trace) {
  for (size_t hops = 0; hops < kLongestPath; ++hops) {
    const Offset moment = (next == nullptr ? timeline_.WithinTick(request.answered()) : next->group_start) +
                          (hops == 0 ? shift : 0);
    const float weight = next == nullptr ? 1 : next->weight;
    const bool trusted = next == nullptr || (next->trusted && next->link->passable());
    FindReplies(request, next == nullptr ? nullptr : next->call, moment);
    taken_.clear();
    Retrace::Find best;
    for (Retrace::Find find : found_) {
      find.clear = !LaterCallEnds(*find.call) && !NeighbourAnswers(request, *find.call, moment) &&
                   !LeftByNeighbour(timeline_, facts_, facts_.services.service(request.service),
                                    request.start, *find.call);
      find.trusted = trusted;
      find.firm =
          (next == nullptr || next->firm) && (find.link->trust.trusted() || find.link->follows_replies());
      find.sole = std::ranges::count(found_, find.link, &Retrace::Find::link) == 1;
      find.weight = -weight * std::expm1(-find.score);
      find.score *= weight;
      trace.finds.push_back(find);
      // The close of a connection that was kept open says little about what came before.
      const auto worth = [&](const Retrace::Find& one) {
        return std::pair(one.weight >= kLeastWeight && !timeline_.KeptOpen(one.call->channel), one.weight);
      };
      if (find.clear && worth(find) > worth(best)) best = find;
    }
    if (best.weight < kLeastWeight) return;
    best.group_start = companions_.GroupStart(*best.call, timeline_);
    if (hops > 0) trace.path.back().before = best.call;
    next = &trace.path.emplace_back(best);
    if (!LeadsOn(request, best)) return;
  }
}

void Retracer::FindReplies(const Request& request, const Call* next, Offset moment) {
  LagTable<WaitLink>& links = waits_.Before(next);
  const Offset anchor = moment + Waits::kLead;
  const ServiceId own = facts_.services.service(request.service);
  found_.clear();
  timeline_.replies().ForEach(anchor - links.reach(), anchor, [&](const Call& call, Offset end) {
    WaitLink* link = links.Find(call.channel);
    // The request's caller may have made calls up to the moment that it was read.
    if (link == nullptr || timeline_.TickOf(call.start) <= request.released() + kTogether ||
        call.start >= moment - kTogether || facts_.channels.service(call.channel) == own)
      return;
    const float score = link->law.WeightOrZero(anchor - end);
    if (score > 0 && std::ranges::count(taken_, &call) == 0)
      found_.push_back({&call, link, score, anchor - end});
  });
}

// Only a reply to its own call can wake a request. If `call` was someone else's, that one ends later.
bool Retracer::LaterCallEnds(const Call& call) const {
  return std::ranges::any_of(found_, [&](const Retrace::Find& later) {
    const Call& other = *later.call;
    return other.channel != call.channel && other.end >= call.end &&
           (other.local || !timeline_.KeptOpen(other.channel)) &&
           (later.score >= kLikelyOwn || other.local || timeline_.TickOf(other.start) <= call.start);
  });
}

// If the call was a neighbour's, the neighbour has to answer before the request can go on.
bool Retracer::NeighbourAnswers(const Request& request, const Call& call, Offset moment) const {
  const ServiceId callee = facts_.channels.service(call.channel);
  const Offset slack = timeline_.tick() - 1;
  bool answers = false;
  timeline_.answers().ForEach(
      call.end - kRelayBeforeClose - slack, moment + kCloseAfterAnswer + slack,
      [&](const Request& other, Offset end) {
        if (other.service == request.service || other.start > call.start ||
            facts_.services.service(other.service) == callee)
          return;
        const bool nested = other.start >= request.start;
        answers |= (nested && other.local) ||
                   ((nested || end <= moment) && facts_.rivals.MayCall(other.service, call.channel));
      });
  return answers;
}

}  // namespace ripplemap

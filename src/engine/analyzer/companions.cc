#include "engine/analyzer/companions.h"

#include <cmath>

#include "engine/analyzer/answer.h"
#include "engine/analyzer/doors.h"

namespace ripplemap {
namespace {

// The first of the calls made together starts at most this long before either of any two.
constexpr Offset kGroupLength = 600;
// The least time from another host's connection into a neighbour until the neighbour's own call.
constexpr Offset kRemoteHandshake = 150;

// Shares of a link's mass.
constexpr float kLeastBeyondChance = 0.5F;
constexpr float kLeastAheadOfDoors = 0.45F;
constexpr float kMostToIgnore = 0.25F;

// Where one link's calls are looked for.
class Lookout {
 public:
  Lookout(const Companions::Scene& scene, const Companions::Lead& lead, Slot channel, const LagLaw& law,
          bool after, absl::FunctionRef<bool(Slot)> in_group)
      : scene_(scene),
        lead_(lead),
        request_(*lead.request),

        channel_(channel),
        law_(law),
        after_(after),
        in_group_(in_group) {}

  struct Find {
    float score = 0;
    float chance = 0;  // that it is more than background
    const Call* call = nullptr;
    bool clear = false;
  };

  // The call that fits best beside a lead call at `lead`.
  Find Fit(Offset lead) const {
    const Offset from = after_ ? lead + law_.first() : lead - law_.last() + 1;
    float best = 0;
    const Call* found = nullptr;
    for (const Call& call : scene_.timeline.CallsTo(channel_).From(from)) {
      if (call.start >= from + law_.last() - law_.first()) break;
      if (call.start <= lead_.own_after) continue;
      const float score = law_.Weight(std::abs(call.start - lead));
      if (score > best) std::tie(best, found) = std::pair(score, &call);
    }
    if (best == 0) return {};
    return {best, -std::expm1(-best), found};
  }
  // The same, with its doors looked at.
  Find Beside(Offset lead) const {
    Find find = Fit(lead);
    find.clear = find.call != nullptr && !BehindDoor(std::min(lead, find.call->start), find.call->start) &&
                 !(lead == lead_.call->start && lead_.weight > 0 && AfterAnswer(*find.call));
    return find;
  }
  float ClearScore(Offset lead) const {
    const Find sighting = Beside(lead);
    return sighting.clear ? sighting.score : 0;
  }

 private:
  // A quick lead call, or one that isn't waited for, is soon followed by the answer and its client's next
  // call.
  bool AfterAnswer(const Call& call) const {
    return Answer(request_).MayHaveCaused(call.start, call.end, scene_.timeline);
  }

  // This or an earlier step may have called a neighbour, which made the call at once or after answering.
  bool BehindDoor(Offset first, Offset start) const {
    const ServiceId callee = scene_.facts.channels.service(channel_);
    const auto neighbours = [&](const Request& other) {
      return other.service != request_.service && other.start >= request_.start &&
             scene_.facts.services.service(other.service) != callee;
    };
    const auto member = [&](const Call& call) { return call.channel != channel_ && in_group_(call.channel); };
    for (const Call& other : scene_.timeline.calls().From(std::max(first - kGroupLength, request_.start))) {
      if (other.start >= start) break;
      if (other.returns_unseen <= start && member(other) &&
          BurstEnd(scene_.timeline, other.start, member) + kBurstGap <= start)
        return true;
    }
    for (const Request& other : scene_.timeline.requests().From(first - kLongestDetour)) {
      if (other.start + kHandshake > start) break;
      if (!neighbours(other)) continue;
      if (DoorOpens(scene_.timeline, scene_.facts, other, channel_, member) > start) continue;
      const bool in_group = other.start >= first - kGroupLength;
      if (other.local && in_group) return true;
      if ((other.local || (in_group && other.start + kRemoteHandshake <= start)) &&
          scene_.facts.rivals.MayCall(other.service, channel_))
        return true;
    }
    bool answered = false;
    scene_.timeline.answers().ForEach(first - kLongestDetour / 2, start + kCloseAfterAnswer,
                                      [&](const Request& other, Offset) {
                                        answered |= other.local && neighbours(other) && other.start < start &&
                                                    scene_.facts.rivals.MayCall(other.service, channel_);
                                      });
    return answered;
  }

  const Companions::Scene& scene_;
  const Companions::Lead& lead_;
  const Request& request_;
  Slot channel_;
  const LagLaw& law_;
  bool after_;
  absl::FunctionRef<bool(Slot)> in_group_;
};

void Audit(const Companions::Lead& lead, const Lookout& lookout, CompanionLink& link) {
  const Lookout::Find real = lookout.Beside(lead.call->start);
  const Lookout::Find decoy = lookout.Beside(lead.call->start + kCompanionDecoyShift);
  const auto mass = [&](bool clear) {
    return lead.weight *
           ((real.clear == clear ? real.chance : 0) - (decoy.clear == clear ? decoy.chance : 0));
  };
  link.leads += std::max(lead.weight, 0.0F);
  link.presence.AddMass(mass(true));
  link.doored.Add(mass(false));
  if (lead.weight < 0) return;
  if (real.clear) link.found += lead.weight * real.chance;
  const auto add_pace = [&](Pace& pace, Offset since) {
    const float other = pace.other_gap() == kNever ? 0 : lookout.Fit(since + pace.other_gap()).chance;
    pace.Add(lead.call->start - since, lead.weight * real.chance, lead.weight * other);
  };
  add_pace(link.after_arrival, lead.request->released());
  if (lead.after_reply != kNever) add_pace(link.after_reply, lead.after_reply);
}

// A neighbour's calls can pass for a rare companion, above all if some of the leads were its calls too.
bool Contested(const Rivals& rivals, Slot service, Slot lead, Slot channel, const CompanionLink& link) {
  constexpr float kMostInLockstep = 0.15F;
  return rivals.AnotherCallsTogether(service, lead, channel) ||
         (link.calls_per_lead() < kMostStrays && rivals.AnotherMayCallBoth(service, lead, channel)) ||
         (link.calls_per_lead() < kMostInLockstep && rivals.AnotherMayCall(service, channel));
}

void Judge(bool doubtful, CompanionLink& link) {
  if (link.presence.Review()) {
    link.leads /= 2;
    link.found /= 2;
    link.doored.Halve();
    link.after_arrival.Halve();
    link.after_reply.Halve();
  }
  const float mass = link.presence.mass().sum;
  const bool in_step = link.after_arrival.kept() &&
                       (link.after_reply.kept() || link.after_reply.sightings() < kMostToIgnore * link.found);
  link.clear = link.presence.genuine() && in_step && !doubtful && mass > kLeastBeyondChance * link.found &&
               mass > kLeastAheadOfDoors * (mass + link.doored.sum);
}

}  // namespace

void Companions::Count(const Lead& lead, const Scene& scene) {
  if (scene.timeline.tick() > kTogether) return;
  if (lead.weight < 0 && !by_lead_.contains(lead.call->channel)) return;
  Group& group = by_lead_[lead.call->channel];
  auto& sides = group.sides;
  const auto in_group = [&](Slot channel) { return channel == lead.call->channel || group.Links(channel); };
  for (const bool after : {false, true}) {
    sides[after].ForEach([&](Slot channel, CompanionLink& link) {
      Audit(lead, Lookout(scene, lead, channel, link.law, after, in_group), link);
    });
  }
  if (lead.weight < 0) return;
  group.beat.Add(lead.request->released(), lead.call->start, lead.weight);
  for (LagTable<CompanionLink>& side : sides) side.counts().AddAnchor(lead.weight);
  const Offset reach = sides[0].counts().reach();
  const ServiceId own = scene.facts.services.service(lead.request->service);
  for (const Call& call : scene.timeline.calls().From(lead.call->start - reach + 1)) {
    const Offset lag = call.start - lead.call->start;
    if (lag >= reach) break;
    if (call.channel != lead.call->channel && scene.facts.channels.service(call.channel) != own)
      sides[lag >= 0].counts().Add(call.channel, std::abs(lag), lead.weight);
  }
}

void Companions::Learn(Slot service, float requests, const Scene& scene) {
  for (auto& entry : by_lead_) {
    const Slot lead = entry.first;
    Group& group = entry.second;
    const bool on_beat = group.beat.found();
    group.beat.EndSpan();
    for (LagTable<CompanionLink>& side : group.sides) {
      side.ForEach([&](Slot channel, CompanionLink& link) {
        link.presence.AddAnchors(requests);
        Judge(on_beat || Contested(scene.facts.rivals, service, lead, channel, link), link);
      });
      side.Refit(scene.timeline);
    }
  }
}

Offset Companions::GroupStart(const Call& lead, const Timeline& timeline) const {
  const auto found = by_lead_.find(lead.channel);
  if (found == by_lead_.end()) return lead.start;
  const LagTable<CompanionLink>& before = found->second.sides[0];
  const std::span<const Call> all = timeline.calls().all();
  Offset start = lead.start;
  for (size_t i = all.size() - timeline.calls().From(lead.start).size();
       i > 0 && all[i - 1].start >= start - 2 * kBurstGap; --i) {
    const Call& call = all[i - 1];
    const CompanionLink* link = before.Find(call.channel);
    if (link != nullptr && link->presence.genuine() && link->law.WeightOrZero(lead.start - call.start) > 0)
      start = call.start;
  }
  return start;
}

void Companions::Score(const Lead& lead, const Scene& scene,
                       absl::FunctionRef<void(Slot, float)> visit) const {
  const Call& call = *lead.call;
  const auto found = by_lead_.find(call.channel);
  if (found == by_lead_.end()) return;
  const auto in_group = [&](Slot channel) { return channel == call.channel || found->second.Links(channel); };
  for (const bool after : {false, true}) {
    found->second.sides[after].ForEach([&](Slot channel, const CompanionLink& link) {
      if (!link.clear) return;
      const Lookout lookout(scene, lead, channel, link.law, after, in_group);
      visit(channel, lookout.ClearScore(call.start) - lookout.ClearScore(call.start + kCompanionDecoyShift));
    });
  }
}

}  // namespace ripplemap

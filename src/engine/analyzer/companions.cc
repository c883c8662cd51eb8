#include "engine/analyzer/companions.h"

#include <cmath>
#include <numbers>

#include "engine/analyzer/doors.h"

namespace ripplemap {
namespace {

// Chance is measured this long after the lead call.
constexpr Offset kDecoyShift = 2500;
// The first of the calls made together starts at most this long before either of any two.
constexpr Offset kGroupLength = 600;
// A neighbour that was called earlier than this doesn't keep in step with the group.
constexpr Offset kLongestDetour = 4000;
// The least time from another host's connection into a neighbour until the neighbour's own call.
constexpr Offset kRemoteHandshake = 150;

// Shares of a link's mass.
constexpr float kLeastBeyondChance = 0.5F;
constexpr float kLeastAheadOfDoors = 0.2F;
constexpr float kLeastTracking = 0.35F;
constexpr float kMostToIgnore = 0.25F;

// Where one link's calls are looked for.
class Lookout {
 public:
  Lookout(const Companions::Scene& scene, const Request& request, Slot channel, const LagLaw& law, bool after,
          absl::FunctionRef<bool(Slot)> in_group)
      : scene_(scene), request_(request), channel_(channel), law_(law), after_(after), in_group_(in_group) {}

  struct Find {
    float score = 0;
    float chance = 0;  // that it is more than background
    bool clear = false;
  };

  // The call that fits best beside a lead call at `lead`.
  Find Beside(Offset lead) const {
    const Offset from = after_ ? lead + law_.first() : lead - law_.last() + 1;
    float best = 0;
    Offset start = 0;
    for (const Call& call : scene_.timeline.CallsTo(channel_).From(from)) {
      if (call.start >= from + law_.last() - law_.first()) break;
      const float score = law_.Weight(std::abs(call.start - lead));
      if (score > best) std::tie(best, start) = std::pair(score, call.start);
    }
    if (best == 0) return {};
    return {best, -std::expm1(-best), !BehindDoor(std::min(lead, start), start)};
  }
  float ClearScore(Offset lead) const {
    const Find sighting = Beside(lead);
    return sighting.clear ? sighting.score : 0;
  }

 private:
  // This or an earlier step may have called a neighbour, which made the call at once or after answering.
  bool BehindDoor(Offset first, Offset start) const {
    const ServiceId callee = scene_.facts.channels.service(channel_);
    const auto neighbours = [&](const Request& other) {
      return other.service != request_.service && other.start >= request_.start &&
             scene_.facts.services.service(other.service) != callee;
    };
    for (const Request& other : scene_.timeline.requests().From(first - kLongestDetour)) {
      if (other.start + kHandshake > start) break;
      if (!neighbours(other)) continue;
      const auto member = [&](const Call& call) {
        return call.channel != channel_ && in_group_(call.channel);
      };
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
  const Request& request_;
  Slot channel_;
  const LagLaw& law_;
  bool after_;
  absl::FunctionRef<bool(Slot)> in_group_;
};

void Audit(const Companions::Lead& lead, const Lookout& lookout, CompanionLink& link) {
  const Lookout::Find real = lookout.Beside(lead.call->start);
  const Lookout::Find decoy = lookout.Beside(lead.call->start + kDecoyShift);
  const auto mass = [&](bool clear) {
    return lead.weight *
           ((real.clear == clear ? real.chance : 0) - (decoy.clear == clear ? decoy.chance : 0));
  };
  link.leads += lead.weight;
  link.presence.AddMass(mass(true));
  link.doored.Add(mass(false));
  if (real.clear && lead.weight > 0) link.found += lead.weight * real.chance;
  const auto add_pace = [&](Pace& pace, Offset since) {
    if (pace.mass.sum >= 1) {
      const auto usual = static_cast<Offset>(std::clamp(pace.gap_us / pace.mass.sum, 0.0F, float{kNearLag}));
      pace.tracking.Add(lead.weight * (real.chance - lookout.Beside(since + usual).chance));
    }
    const float all = lead.weight * (real.chance - decoy.chance);
    pace.mass.Add(all);
    pace.gap_us += all * static_cast<float>(lead.call->start - since);
  };
  if (lead.call->start - lead.request->released() < kNearLag)
    add_pace(link.after_arrival, lead.request->released());
  if (lead.after_reply != kNever) add_pace(link.after_reply, lead.after_reply);
}

// A neighbour that is set off by the same arrival or reply, and works as long, also calls at about the same
// time. But its calls don't keep in step with the service's own work. Where no such moment shows, the two
// might share a timer, unless the service's requests add to the calls.
void Judge(bool follows, bool on_beat, CompanionLink& link) {
  if (link.presence.Review()) {
    link.leads /= 2;
    link.found /= 2;
    link.doored.Halve();
    for (Pace* pace : {&link.after_arrival, &link.after_reply}) {
      pace->mass.Halve();
      pace->gap_us /= 2;
      pace->tracking.Halve();
    }
  }
  const float mass = link.presence.mass().sum;
  const float all = mass + link.doored.sum;
  const auto tracks = [&](const Pace& pace) {
    return pace.tracking.Above(kStillSignificant) && pace.tracking.sum > kLeastTracking * pace.mass.sum;
  };
  const auto seldom = [&](const Pace& pace) {
    return pace.mass.sum + pace.mass.error() < kMostToIgnore * all;
  };
  const bool by_arrival = tracks(link.after_arrival);
  const bool by_reply = tracks(link.after_reply);
  link.clear = link.presence.genuine() && !on_beat && mass > kLeastBeyondChance * link.found &&
               mass > kLeastAheadOfDoors * all && (by_arrival || seldom(link.after_arrival)) &&
               (by_reply || seldom(link.after_reply)) && (by_arrival || by_reply || follows);
}

}  // namespace

// Timers tick in whole milliseconds. The beat counts only beyond what the requests' own arrivals explain.
void Companions::Group::AddToBeat(const Lead& lead) {
  const auto phase = [](Offset time) {
    return std::cos(2 * std::numbers::pi_v<float> * static_cast<float>(time % kMillisecond) / kMillisecond);
  };
  const Offset start = lead.call->start;
  const Offset arrival = lead.request->released();
  if (last_start != kNever && arrival != last_arrival) {
    const float as_arrived = phase(start - last_start - (arrival - last_arrival));
    beat.Add(lead.weight * (phase(start - last_start) - as_arrived * phase(arrival - last_arrival)));
    beats += lead.weight;
  }
  last_start = start;
  last_arrival = arrival;
}

void Companions::Count(const Lead& lead, const Scene& scene) {
  if (scene.timeline.tick() > kTogether) return;
  if (lead.weight < 0 && !by_lead_.contains(lead.call->channel)) return;
  Group& group = by_lead_[lead.call->channel];
  auto& sides = group.sides;
  const auto in_group = [&](Slot channel) { return channel == lead.call->channel || group.Links(channel); };
  for (const bool after : {false, true}) {
    sides[after].ForEach([&](Slot channel, CompanionLink& link) {
      Audit(lead, Lookout(scene, *lead.request, channel, link.law, after, in_group), link);
    });
  }
  if (lead.weight < 0) return;
  group.AddToBeat(lead);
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

void Companions::Learn(float requests, const std::vector<bool>& follows, const Timeline& timeline) {
  for (auto& [lead, group] : by_lead_) {
    const bool on_beat = group.on_beat();
    group.last_start = kNever;
    for (LagTable<CompanionLink>& side : group.sides) {
      side.ForEach([&](Slot channel, CompanionLink& link) {
        link.presence.AddAnchors(requests);
        Judge(follows[channel], on_beat, link);
      });
      side.Refit(timeline);
    }
  }
}

void Companions::Score(const Request& request, const Call& lead, const Scene& scene,
                       absl::FunctionRef<void(Slot, const Sighting&)> visit) const {
  const auto found = by_lead_.find(lead.channel);
  if (found == by_lead_.end()) return;
  const auto in_group = [&](Slot channel) { return channel == lead.channel || found->second.Links(channel); };
  absl::btree_map<Slot, Sighting> sightings;
  for (const bool after : {false, true}) {
    found->second.sides[after].ForEach([&](Slot channel, const CompanionLink& link) {
      if (!link.clear) return;
      const Lookout lookout(scene, request, channel, link.law, after, in_group);
      Sighting& sighting = sightings[channel];
      sighting.contested |= link.calls_per_lead() < kMostStrays &&
                            scene.facts.rivals.AnotherMayCallBoth(request.service, lead.channel, channel);
      sighting.score += lookout.ClearScore(lead.start) - lookout.ClearScore(lead.start + kDecoyShift);
    });
  }
  for (const auto& [channel, sighting] : sightings) visit(channel, sighting);
}

}  // namespace ripplemap

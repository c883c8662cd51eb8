#include "engine/analyzer/bursts.h"

#include "engine/analyzer/answer.h"
#include "engine/analyzer/doors.h"

namespace ripplemap {
namespace {

// One process can't start two calls closer together than this.
constexpr Offset kLeastConnect = 35;
// A line goes on across a gap this long, in which a call that isn't known yet may lie.
constexpr Offset kLongestGap = 200;
constexpr Offset kCoarsestTick = 10;
constexpr size_t kLongestLine = 256;

// What a call that falls on another, or behind its place, counts against that place. However a process is
// timed against another, its own jitter then leaves it with less than nothing.
constexpr float kCollision = -6;
constexpr float kStraggler = -2;

// Shares of a place's calls.
constexpr float kLeastFit = 0.4F;
constexpr float kLeastToLeadOn = 0.6F;

constexpr float kSeedsToCompare = 20;
constexpr float kSeedsRemembered = 1000;

// Returns whether the call is new to the list.
bool AddOnce(std::vector<const Call*>& calls, const Call& call) {
  if (std::ranges::find(calls, &call) != calls.end()) return false;
  calls.push_back(&call);
  return true;
}

// Calls `visit(call, gap)` for the calls on one `side` of `time`, nearest first, until it returns false.
// They begin with those that collide with a call at that time.
template <typename Visit>
void ForEachBeside(const Timeline& timeline, Offset time, int side, Visit visit) {
  const std::span<const Call> all = timeline.calls().all();
  const size_t later =
      timeline.calls().From(side > 0 ? time - kLeastConnect + 1 : time + kLeastConnect).size();
  for (size_t i = all.size() - later - (side > 0 ? 0 : 1); i < all.size(); i += side) {
    const Offset gap = side * (all[i].start - time);
    if (gap > kLongestGap || !visit(all[i], gap)) return;
  }
}

}  // namespace

void Bursts::Place::Judge() {
  const float beyond_chance = own.sum + strays;
  kept = fit.Significant(kept) && own.Significant(kept) && fit.sum > kLeastFit * beyond_chance &&
         strays < kMostStrays * beyond_chance;
  if (fit.sum < -kCertain * fit.error()) *this = {};  // or it would hide a call that begins later
  if (!own.Above(2 * kCertain)) return;
  fit.Halve();
  own.Halve();
  found /= 2;
  strays /= 2;
}

// Goes one way from one seed.
class Bursts::Walk {
 public:
  Walk(Bursts& bursts, const Companions::Lead& seed, int side, Reading& reading)
      : bursts_(bursts),
        reading_(reading),
        timeline_(reading.timeline),
        rivals_(reading.facts.rivals),
        own_(reading.facts.services.service(reading.service)),
        own_after_(seed.own_after),
        local_answer_(seed.request->local && seed.weight > 0 ? Answer(*seed.request) : Answer()),
        seed_channel_(seed.call->channel),
        seed_(bursts.seeds_[seed_channel_]),
        side_(side) {}

  // Each call of a real line is looked beside again a little later, to cancel what chance puts there. What
  // that finds is followed too, since a stranger's call brings the rest of its own burst with it.
  void Follow(const Call& first, bool real) {
    for (const Call* from = &first; from != nullptr && reading_.lined_up.size() < kLongestLine;) {
      const Call* next = FindNext(*from, 0);
      const Call* stranger = real ? FindNext(*from, kCompanionDecoyShift) : nullptr;
      Look({*from, next, next, real ? Pass::kReal : Pass::kStray});
      if (real) Look({*from, next, stranger, Pass::kChance});
      reading_.recognised |=
          next != nullptr && next->channel != seed_channel_ && reading_.proved(next->channel);
      from = next != nullptr && AddOnce(reading_.lined_up, *next) ? next : nullptr;
      if (stranger != nullptr && AddOnce(reading_.lined_up, *stranger)) Follow(*stranger, false);
    }
  }

 private:
  enum class Pass : uint8_t { kReal, kChance, kStray };
  // The gap between one call of the line and the next.
  struct Gap {
    const Call& from;
    const Call* to = nullptr;
    const Call* taken = nullptr;  // for the next call, in this pass
    Pass pass = Pass::kReal;

    Offset shift() const { return pass == Pass::kChance ? kCompanionDecoyShift : 0; }
  };

  bool Usual(Slot channel) const {
    if (channel == seed_channel_) return true;
    const auto with = seed_.with.find(channel);
    return with != seed_.with.end() && with->second > kMostStrays * std::max(seed_.count, kSeedsToCompare);
  }

  // Some of the calls that it starts next to may be a neighbour's, with the rest of that one's burst.
  bool Contested(Slot next_to, Slot channel) const {
    return rivals_.AnotherCallsTogether(reading_.service, next_to, channel) ||
           (!Usual(channel) && rivals_.AnotherMayCallBoth(reading_.service, next_to, channel));
  }

  // Whether a neighbour that has just been called may be making the call. It may be a proxy, which passes
  // a connection on as promptly as its client makes the next, or be making the one beside it too.
  bool NeighbourAtWork(Slot next_to, const Call& call, Offset shift) const {
    const Offset time = call.start - shift;
    const bool shared = rivals_.AnotherMayCallBoth(reading_.service, next_to, call.channel);
    for (const Request& other : timeline_.requests().From(time - (shared ? kLongestDetour : kLongestGap))) {
      if (other.start > time) break;
      if (other.service == reading_.service || other.end < time ||
          reading_.facts.services.service(other.service) == reading_.facts.channels.service(call.channel))
        continue;
      const bool relays = other.local && time - other.start <= kLongestGap &&
                          (std::abs(other.end - (call.end - shift)) <= kLongestGap ||
                           rivals_.Waits(other.service, call.channel));
      if (relays || (rivals_.MayCall(other.service, call.channel) && rivals_.MayCall(other.service, next_to)))
        return true;
    }
    return false;
  }

  bool LeadsOn(Slot from, const Call& call, Offset shift) const {
    const auto place = bursts_.places_.find({from, call.channel, side_});
    return place != bursts_.places_.end() && place->second.kept &&
           place->second.own.sum > kLeastToLeadOn * place->second.found && !Contested(from, call.channel) &&
           !NeighbourAtWork(from, call, shift);
  }

  const Call* FindNext(const Call& from, Offset shift) const {
    const Call* next = nullptr;
    ForEachBeside(timeline_, from.start + shift, side_, [&](const Call& call, Offset gap) {
      if (gap >= kLeastConnect && call.start - shift > own_after_ && LeadsOn(from.channel, call, shift))
        next = &call;
      return next == nullptr;
    });
    return next;
  }

  void Look(const Gap& gap) {
    const Offset room = gap.to == nullptr ? kNever : side_ * (gap.to->start - gap.from.start);
    const Offset shift = gap.shift();
    bool crowded = false;  // another call has taken the place
    ForEachBeside(timeline_, gap.from.start + shift, side_, [&](const Call& call, Offset lag) {
      const bool taken = &call == gap.taken;
      if (lag > room && !taken) return gap.taken != gap.to;
      const bool collides = lag < kLeastConnect || (!taken && room - lag < kLeastConnect);
      const bool in_place = !collides && lag <= kBurstGap;
      if (call.channel != gap.from.channel && call.start - shift > own_after_ &&
          reading_.facts.channels.service(call.channel) != own_ &&
          (reading_.only == nullptr || (*reading_.only)[call.channel]))
        Count(gap, call, collides ? kCollision : in_place ? 1 : crowded ? 0 : kStraggler, in_place || taken);
      crowded |= !collides;
      return true;
    });
  }

  void Count(const Gap& gap, const Call& call, float fit, bool in_line) {
    if (!in_line && gap.pass == Pass::kStray) return;
    Place& place = bursts_.places_[{gap.from.channel, call.channel, side_}];
    const float sign = gap.pass == Pass::kReal ? 1 : -1;
    if (in_line && place.kept) Sight(gap, call, sign);
    if (gap.pass != Pass::kStray) place.fit.Add(sign * fit);
    if (in_line) {
      place.own.Add(sign);
      place.found += gap.pass == Pass::kReal ? 1 : 0;
      place.strays += gap.pass == Pass::kStray ? 1 : 0;
      if (reading_.only == nullptr && place.own.sum > 0) seed_.with[call.channel] += sign;
    }
    place.Judge();
  }

  void Sight(const Gap& gap, const Call& call, float sign) {
    const bool flanked =
        &call != gap.taken && gap.to != nullptr && Usual(gap.from.channel) && Usual(gap.to->channel);
    const bool sure = flanked || Usual(call.channel);
    // The client's next calls may fall in behind those that the service makes after its answer.
    const bool may_be_clients = sign > 0 && local_answer_.MayHaveCaused(call.start, call.end, timeline_);
    if ((!flanked && Contested(gap.from.channel, call.channel)) || (!sure && may_be_clients) ||
        NeighbourAtWork(gap.from.channel, call, gap.shift()) || !AddOnce(reading_.sighted, call))
      return;
    reading_.sightings.push_back({call.channel, gap.from.channel, sign, sure});
  }

  Bursts& bursts_;
  Reading& reading_;
  const Timeline& timeline_;
  const Rivals& rivals_;
  ServiceId own_;
  Offset own_after_;
  Answer local_answer_;  // if the client is on this host
  Slot seed_channel_;
  Seed& seed_;
  int side_;  // 1 after the seed, -1 before it
};

void Bursts::Read(const Companions::Lead& seed, Reading& reading) {
  const Call& call = *seed.call;
  reading.sightings.clear();
  reading.recognised = false;
  if (reading.timeline.tick() > kCoarsestTick || call.start <= seed.own_after ||
      !AddOnce(reading.lined_up, call))
    return;
  for (const int side : {-1, 1}) Walk(*this, seed, side, reading).Follow(call, seed.weight > 0);
  // A seed without that company may be a neighbour's call. If the two were called together, even most may be.
  if (!reading.recognised)
    std::erase_if(reading.sightings,
                  [&](const Sighting& one) { return !one.sure || seed.may_be_in_lockstep; });
  for (const Sighting& sighting : reading.sightings) {
    Member& member = members_[sighting.channel];
    member.presence.AddMass(sighting.sign);
    member.next_to = sighting.next_to;
  }
  if (reading.only != nullptr || seed.weight < 0) return;
  Seed& seen = seeds_[call.channel];
  if (++seen.count < kSeedsRemembered) return;
  seen.count /= 2;
  for (auto& [channel, count] : seen.with) count /= 2;
}

void Bursts::EndSpan(absl::FunctionRef<float(Slot)> requests) {
  for (auto& [channel, member] : members_) {
    member.presence.AddAnchors(requests(channel));
    member.presence.Review();
  }
  absl::erase_if(members_, [](const auto& entry) { return entry.second.presence.vanished(); });
}

}  // namespace ripplemap

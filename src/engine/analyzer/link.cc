#include "engine/analyzer/link.h"

#include <array>
#include <bit>

namespace ripplemap {
namespace {

// In standard errors.
constexpr float kPromising = 2;
constexpr float kBound = 2;

constexpr size_t kAnchorsWhenCertain = 24;
constexpr size_t kAnchorsOfWideLink = 32;
constexpr size_t kMostDoorAudits = 32;  // anchors with calls, in a span
constexpr float kLeastHolds = 4;
constexpr float kHoldsToStayCleared = 40;
constexpr float kEnoughHolds = 2000;
constexpr float kSpreadOfACoin = 0.5F;

// The coin test passes only if most of a link's mass moves, so doors that it doesn't race may be allowed
// somewhat under half of that mass.
constexpr float kLeakAllowed = 0.35F;
constexpr float kLeakStillAllowed = 0.45F;
// When a door carries more of a link than this, the rest may be its earliest calls.
constexpr float kMostCarried = 0.75F;
constexpr float kAfterAnswerAllowed = 0.25F;
// Racing a door that shuts out less than this share of calls costs too little to be worth any leak.
constexpr float kCheapToRace = 0.05F;
constexpr float kNearlyAlwaysOpen = 0.7F;
constexpr float kLeastSpread = 0.2F;  // assumed of the mass at one anchor, relative to its mean

}  // namespace

void Link::Refit(const LagLaw& law) {
  // What was found about doors says nothing of lags that the law did not cover then.
  const Offset slack = (audited_.last() - audited_.first()) / 4;
  if (std::abs(law.mean() - audited_.mean()) > slack) {
    *this = Link(channel_, law);
  } else {
    law_ = law;
  }
}

void Link::Audit(std::span<const Anchor> anchors, const Timeline& timeline, const Doorway& doorway) {
  if (idle_) return;
  // Holds on neighbours are rare, so a link that waits for them looks at every anchor.
  const bool awaits_holds = law_.sharp() && !holds_tell_all_;
  size_t most = law_.sharp() ? anchors.size() : kAnchorsOfWideLink;
  if (door_mass_.Above(kCertain) && !awaits_holds && !(after_answer_ && held_answers_ < kEnoughHolds))
    most = std::min(most, kAnchorsWhenCertain);
  const bool doors_unsure = genuine() && law_.sharp() && !door_mass_.Above(kCertain / 2);
  size_t door_audits_left = doors_unsure ? anchors.size() : kMostDoorAudits;
  const bool promising = genuine() || (law_.sharp() && presence_.mass().Above(kPromising));
  const size_t stride = (anchors.size() + most - 1) / std::max<size_t>(most, 1);
  std::vector<Hit> hits;
  for (size_t i = stride > 1 ? spans_ % stride : 0; i < anchors.size(); i += stride) {
    const Anchor& anchor = anchors[i];
    if (!timeline.Covers(anchor.time, law_.last() + kDecoyGap, law_.last() + kNominalHold)) continue;
    const float mass = FindHits(anchor, timeline, hits);
    if (law_.sharp() && anchor.answer.held()) {
      held_answers_ += anchor.weight;
      for (const Hit& hit : hits) ahead_of_held_answer_.Add(hit.after_answer ? 0 : hit.mass);
    }
    if (!promising) continue;
    if (door_audits_left > 0) {
      door_anchors_ += anchor.weight;
      raced_anchors_ += anchor.weight;
      if (!hits.empty()) AuditDoors(anchor, hits, timeline, doorway);
      door_audits_left -= hits.empty() ? 0 : 1;
    }
    if (awaits_holds && anchor.weight > 0) AuditHolds(anchor, mass, doorway);
  }
  ++spans_;
  if (presence_.Review()) {
    calls_ /= 2;
    outlasting_ /= 2;
  }
  Judge(timeline.tick() > kTogether);
  Forget();
}

// A sharp link's decoy calls are those one hold later, so its mass is just what a coin can tell apart.
// A wide link's are those as long before the anchor, which cancels bursts. Returns the mass.
float Link::FindHits(const Anchor& anchor, const Timeline& timeline, std::vector<Hit>& hits) {
  hits.clear();
  const Stream<Call>& calls = timeline.CallsTo(channel_);

  const auto collect = [&](Offset from, int direction, float sign) {
    const Offset begin = direction > 0 ? from + law_.first() : from - law_.last() + 1;
    float mass = 0;
    for (const Call& call : calls.From(begin)) {
      if (call.start >= begin + law_.last() - law_.first()) break;
      const Offset lag = direction * (call.start - from);
      const Offset start = anchor.time + lag;
      const Offset end = timeline.TickOf(start) + (call.end - timeline.TickOf(call.start));
      const bool after_answer = anchor.answer.MayHaveCaused(start, end, timeline);
      const float weight = law_.Weight(lag) / law_.top_weight();
      hits.push_back({lag, sign * anchor.weight * weight, after_answer});
      calls_ += sign * anchor.weight;
      if (!call.late() && !anchor.answer.Follows(end)) outlasting_ += sign * anchor.weight;
      mass += weight;
    }
    return mass;
  };
  const float real = collect(anchor.time, 1, 1);
  const float decoy =
      law_.sharp() ? collect(anchor.time + kNominalHold, 1, -1) : collect(anchor.time, -1, -1);
  presence_.AddAnchors(anchor.weight);
  presence_.AddMass(anchor.weight * (real - decoy));
  return real - decoy;
}

void Link::AuditDoors(const Anchor& anchor, std::span<const Hit> hits, const Timeline& timeline,
                      const Doorway& doorway) {
  struct Opening {
    Offset lag;
    Door door;
    bool real;  // or else found at an unrelated time, to show what chance alone does
  };
  thread_local std::vector<Opening> openings;
  thread_local std::vector<Hit> by_lag;
  by_lag.assign(hits.begin(), hits.end());
  std::ranges::sort(by_lag, {}, &Hit::lag);
  openings.clear();
  for (const Offset from : {anchor.time, anchor.time - timeline.TickOf(law_.last() + kDecoyGap)}) {
    doorway.ForEach(from, from + by_lag.back().lag + 1, kAllDoors,
                    [&](Door door, Offset time, const Request*) {
                      openings.push_back({time - from, door, from == anchor.time});
                    });
  }
  std::ranges::sort(openings, {}, &Opening::lag);

  struct Count {
    int real;
    int chance;
  };
  std::array<Count, kMostDoors> counts;  // NOLINT(*-member-init): only those in `touched` are read
  DoorSet touched = 0;
  DoorSet open = 0;
  auto next = openings.begin();
  for (const Hit& hit : by_lag) {
    for (; next != openings.end() && next->lag <= hit.lag; ++next) {
      if (!Contains(touched, next->door)) counts[next->door] = {0, 0};
      touched |= SetOf(next->door);
      if (next->real) open |= SetOf(next->door);
      ++(next->real ? counts[next->door].real : counts[next->door].chance);
    }
    door_mass_.Add(hit.mass);
    door_calls_ += std::abs(hit.mass);
    for (DoorSet left = touched; left != 0; left &= left - 1) {
      const Door door = std::countr_zero(left);
      const Count& count = counts[door];
      DoorAudit& audit = AuditOf(door);
      audit.behind.Add(hit.mass * static_cast<float>(int{count.real > 0} - int{count.chance > 0}));
      audit.openings.Add(hit.mass * static_cast<float>(count.real - count.chance));
      if (count.chance > 0) audit.by_chance += std::abs(hit.mass);
    }
    if ((open & raced_doors_) != 0) continue;
    raced_mass_.Add(hit.mass);
    (hit.after_answer ? after_answer_mass_ : before_answer_mass_).Add(hit.mass);
  }
}

void Link::AuditHolds(const Anchor& anchor, float mass, const Doorway& doorway) {
  const DoorSet neighbours = (suspects_ | opened_) & ~SetOf(kSiblingDoor);
  for (DoorSet left = neighbours; left != 0; left &= left - 1)
    AuditOf(std::countr_zero(left)).holds.anchors += 1;
  doorway.ForEach(anchor.time, anchor.time + law_.last(), neighbours,
                  [&](Door door, Offset, const Request* request) {
                    AuditOf(door).holds.Add(request->coin.marked, mass);
                  });
}

void Link::HoldAudit::Add(bool was_held, float mass) {
  if (was_held) {
    held += 1;
    held_mass += mass;
  } else {
    unheld += 1;
    unheld_mass.Add(mass);
  }
}

std::optional<Link::Estimate> Link::HoldAudit::Moved(float strays) const {
  if (held < kLeastHolds || unheld < kLeastHolds) return std::nullopt;
  // A few holds may all have fallen on strays, and moved nothing for that reason alone.
  const float least_spread = std::min(kLeastSpread + 2 * std::sqrt(strays), kSpreadOfACoin);
  const float usual = unheld_mass.sum / unheld;
  const float spread =
      std::max(std::sqrt(std::max(unheld_mass.squares / unheld - usual * usual, 0.0F)), least_spread * usual);
  const float chances = (held + unheld) / anchors;
  const float moved = std::max(usual - held_mass / held, 0.0F) * chances;
  return Estimate{moved, moved + kBound * spread * std::sqrt(1 / held + 1 / unheld) * chances};
}

Link::DoorAudit& Link::AuditOf(Door door) {
  if (doors_.size() <= static_cast<size_t>(door)) doors_.resize(door + 1);
  return doors_[door];
}

// The share of the link's mass that comes after a door has opened, beyond what chance would do.
Link::Estimate Link::Behind(const DoorAudit& door) const {
  const float by_chance = door.by_chance / door_calls_;
  const bool count_openings = by_chance > kNearlyAlwaysOpen;
  const NoisySum& excess = count_openings ? door.openings : door.behind;
  const float whole = door_mass_.sum * (count_openings ? 1 : 1 - by_chance);
  const float one_call = door_mass_.squares / door_calls_;
  const float share = std::max(excess.sum / whole, 0.0F);
  return {share, share + kBound * std::sqrt(excess.squares + one_call * one_call / 4) / whole};
}

// The share that comes through it.
Link::Estimate Link::Carried(const DoorAudit& door) const {
  const Estimate by_timing = Behind(door);
  const std::optional<Estimate> moved = door.holds.Moved(door.by_chance / door_calls_);
  const float mass = door_mass_.sum / door_anchors_;
  if (!moved || moved->bound / mass >= by_timing.bound) return by_timing;
  return {moved->value / mass, moved->bound / mass};
}

// Calls after the answer are the service's own if they come ahead of an answer that is held.
bool Link::KeepsTimeWhenAnswerHeld() const {
  if (after_answer_mass_.sum <= kAfterAnswerAllowed / 2 * raced_mass_.sum) return false;
  const NoisySum& ahead = ahead_of_held_answer_;
  // This is asked again in every span, and once it passes nothing else stands in the way of the caller's
  // calls.
  constexpr float kBeyondChance = 5.5F;
  constexpr float kOnQuietChannel = 2.8F;
  const bool quiet = presence_.mass().squares < presence_.mass().sum;  // hardly any decoys
  return ahead.Above(quiet ? kOnQuietChannel : kBeyondChance) &&
         ahead.sum / held_answers_ > presence_.mass_per_anchor() / 2;
}

void Link::Judge(bool coarse_clock) {
  if (!genuine() || door_anchors_ <= 0 || !door_mass_.Above(kStillSignificant)) {
    clear_ = false;
    return;
  }
  JudgeDoors();
  const bool enough = raced_mass_.Significant(clear_);
  keeps_time_ = enough && KeepsTimeWhenAnswerHeld();
  after_answer_ = enough && !keeps_time_ && after_answer_mass_.sum > kAfterAnswerAllowed * raced_mass_.sum;
  const bool before_answer = before_answer_mass_.Significant(clear_);
  // A hold moves a wide link's doors along with its calls, so they cannot be raced.
  // On a coarse clock no call gets ahead of its own door, and many fall behind others.
  clear_ = enough && (coarse_clock || !mostly_carried_) && !after_answer_ && (keeps_time_ || before_answer) &&
           (law_.sharp() || suspects_ == 0);
}

void Link::JudgeDoors() {
  struct Candidate {
    Door door;
    Estimate carried;
  };
  std::vector<Candidate> candidates;
  opened_ = 0;
  mostly_carried_ = false;
  float own = 1;  // the share that no door accounts for
  for (Door door = 0; door < static_cast<Door>(doors_.size()); ++door) {
    const DoorAudit& audit = doors_[door];
    const Estimate carried = Carried(audit);
    if (carried.Significant()) {
      own -= carried.value;
      mostly_carried_ |= carried.value > kMostCarried;
    }
    if (Behind(audit).Significant()) opened_ |= SetOf(door);
    const float shut_out = audit.by_chance / door_calls_ + audit.behind.sum / door_mass_.sum;
    if (!law_.sharp() || shut_out >= kCheapToRace) candidates.push_back({door, carried});
  }
  std::ranges::sort(candidates, {},
                    [](const Candidate& one) { return std::pair(one.carried.bound, one.door); });

  DoorSet raced = law_.sharp() ? kAllDoors : 0;
  suspects_ = 0;
  holds_tell_all_ = true;
  // The doors' errors are independent, so they add in squares.
  float leak = 0;
  float variance = 0;
  for (const Candidate& candidate : candidates) {
    const float error = candidate.carried.bound - candidate.carried.value;
    const float allowed = own * (Contains(raced_doors_, candidate.door) ? kLeakAllowed : kLeakStillAllowed);
    // A door that is known to carry some calls stays raced, or the neighbour's next calls would be traced
    // too.
    const bool carries = law_.sharp() && candidate.carried.Significant();
    if (!carries && leak + candidate.carried.value + std::sqrt(variance + error * error) <= allowed) {
      leak += candidate.carried.value;
      variance += error * error;
      raced &= ~SetOf(candidate.door);
      holds_tell_all_ &= candidate.door == kSiblingDoor || !Contains(opened_, candidate.door) ||
                         doors_[candidate.door].holds.held >= kHoldsToStayCleared;
    } else {
      raced |= SetOf(candidate.door);
      suspects_ |= SetOf(candidate.door);
      holds_tell_all_ &= candidate.door == kSiblingDoor || doors_[candidate.door].holds.held >= kEnoughHolds;
    }
  }
  // Calls that were counted past a door that is suspect again say nothing now.
  if ((suspects_ & ~raced_doors_) != 0) {
    raced_anchors_ = 0;
    raced_mass_ = after_answer_mass_ = before_answer_mass_ = {};
  }
  raced_doors_ = raced;
}

void Link::Forget() {
  if (door_mass_.Above(4 * kCertain)) {
    door_anchors_ /= 2;
    raced_anchors_ /= 2;
    door_calls_ /= 2;
    for (NoisySum* sum : {&door_mass_, &raced_mass_, &after_answer_mass_, &before_answer_mass_}) sum->Halve();
    for (DoorAudit& door : doors_) door.HalveTiming();
  }
}

void Link::DoorAudit::HalveTiming() {
  behind.Halve();
  openings.Halve();
  by_chance /= 2;
}

}  // namespace ripplemap

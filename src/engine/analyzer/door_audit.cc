#include "engine/analyzer/door_audit.h"

#include <array>
#include <bit>
#include <utility>

namespace ripplemap {
namespace {

constexpr float kBound = 2;  // in standard errors
constexpr float kLeastHolds = 4;
constexpr float kHoldsToStayCleared = 40;
constexpr float kSpreadOfACoin = 0.5F;

// The coin test passes only if most of a link's mass moves, so doors that it doesn't race may be allowed
// somewhat under half of that mass.
constexpr float kLeakAllowed = 0.35F;
constexpr float kLeakStillAllowed = 0.45F;
constexpr float kMostCarried = 0.65F;
// Racing a door that shuts out less than this share of calls costs too little to be worth any leak.
constexpr float kCheapToRace = 0.05F;
constexpr float kNearlyAlwaysOpen = 0.7F;
constexpr float kLeastSpread = 0.2F;  // assumed of the mass at one anchor, relative to its mean

}  // namespace

Offset ScatteredGap(Offset anchor, const LagLaw& law) {
  constexpr Offset kLeastScatter = 8000;
  constexpr Offset kLawsScattered = 4;
  return kDecoyGap +
         static_cast<Offset>(Scatter(anchor) % std::max(kLeastScatter, kLawsScattered * law.last()));
}

void DoorAudit::Add(Offset anchor, float weight, std::span<const Hit> hits, const LagLaw& law,
                    const Timeline& timeline, const Doorway& doorway,
                    absl::FunctionRef<void(const Hit&)> raced) {
  anchors_ += weight;
  if (hits.empty()) return;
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
  for (const Offset from : {anchor, anchor - timeline.TickOf(law.last() + ScatteredGap(anchor, law))}) {
    doorway.ForEach(from, from + by_lag.back().lag + 1, kAllDoors,
                    [&](Door door, Offset time, const Request*) {
                      openings.push_back({time - from, door, from == anchor});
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
    mass_.Add(hit.mass);
    calls_ += std::abs(hit.mass);
    for (DoorSet left = touched; left != 0; left &= left - 1) {
      const Door door = std::countr_zero(left);
      const Count& count = counts[door];
      Record& audit = RecordOf(door);
      audit.behind.Add(hit.mass * static_cast<float>(int{count.real > 0} - int{count.chance > 0}));
      audit.openings.Add(hit.mass * static_cast<float>(count.real - count.chance));
      if (count.chance > 0) audit.by_chance += std::abs(hit.mass);
    }
    if ((open & raced_) == 0) raced(hit);
  }
}

void DoorAudit::AddHolds(Offset anchor, float mass, const LagLaw& law, const Doorway& doorway) {
  const DoorSet neighbours = (suspects_ | opened_) & ~SetOf(kSiblingDoor);
  for (DoorSet left = neighbours; left != 0; left &= left - 1)
    RecordOf(std::countr_zero(left)).holds.anchors += 1;
  doorway.ForEach(anchor, anchor + law.last(), neighbours, [&](Door door, Offset, const Request* request) {
    RecordOf(door).holds.Add(request->coin.marked, mass);
  });
}

void DoorAudit::HoldAudit::Add(bool was_held, float mass) {
  if (was_held) {
    held += 1;
    held_mass += mass;
  } else {
    unheld += 1;
    unheld_mass.Add(mass);
  }
}

std::optional<DoorAudit::Estimate> DoorAudit::HoldAudit::Moved(float strays) const {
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

DoorAudit::Record& DoorAudit::RecordOf(Door door) {
  if (doors_.size() <= static_cast<size_t>(door)) doors_.resize(door + 1);
  return doors_[door];
}

// The share of the link's mass that comes after a door has opened, beyond what chance would do.
DoorAudit::Estimate DoorAudit::Behind(const Record& door) const {
  const float by_chance = door.by_chance / calls_;
  const bool count_openings = by_chance > kNearlyAlwaysOpen;
  const NoisySum& excess = count_openings ? door.openings : door.behind;
  const float whole = mass_.sum * (count_openings ? 1 : 1 - by_chance);
  const float one_call = mass_.squares / calls_;
  const float share = std::max(excess.sum / whole, 0.0F);
  return {share, share + kBound * std::sqrt(excess.squares + one_call * one_call / 4) / whole};
}

// The share that comes through it.
DoorAudit::Estimate DoorAudit::Carried(const Record& door) const {
  const Estimate by_timing = Behind(door);
  const std::optional<Estimate> moved = door.holds.Moved(door.by_chance / calls_);
  const float mass = mass_.sum / anchors_;
  if (!moved || moved->bound / mass >= by_timing.bound) return by_timing;
  return {moved->value / mass, moved->bound / mass};
}

bool DoorAudit::Judge(bool sharp) {
  struct Candidate {
    Door door;
    Estimate carried;
  };
  std::vector<Candidate> candidates;
  opened_ = 0;
  mostly_carried_ = false;
  float own = 1;  // the share that no door accounts for
  for (Door door = 0; door < static_cast<Door>(doors_.size()); ++door) {
    if (Contains(shut_, door)) continue;
    const Record& audit = doors_[door];
    const Estimate carried = Carried(audit);
    if (carried.Significant()) {
      own -= carried.value;
      mostly_carried_ |= carried.value > kMostCarried;
    }
    if (Behind(audit).Significant()) opened_ |= SetOf(door);
    const float shut_out = audit.by_chance / calls_ + audit.behind.sum / mass_.sum;
    if (!sharp || shut_out >= kCheapToRace) candidates.push_back({door, carried});
  }
  std::ranges::sort(candidates, {},
                    [](const Candidate& one) { return std::pair(one.carried.bound, one.door); });

  DoorSet raced = sharp ? ~shut_ : 0;
  suspects_ = 0;
  holds_tell_all_ = true;
  // The doors' errors are independent, so they add in squares.
  float leak = 0;
  float variance = 0;
  for (const Candidate& candidate : candidates) {
    const float error = candidate.carried.bound - candidate.carried.value;
    const float allowed = own * (Contains(raced_, candidate.door) ? kLeakAllowed : kLeakStillAllowed);
    // A door that is known to carry some calls stays raced, or the neighbour's next calls would be traced
    // too.
    const bool carries = sharp && candidate.carried.Significant();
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
  return (suspects_ & ~std::exchange(raced_, raced)) != 0;
}

void DoorAudit::Halve() {
  anchors_ /= 2;
  calls_ /= 2;
  mass_.Halve();
  for (Record& door : doors_) door.HalveTiming();
}

void DoorAudit::Record::HalveTiming() {
  behind.Halve();
  openings.Halve();
  by_chance /= 2;
}

}  // namespace ripplemap

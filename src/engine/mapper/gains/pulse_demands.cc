#include "engine/mapper/gains/pulse_demands.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ripplemap {
namespace {

// A service that gets no requests can learn nothing from pulses.
constexpr Micros kLongestUntimed = kHour;

// A settled pair is measured again for a while, once the calls behind it have changed by both of these.
constexpr double kChangedShare = 0.2;
constexpr double kChangedCalls = 0.05;
constexpr Micros kTimeToMeasureAgain = kHour;
// Pairs that have shown nothing in a day may never be settled. They then get one hour in so many.
constexpr Micros kLongestFullSearch = kDay;
constexpr int kHoursForEachSearch = 4;
// A gain can change while its calls stay the same, so one that is known is checked for this long in each
// hour.
constexpr Micros kTimeToCheck = 10 * kMinute;

// Each change costs a span's trials, so there are only two limits to an octave.
uint32_t RoundOdds(double chance) {
  const double odds = std::max(chance * int{kPulseOddsScale}, 1.0);
  return static_cast<uint32_t>(std::exp2(std::floor(2 * std::log2(odds)) / 2));
}

}  // namespace

void PulseDemands::Follow(ServiceId id, const Dependent& dependent, Micros now) {
  const auto found = askers_.find(id);
  if (found == askers_.end()) return;
  Asker& asker = found->second;
  if (asker.followed && std::abs(now - *asker.followed) < asker.pause) return;
  if (!asker.followed) asker.since = now;
  asker.followed = now;
  // The pauses differ, which spreads the work over the rounds.
  asker.pause = std::min<Micros>(asker.pause + kSpanLength, kMinute + id % 7 * kSpanLength);
  Demands demands;
  for (const auto& [dependency, need] : dependent.Needs()) {
    const bool its_hour = (now / kHour + dependency) % kHoursForEachSearch == 0;
    if (need == Dependent::Need::kSearch && now - asker.since > kLongestFullSearch && !its_hour) continue;
    if (need == Dependent::Need::kCheck && (now + dependency * kTimeToCheck) % kHour >= kTimeToCheck)
      continue;
    const auto level = need == Dependent::Need::kVerdict ? pb::PulseDemand::URGENT : pb::PulseDemand::SPARE;
    // Its own pulses show which of its messages are answers.
    for (const ServiceId pulsed : {dependency, id})
      demands[pulsed].level = std::max(demands[pulsed].level, level);
  }
  FollowUsage(id, now, asker);
  for (const auto& [service, usage] : asker.usage) {
    if (std::abs(now - usage.changed) < kTimeToMeasureAgain)
      demands.try_emplace(service, Demand{pb::PulseDemand::SPARE});
  }
  for (const auto& [service, chance] : pile_up_.LimitsFor(id)) demands[service].most_odds = RoundOdds(chance);
  if (asker.demands == demands) return;
  Count(demands, 1);
  Count(std::exchange(asker.demands, std::move(demands)), -1);
}

void PulseDemands::FollowUsage(ServiceId id, Micros now, Asker& asker) const {
  PileUp::ByCallee below = pile_up_.CallsBelow(id);
  for (const auto& [service, made] : below) {
    if (made.calls > kChangedCalls) asker.usage.try_emplace(service);
  }
  for (auto& [service, usage] : asker.usage) {
    const double calls = below[service].calls;
    if (std::abs(calls - usage.calls) > std::max(kChangedShare * usage.calls, kChangedCalls))
      usage = {calls, now};
  }
}

void PulseDemands::Count(const Demands& demands, int change) {
  for (const auto& [service, demand] : demands) {
    auto& askers = counts_[service];
    if ((askers[demand] += change) == 0) askers.erase(demand);
    changed_.insert(service);
  }
}

void PulseDemands::Give(const Catalog& catalog, Micros now, Planner& planner) {
  absl::erase_if(askers_, [&](const auto& entry) {
    const bool idle = std::abs(now - entry.second.timed) > kLongestUntimed;
    if (idle) Count(entry.second.demands, -1);
    return idle;
  });
  for (const ServiceId service : std::exchange(changed_, {})) {
    pb::PulseDemand whole;
    for (const auto& [demand, askers] : counts_[service]) {
      pb::PulseDemand part;
      part.set_level(demand.level);
      part.set_most_odds(demand.most_odds);
      MergeDemand(part, whole);
    }
    planner.SetDemand(service, whole, catalog);
  }
}

}  // namespace ripplemap

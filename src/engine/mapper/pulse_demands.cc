#include "engine/mapper/pulse_demands.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ripplemap {
namespace {

// Each change costs a span's trials, so there are only two limits to an octave.
uint32_t RoundOdds(double chance) {
  const double odds = std::max(chance * int{kPulseOddsScale}, 1.0);
  return static_cast<uint32_t>(std::exp2(std::floor(2 * std::log2(odds)) / 2));
}

}  // namespace

void PulseDemands::Ask(ServiceId asker, Needs needs) {
  Demands demands;
  for (const auto& [dependency, need] : needs) {
    const auto level = need == Dependent::Need::kVerdict ? pb::PulseDemand::URGENT : pb::PulseDemand::SPARE;
    // Its own pulses are the tests' control.
    for (const ServiceId id : {dependency, asker}) demands[id].level = std::max(demands[id].level, level);
  }
  if (Knob("PILE", 1)) // KNOB
  for (const auto& [service, chance] : pile_up_.LimitsFor(asker)) demands[service].most_odds = RoundOdds(chance);
  Demands& asked = by_asker_[asker];
  if (asked == demands) return;
  Count(demands, 1);
  Count(std::exchange(asked, std::move(demands)), -1);
}

void PulseDemands::Count(const Demands& demands, int change) {
  for (const auto& [service, demand] : demands) {
    auto& askers = askers_[service];
    if ((askers[demand] += change) == 0) askers.erase(demand);
    changed_.insert(service);
  }
}

void PulseDemands::Give(const Catalog& catalog, Planner& planner) {
  for (const ServiceId service : std::exchange(changed_, {})) {
    pb::PulseDemand whole;
    for (const auto& [demand, askers] : askers_[service]) {
      pb::PulseDemand part;
      part.set_level(demand.level);
      part.set_most_odds(demand.most_odds);
      MergeDemand(part, whole);
    }
    planner.SetDemand(service, whole, catalog);
  }
}

}  // namespace ripplemap

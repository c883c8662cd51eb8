#include <fmt/format.h>

#include <numeric>

#include "mesh/generate/draft.h"

namespace ripplemesh {
namespace {

constexpr LogNormal kRate{30, 2.5};
constexpr double kHighestRate = 33000;
// Quiet services get less than the law gives them, since health checks come on top.
constexpr double kQuietPower = 1.35;
constexpr double kBusyRate = 300;
constexpr double kEntryShare = 0.13;
constexpr double kLeafShare = 0.39;
constexpr double kPopularShare = 0.01;
constexpr double kPopularChanceIfBusiest = 0.7;
constexpr Range kTeamSize{6, 30};
constexpr uint32_t kFirstPort = 2000;

// More traffic for every service would make more calls easy to prove, so only the busy ones get it.
std::vector<double> DrawRates(uint32_t count, double total, Dice& dice) {
  constexpr double kPowerStep = 0.005;
  constexpr double kHighestPower = 4;
  std::vector<double> drawn = dice.Stratified(kRate, count);
  for (double& rate : drawn) rate = std::min(rate, kRate.median * std::pow(rate / kRate.median, kQuietPower));
  const auto stretch = [&](double power, double highest) {
    std::vector<double> rates;
    for (const double rate : drawn)
      rates.push_back(
          std::min(highest, rate < kBusyRate ? rate : kBusyRate * std::pow(rate / kBusyRate, power)));
    return rates;
  };
  std::vector<double> rates = stretch(1, kHighestRate);
  const double highest = kHighestRate * total / std::reduce(rates.begin(), rates.end());
  for (double power = 1; power < kHighestPower && std::reduce(rates.begin(), rates.end()) < total;)
    rates = stretch(power += kPowerStep, highest);
  return rates;
}

// Popular services are among the busiest, and sit at the two deepest levels.
std::vector<uint32_t> ChoosePopular(std::vector<Role>& roles, Dice& dice) {
  std::vector<uint32_t> by_rate(roles.size());
  std::iota(by_rate.begin(), by_rate.end(), 0);
  std::ranges::stable_sort(by_rate, std::greater(), [&](uint32_t service) { return roles[service].rate; });
  const auto wanted = static_cast<size_t>(std::ceil(kPopularShare * static_cast<double>(roles.size())));
  std::vector<uint32_t> others;
  size_t chosen = 0;
  for (const uint32_t service : by_rate) {
    if (chosen < wanted && dice.Chance(kPopularChanceIfBusiest)) {
      roles[service].popular = true;
      roles[service].level = kLeafLevel - chosen++ % 2;
    } else {
      others.push_back(service);
    }
  }
  return others;
}

void AssignLevels(std::vector<uint32_t> services, std::vector<Role>& roles, Dice& dice) {
  dice.Shuffle(services);
  for (size_t i = 0; i < services.size(); ++i) {
    const double rank = static_cast<double>(i) / static_cast<double>(services.size());
    const auto middle = static_cast<uint32_t>(1 + dice.Below(kLeafLevel - 1));
    roles[services[i]].level = rank < kEntryShare ? 0 : rank < 1 - kLeafShare ? middle : kLeafLevel;
  }
}

}  // namespace

Draft DraftServices(uint32_t count, double rate, Dice& dice) {
  Draft draft;
  for (const double own : DrawRates(count, rate, dice)) draft.roles.push_back({.rate = own});
  AssignLevels(ChoosePopular(draft.roles, dice), draft.roles, dice);
  size_t places_in_team = 0;
  for (uint32_t service = 0; service < count; ++service, --places_in_team) {
    if (places_in_team == 0) {
      places_in_team = dice.Round(dice.Within(kTeamSize));
      draft.teams.emplace_back();
    }
    const uint32_t team = draft.roles[service].team = draft.teams.size() - 1;
    draft.teams.back().push_back(service);
    draft.mesh.services.push_back(
        {.name = fmt::format("t{}-s{}", team, service), .port = static_cast<uint16_t>(kFirstPort + service)});
  }
  return draft;
}

}  // namespace ripplemesh

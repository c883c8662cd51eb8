#include "engine/depends/way.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "engine/stats/tally.h"

namespace ripplemap {

void Way::Add(ServiceId callee, StepBet bet, bool passes) {
  stops |= passes ? 0 : 1U << chain.size();
  chain.push_back(callee);
  bets.push_back(bet);
}

bool Way::GoesOn() const {
  return chain.size() < kMostSteps && (linked || stops == 0 || Tests(std::countr_zero(stops)));
}

void PackWays(std::span<const Way> ways, pb::Relay::Ways& packed) {
  packed.mutable_chain()->Assign(ways.front().chain.begin(), ways.front().chain.end());
  const auto count = static_cast<int>(ways.size());
  for (auto* field : {packed.mutable_answers(), packed.mutable_flaws(), packed.mutable_reach_us()})
    field->Reserve(count);
  packed.mutable_bets()->Reserve(count * packed.chain_size());
  for (const Way& way : ways) {
    packed.add_answers(way.answer);
    packed.add_flaws(way.stops << 2 | (way.absorbed ? 2 : 0) | (way.linked ? 0 : 1));
    packed.add_reach_us(way.reach);
    for (const StepBet& bet : way.bets)
      packed.add_bets(bet.odds == 0 ? 0 : CellOf({.odds = bet.odds, .marked = bet.marked}, bet.level));
  }
}

std::vector<Way> UnpackWays(const pb::Relay::Ways& packed, size_t service_count) {
  const Way::Chain chain(packed.chain().begin(), packed.chain().end());
  if (chain.empty() || chain.size() >= Way::kMostSteps || std::ranges::max(chain) >= service_count ||
      packed.flaws_size() != packed.answers_size() || packed.reach_us_size() != packed.answers_size() ||
      std::cmp_not_equal(packed.bets_size(), chain.size() * packed.answers_size()))
    return {};
  std::vector<Way> ways;
  ways.reserve(packed.answers_size());
  auto cell = packed.bets().begin();
  for (int i = 0; i < packed.answers_size(); ++i) {
    Way& way = ways.emplace_back();
    way.chain = chain;
    way.stops = packed.flaws(i) >> 2;
    way.absorbed = (packed.flaws(i) & 2) != 0;
    way.linked = packed.flaws(i) % 2 == 0;
    way.answer = packed.answers(i);
    way.reach = static_cast<Offset>(packed.reach_us(i));
    if (way.stops >> chain.size() != 0 || way.reach < 0) return {};
    while (way.bets.size() < chain.size()) {
      const Tally::Entry entry{*cell++};
      if (entry.cell >> 8 > kTrialMaxOdds || entry.level() > kTopLevel) return {};
      way.bets.push_back({.odds = static_cast<uint16_t>(entry.cell >> 8),
                          .level = static_cast<int8_t>(entry.level()),
                          .marked = entry.marked()});
    }
  }
  return ways;
}

}  // namespace ripplemap

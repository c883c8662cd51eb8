#include "engine/mapper/gains/pulse_orders.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/budget/trial.h"
#include "engine/catalog/budgets.h"

namespace ripplemap {
namespace {

// An order begins this many spans ahead, so that all instances have it by then.
constexpr SpanId kNotice = 2;
// A smaller change of the odds isn't worth new plans for all of a service's hosts.
constexpr double kSmallestChange = 0.1;

// A busy instance takes no part at odds above `busy_odds`, so crossing those always matters.
bool Differs(uint32_t given, uint32_t wanted, uint32_t busy_odds) {
  return (given > busy_odds && wanted <= busy_odds) || given > kQuietChanceInBudgets * (busy_odds + 1) ||
         std::abs(1.0 * given - wanted) > kSmallestChange * given;
}

}  // namespace

void PulseOrders::Add(std::span<const PulseTrials> trials) {
  for (auto& [id, service] : services_) service.schedule.Add(trials[id]);
}

std::string PulseOrders::NextSecret() {
  std::array<uint64_t, 2> words{};
  for (uint64_t& word : words)
    word = SipHash(secret_[0], secret_[1], ++words_drawn_ * shard_.count + shard_.index);
  return {reinterpret_cast<const char*>(words.data()), sizeof words};
}

void PulseOrders::Give(const Catalog& catalog, const pb::Policy& policy, Micros now, Planner& planner) {
  for (ServiceId id = shard_.index; id < catalog.service_count(); id += shard_.count) {
    auto& [schedule, orders] = services_[id];
    pb::PulseOrder wanted;
    wanted.set_from_span(SpanOf(now) + kNotice);
    const uint32_t budget_ppm = BudgetOf(policy, catalog, id);
    const PulseSchedule::Odds odds = schedule.OddsWithin(budget_ppm);
    wanted.set_odds(odds.spare);
    wanted.set_urgent_odds(odds.urgent);
    const auto is_outdated =
        [&, busy = OddsForChance(kTrialChanceScale, budget_ppm)](const pb::PulseOrder& given) {
          return Differs(given.odds(), odds.spare, busy) || Differs(given.urgent_odds(), odds.urgent, busy);
        };
    // After the clocks are set back, the same slots come again, and need new coins.
    if (!orders.empty() && orders.back().from_span() > wanted.from_span()) orders.clear();
    if (!orders.empty() && (orders.back().from_span() >= SpanOf(now) || !is_outdated(orders.back())))
      continue;
    wanted.set_secret(NextSecret());
    if (orders.size() == 2) orders.erase(orders.begin());
    orders.push_back(std::move(wanted));
    planner.SetPulses(id, orders, catalog);
  }
}

}  // namespace ripplemap

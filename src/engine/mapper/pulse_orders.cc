#include "engine/mapper/pulse_orders.h"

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

bool Differs(const pb::PulseOrder& given, const pb::PulseOrder& wanted, uint32_t most_odds) {
  return given.odds() > most_odds || given.budget_ppm() != wanted.budget_ppm() ||
         std::abs(1.0 * given.odds() - wanted.odds()) > kSmallestChange * given.odds();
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
    auto& [schedule, orders] = services_.try_emplace(id, Service{PulseSchedule(id)}).first->second;
    pb::PulseOrder wanted;
    wanted.set_from_span(SpanOf(now) + kNotice);
    // A busy instance takes no part at odds above its budget.
    const uint32_t most_odds = OddsForChance(kTrialChanceScale, BudgetOf(policy, catalog, id));
    wanted.set_odds(std::min<uint32_t>(schedule.order().odds, most_odds));
    wanted.set_budget_ppm(schedule.order().budget_ppm);
    // After the clocks are set back, the same slots come again, and need new coins.
    if (!orders.empty() && orders.back().from_span() > wanted.from_span()) orders.clear();
    if (!orders.empty() &&
        (orders.back().from_span() >= SpanOf(now) || !Differs(orders.back(), wanted, most_odds)))
      continue;
    wanted.set_secret(NextSecret());
    if (orders.size() == 2) orders.erase(orders.begin());
    orders.push_back(std::move(wanted));
    planner.SetPulses(id, orders, catalog);
  }
}

}  // namespace ripplemap

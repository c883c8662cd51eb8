#include "engine/pulse/pulser_io.h"

#include <endian.h>

#include <algorithm>
#include <cstring>

#include "engine/pulse/schedule.h"

namespace ripplemap {
namespace {

uint32_t RivalPpm(const pb::InstancePlan& plan, uint32_t own_ppm) {
  uint32_t lowest = 0;
  const auto add = [&](const pb::TrialRule& rule) {
    if (rule.share() != 0 && !rule.yields())
      lowest = RuleBudgetPpm(lowest == 0 ? own_ppm : lowest, rule.budget_ppm());
  };
  add(plan.on_requests());
  for (const pb::InstancePlan::ReplyRule& reply : plan.on_replies()) add(reply.rule());
  return lowest;
}

PulseRule RuleOf(const pb::PulseOrder& order, const pb::InstancePlan& plan) {
  const uint32_t instance_ppm = Least(plan.budget_ppm(), kBudgetMaxPpm);
  PulseRule rule{.service = plan.service(),
                 .from_span = static_cast<uint64_t>(std::max<SpanId>(order.from_span(), 0)),
                 .budget_ppm = RuleBudgetPpm(instance_ppm, order.budget_ppm())};
  if (order.secret().size() != kPulseSecretBytes || order.odds() == 0 ||
      order.odds() > OddsForChance(kTrialChanceScale, kQuietChanceInBudgets * instance_ppm)) {
    return rule;
  }
  std::memcpy(rule.secret, order.secret().data(), kPulseSecretBytes);
  for (uint64_t& word : rule.secret) word = le64toh(word);
  rule.odds = order.odds();
  rule.rival_ppm = RivalPpm(plan, rule.budget_ppm);
  rule.share_percent = kPulseSharePercent;
  rule.only_if_quiet = rule.odds > OddsForChance(kTrialChanceScale, instance_ppm);
  const uint64_t hash = SipHash(rule.secret[0], rule.secret[1], uint64_t{rule.service} << 32 | rule.odds);
  rule.coin_id = 1 + hash % (kMixedCoins - 1);
  return rule;
}

}  // namespace

PulseRules PulseRulesOf(const pb::InstancePlan& plan) {
  const int count = plan.pulses_size();
  if (count == 0) return {};
  return {.earlier = RuleOf(plan.pulses(std::max(count - 2, 0)), plan),
          .latest = RuleOf(plan.pulses(count - 1), plan)};
}

void LogSlot(const SlotNote& note, PulseLog& log) {
  log.requests += note.requests;
  ++log.costs.slots;
  log.costs.singles += note.singles;
  if (note.opens_span) {
    log.costs += {.earned = 1.0 * note.budget / int{kCrowdScale} / int{kSpansPerMinute},
                  .instances = 1,
                  .busy = note.nearly_busy ? 1.0 : 0.0};
  }
  if (note.odds == 0) return;
  log.odds = note.odds;
  log.coin_id = log.coin_id == 0 || log.coin_id == note.coin_id ? note.coin_id : kMixedCoins;
  if (note.takes_part) log.took_part.set(note.slot);
  if (!note.marked) return;
  MarkAt(note.slot, log);
  ++log.costs.marks;
}

PulseLog::Mark& MarkAt(uint16_t slot, PulseLog& log) {
  const auto place = std::ranges::lower_bound(log.marks, slot, {}, &PulseLog::Mark::slot);
  return place != log.marks.end() && place->slot == slot ? *place : *log.marks.insert(place, {.slot = slot});
}

}  // namespace ripplemap

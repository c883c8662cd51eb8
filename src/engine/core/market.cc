#include "engine/core/market.h"

#include <algorithm>
#include <cmath>

#include "engine/budget/trial.h"
#include "engine/core/pair_tester.h"

namespace ripplemap {
namespace {

constexpr double kPpm = kBudgetPpmScale;
constexpr double kChances = kTrialChanceScale;
constexpr double kBudget = double{kBudgetMaxPpm} / kPpm;
constexpr double kMostOdds = double{kTrialMaxOdds} / kChances;
// Shams cost no budget, and the more there are, the more each mark tells. They do cost records.
constexpr double kLeastOdds = 1.0 / 32;
constexpr double kMostTrialsPerSecond = 100;
// A test asks for the marks that would finish it in about a quarter of a minute.
constexpr double kNatsPerSecond = 1.5;
// A test that would gain less than this gets no marks, until its law improves.
constexpr double kLeastNatsPerSecond = 2.0 / 86400;
// Only the odds limit what a mark can tell beyond this.
constexpr double kMostInformation = 3;
constexpr Micros kPatienceForShortHolds = 2 * kMinute;

// After `patience`, a question's share of the budget falls in step with its age, so that a slow one still
// ends and a hopeless one takes ever less. It keeps `least_marks_per_s`, so quiet services always use all of
// theirs.
struct Priority {
  double weight;
  Micros patience;
  double least_marks_per_s;
  double budget;  // the most that an instance may have spent for these marks to be made
};
Priority PriorityOf(ClaimKind kind) {
  if (kind == ClaimKind::kCalls)
    return {.weight = 1, .patience = 30 * kMinute, .least_marks_per_s = 0.2, .budget = kBudget};
  return {.weight = 0.05, .patience = 10 * kMinute, .least_marks_per_s = 0.01, .budget = kBudget / 2};
}

struct Bid {
  const Demand* demand = nullptr;
  double value = 0;  // of one mark
  double marks_per_s = 0;
  double budget = 0;
  bool long_holds = false;
};

// What the input's tests would take from a budget of `budget_per_s` marks.
Bid BidFor(const Demand& demand, double budget_per_s) {
  Bid bid{.demand = &demand};
  for (const Need& need : demand.needs) {
    const bool long_holds =
        need.age > kPatienceForShortHolds && need.long_information > 1.5 * need.information;
    const double information =
        std::min(long_holds ? need.long_information : need.information, kMostInformation);
    const Priority priority = PriorityOf(KindOf(need.claim));
    const double effort =
        static_cast<double>(priority.patience) / static_cast<double>(std::max(need.age, priority.patience));
    const double marks_per_s =
        std::min(kNatsPerSecond / information, std::max(effort * budget_per_s, priority.least_marks_per_s));
    if (information * marks_per_s < kLeastNatsPerSecond) continue;
    bid.value += priority.weight * effort * information;
    bid.marks_per_s = std::max(bid.marks_per_s, marks_per_s);
    bid.budget = std::max(bid.budget, priority.budget);
    bid.long_holds |= long_holds;
  }
  return bid;
}

// Plans stay the same for longer if their figures are round.
double RoundUp(double value) { return std::exp2(std::ceil(std::log2(value))); }

// `held` is the share of the input's messages to hold.
void AddWish(pb::Wish::Kind kind, ServiceId caller, const Bid& bid, double held, double budget,
             pb::Wishes& wishes) {
  const Demand& demand = *bid.demand;
  pb::Wish& wish = *wishes.add_list();
  wish.set_kind(kind);
  wish.set_caller(caller);
  wish.set_service(ServiceOf(demand.input));
  if (kind == pb::Wish::ON_REPLIES)
    wish.mutable_servers()->Assign(demand.servers.begin(), demand.servers.end());
  held = RoundUp(held);
  const double odds = std::clamp(RoundUp(held * std::max(1.0, demand.per_s / kMostTrialsPerSecond)),
                                 kLeastOdds, std::max(kMostOdds / 2, held));
  pb::TrialRule& rule = *wish.mutable_rule();
  rule.set_odds(static_cast<uint32_t>(odds * kChances));
  rule.set_share(static_cast<uint32_t>(std::ceil(held / odds * kChances)));
  rule.set_longest_hold_us(bid.long_holds ? kLongHold : kUsualHold);
  constexpr double kStepPpm = 1000;
  budget = std::min(budget, bid.budget);
  rule.set_budget_ppm(static_cast<uint32_t>(std::ceil(budget * kPpm / kStepPpm) * kStepPpm));
}

// The share of messages to ask for. Where that is the whole budget it asks for more, and the injector's count
// is the limit: on a quiet input, a hold that is allowed must be made before the minute ends.
double ShareOfMessages(double marks_per_s, double per_s) {
  const double share = marks_per_s / per_s;
  return share < kBudget ? share : 2 * kBudget;
}

}  // namespace

void WishForWholeRecords(ServiceId caller, ServiceId service, pb::Wishes& wishes) {
  pb::Wish& wish = *wishes.add_list();
  wish.set_kind(pb::Wish::WHOLE_RECORDS);
  wish.set_caller(caller);
  wish.set_service(service);
}

void AddWishes(ServiceId caller, double requests_per_s, std::span<const Demand> demands, pb::Wishes& wishes) {
  const double budget_per_s = kBudget * requests_per_s;
  std::vector<Bid> own;
  for (const Demand& demand : demands) {
    const bool replies = !IsInbound(demand.input);
    const Bid bid = BidFor(demand, kBudget * demand.per_s);
    if (bid.value == 0) continue;
    // A busy client leaves some of the callee's budget for the callee's own tests, and for its quiet clients.
    const double callee_budget = demand.per_s * kBudget * 60 > 2 ? 0.8 * kBudget : kBudget;
    if (replies)
      AddWish(pb::Wish::ON_REPLIES, caller, bid, ShareOfMessages(bid.marks_per_s, demand.per_s),
              callee_budget, wishes);
    Bid unmet = replies ? BidFor(demand, budget_per_s) : bid;
    if (replies) unmet.marks_per_s -= kBudget * demand.per_s;
    if (unmet.marks_per_s > 0) own.push_back(unmet);
  }

  // Each rule may spend only what the more useful ones leave, and always enough for a hold or two a minute.
  // Once nothing is left, only rules that are nearly as useful are kept.
  const double least_budget = std::max(kBudget / 2, 2 / (60 * requests_per_s));
  std::ranges::stable_sort(own, std::greater<>(), &Bid::value);
  double left = kBudget;
  double least_value = 0;
  double best_on_calls = 0;
  for (const Bid& bid : own) {
    const double per_s = bid.demand->per_s;
    const bool on_requests = IsInbound(bid.demand->input);
    if (bid.value < least_value || (!on_requests && budget_per_s * 60 < 1)) continue;
    // An injector keeps holds on calls apart, by as much as half a minute, so a less useful one must be rare.
    if (!on_requests) best_on_calls = std::max(best_on_calls, bid.value);
    const double most_on_calls = bid.value < best_on_calls / 4 ? 1.0 / 300 : 2 * budget_per_s;
    const double held = on_requests ? ShareOfMessages(bid.marks_per_s, per_s)
                                    : std::min(std::min(bid.marks_per_s, most_on_calls) / per_s, kMostOdds);
    AddWish(on_requests ? pb::Wish::ON_REQUESTS : pb::Wish::ON_CALLS, caller, bid, held,
            std::max(left, least_budget), wishes);
    if (left > 0) least_value = bid.value / 4;
    left -= held * per_s / requests_per_s;
    if (left > 0) least_value = 0;
  }
}

}  // namespace ripplemap

#include "engine/core/market.h"

#include <algorithm>
#include <cmath>

#include "engine/budget/trial.h"
#include "engine/core/pair_tester.h"

namespace ripplemap {
namespace {

constexpr double kChances = kTrialChanceScale;
constexpr double kBudget = double{kBudgetMaxPpm} / double{kBudgetPpmScale};
constexpr double kMostOdds = double{kTrialMaxOdds} / kChances;
// Shams cost no budget, and the more there are, the more each mark tells. They do cost records.
constexpr double kLeastOdds = 1.0 / 32;
constexpr double kLeastOddsOfChains = 1.0 / 64;
// As much as an open test of a wait. With less, a quiet instance would make none while it has a call to
// prove.
constexpr double kValueOfChains = 1.0 / 16;
constexpr double kValueOfAsked = 1024;
constexpr double kMostTrialsPerSecond = 100;
// Of a span, for trials. It leaves room for a server's clock to differ from its client's.
constexpr double kLeastPart = 1.0 / 16;
static_assert(kTrialSpanUs == kSpanLength);
constexpr double kMostOfChains =
    0.0199;  // of the replies. A bid for the whole budget would ask for higher odds
// About what a claim needs, with the cost of its weights and stakes.
constexpr double kNatsForProof = 16;
// Only the odds limit what a mark can tell beyond this.
constexpr double kMostInformation = 3;
// Long holds are for tests that gain this much from them.
constexpr double kWorthLongHolds = 1.5;
constexpr Micros kQuickTest = 3 * kMinute;
// Each hold may overrun and rest its host. So a test is dear if it needs more marks than the first, and more
// than the second in a second. Those give way after an overrun, and get at most the third in any case.
constexpr double kMostMarksOfCheap = 100;
constexpr double kFewMarksPerSecond = 0.03;
constexpr double kMostMarksPerSecond = 0.5;
constexpr double kWaitCost = 4;  // a wait's marks count this many times, since a chain's test may prove it
// Values are compared in steps of this factor.
constexpr double kValueStep = 4;

struct Priority {
  double weight;      // of its evidence
  double days;        // a test that one instance can't finish in this long gets no marks,
  double most_marks;  // nor does one that needs more than this
};
// Calls come first. At first a call comes before any wait, however weak its test. Later it
// is likely to be a rare one, which must not shut the waits out all day.
Priority PriorityOf(ClaimKind kind, Micros age = 0) {
  const bool young = age < kYouth;
  if (kind == ClaimKind::kCalls) return {.weight = young ? 64.0 : 1.0, .days = 4, .most_marks = 1e7};
  if (kind == ClaimKind::kDepends)
    return {.weight = age < kMinute ? 0 : 1.0 / 16, .days = 1, .most_marks = 5000};
  return {.weight = young ? 0 : 1.0 / 16, .days = 1, .most_marks = 5000};
}

struct Bid {
  const Demand* demand = nullptr;
  double value = 0;        // of one mark
  double marks_per_s = 0;  // while they are made,
  double recorded = 0;     // which is in this first share of each span
  bool long_holds = false;
  bool yields = true;
  bool urgent = false;
};

Micros TimeNeeded(double nats_per_s) { return static_cast<Micros>(kNatsForProof / nats_per_s * kSecond); }

bool IsUrgent(const Need& need, double nats_per_s) {
  return KindOf(need.claim) == ClaimKind::kCalls && need.age < kYouth && TimeNeeded(nats_per_s) <= kQuickTest;
}

bool IsDear(const Need& need, double information, double marks_per_s) {
  const double weight = KindOf(need.claim) == ClaimKind::kCalls ? 1 : kWaitCost;
  return weight * kNatsForProof / information > kMostMarksOfCheap && marks_per_s > kFewMarksPerSecond;
}

// What the input's tests would take of its budget. Each asks for the marks that would finish it in an eighth
// of its age, or in 10 s at first, counting only those that are recorded. One that can't finish gets none.
Bid BidFor(const Demand& demand) {
  const double supply = kBudget * demand.per_s;
  const ChainBid& chains = demand.chains;
  Bid bid{.demand = &demand};
  if (chains.marks_per_s > 0) {
    const double most = chains.asked ? supply : kMostOfChains * demand.per_s;
    bid = {.demand = &demand,
           .value = chains.asked ? kValueOfAsked : kValueOfChains,
           .marks_per_s = std::min(chains.marks_per_s / demand.recorded, most),
           .recorded = demand.recorded,
           .long_holds = true,
           .urgent = chains.asked};
  }
  double cheap_per_s = chains.yields ? 0 : bid.marks_per_s;
  for (const Need& need : demand.needs) {
    const bool long_holds = need.long_information > kWorthLongHolds * need.information;
    const double information =
        std::min(long_holds ? need.long_information : need.information, kMostInformation);
    const Priority priority = PriorityOf(KindOf(need.claim), need.age);
    if (information * priority.most_marks < kNatsForProof ||
        !CanFinish(KindOf(need.claim), information * demand.per_s))
      continue;
    const double recorded = std::min(need.recorded, demand.recorded);
    const double seconds = recorded * std::max(10.0, static_cast<double>(need.age) / kSecond / 8);
    bid.recorded = std::max(bid.recorded, recorded);
    bid.value += priority.weight * information;
    double marks_per_s = need.takes_all ? supply : std::min(kNatsForProof / information / seconds, supply);
    if (IsDear(need, information / demand.crowd, marks_per_s * recorded * demand.crowd)) {
      marks_per_s = std::min(marks_per_s, kMostMarksPerSecond / recorded / demand.crowd);
    } else {
      cheap_per_s = std::max(cheap_per_s, marks_per_s);
    }
    bid.marks_per_s = std::max(bid.marks_per_s, marks_per_s);
    bid.long_holds |= long_holds;
    bid.urgent |= IsUrgent(need, information * supply);
  }
  // One rule serves all of the input's tests. The dear ones get little beside a cheap one, unless that is so
  // slow that they would get nothing for long.
  bid.yields = cheap_per_s == 0;
  if (!bid.yields)
    bid.marks_per_s = std::min(bid.marks_per_s,
                               std::max(2 * cheap_per_s, kFewMarksPerSecond / bid.recorded / demand.crowd));
  return bid;
}

// A mark is made only while the instance has spent less than this. Each step down in value takes off a
// twentieth, so the injector's one count serves the most useful marks first, whichever host asks. The limit
// always allows two holds a minute, if `per_s` messages earn them. Marks with no value leave a tenth of
// the budget, or more if that is under two holds a minute, up to a half.
uint32_t LimitPpm(double value, double per_s) {
  const double two_holds = 2 / (60 * per_s * kBudget);
  if (value == 0)
    return kBudgetMaxPpm / 10 * static_cast<uint32_t>(10 - std::clamp(std::ceil(10 * two_holds), 1.0, 5.0));
  const double steps = std::clamp(std::floor(-std::log(value) / std::log(kValueStep)) - 1, 0.0, 5.0);
  const double spare = std::floor(20 * (1 - two_holds));
  return kBudgetMaxPpm / 20 * static_cast<uint32_t>(20 - std::clamp(spare, 0.0, steps));
}

// Plans stay the same for longer if their figures are round.
double RoundUp(double value) { return std::exp2(std::ceil(std::log2(value))); }

pb::Wish& AddWish(pb::Wish::Kind kind, ServiceId caller, ServiceId service, pb::Wishes& wishes) {
  pb::Wish& wish = *wishes.add_list();
  wish.set_kind(kind);
  wish.set_caller(caller);
  wish.set_service(service);
  return wish;
}

void WishForMarks(pb::Wish::Kind kind, ServiceId caller, const Bid& bid, pb::Wishes& wishes) {
  const Demand& demand = *bid.demand;
  pb::Wish& wish = AddWish(kind, caller, ServiceOf(demand.input), wishes);
  if (kind == pb::Wish::ON_REPLIES)
    wish.mutable_servers()->Assign(demand.servers.begin(), demand.servers.end());
  // A bid for the whole budget asks for more, and the injector's count is the limit: on a quiet input, a hold
  // that is allowed must be made before the minute ends.
  const bool whole = bid.marks_per_s >= kBudget * demand.per_s;
  const double held = std::min(RoundUp(whole ? 2 * kBudget : bid.marks_per_s / demand.per_s), kMostOdds);
  const double odds = std::clamp(RoundUp(held * std::max(1.0, demand.per_s / kMostTrialsPerSecond)),
                                 demand.chains.marks_per_s > 0 ? kLeastOddsOfChains : kLeastOdds,
                                 std::max(kMostOdds / 2, held));
  pb::TrialRule& rule = *wish.mutable_rule();
  rule.set_odds(static_cast<uint32_t>(odds * kChances));
  rule.set_share(static_cast<uint32_t>(std::ceil(held / odds * kChances)));
  rule.set_longest_hold_us(bid.long_holds ? kLongHold : kUsualHold);
  rule.set_budget_ppm(LimitPpm(bid.value, demand.per_s));
  rule.set_yields(bid.yields);
  rule.set_urgent(bid.urgent);
  const double part = std::sqrt(RoundUp(std::pow(std::max(bid.recorded, kLeastPart), 2)));
  if (part < 1) rule.set_until_us(static_cast<uint32_t>(part * kSpanLength));
}

}  // namespace

bool CanFinish(ClaimKind kind, double nats_per_s) {
  return nats_per_s * kBudget * PriorityOf(kind).days * kDay / kSecond >= kNatsForProof;
}

void WishForRelays(ServiceId service, std::span<const HostId> clients, pb::Wishes& wishes) {
  AddWish(pb::Wish::RELAYS, service, service, wishes)
      .mutable_servers()
      ->Assign(clients.begin(), clients.end());
}

void WishForWholeRecords(ServiceId caller, ServiceId service, pb::Wishes& wishes) {
  AddWish(pb::Wish::WHOLE_RECORDS, caller, service, wishes);
}

void AddWishes(ServiceId caller, std::span<const Demand> demands, pb::Wishes& wishes) {
  for (const Demand& demand : demands) {
    const Bid bid = BidFor(demand);
    if (bid.marks_per_s > 0)
      WishForMarks(IsInbound(demand.input) ? pb::Wish::ON_REQUESTS : pb::Wish::ON_REPLIES, caller, bid,
                   wishes);
  }
}

}  // namespace ripplemap

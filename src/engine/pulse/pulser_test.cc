#include "engine/pulse/pulser.h"

#include <gmock/gmock.h>

#include "engine/pulse/pulser_io.h"

namespace ripplemap {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;

constexpr SpanId kSpan = 1201;  // 5 s into a minute
constexpr uint64_t kFirstSlot = kSpan * kSlotsPerSpan;

pb::InstancePlan PlanWith(uint32_t odds, SpanId from_span = 0, pb::InstancePlan plan = {}) {
  plan.set_budget_ppm(kBudgetMaxPpm);
  pb::PulseOrder& order = *plan.add_pulses();
  order.set_from_span(from_span);
  order.set_odds(odds);
  order.set_secret(std::string(kPulseSecretBytes, 's'));
  return plan;
}

class PulserTest : public testing::Test {
 protected:
  static BudgetTime TimeOf(uint64_t slot, uint64_t later_us = 0) {
    const uint64_t at = slot * kPulseSpanUs / kSlotsPerSpan + 1 + later_us;
    return {at, at};
  }
  void Earn(uint32_t requests) {
    AccountAdvance(&account_, TimeOf(kFirstSlot), 0);
    AccountEarn(&account_, &credit_, TimeOf(kFirstSlot), {.requests = requests, .messages = requests});
  }
  uint64_t SlotFrom(uint64_t slot, bool marked = true) const {
    while ((PulseHold(&rules_.latest, slot) != 0) != marked) ++slot;
    return slot;
  }
  // The holds of requests on new connections, each from a client of its own.
  std::vector<uint32_t> Send(uint64_t slot, uint64_t requests = 1, uint64_t gap_us = 5) {
    constexpr Load kOne{.requests = 1, .messages = 1};
    std::vector<uint32_t> holds;
    for (uint64_t i = 0; i < requests; ++i) {
      const BudgetTime now = TimeOf(slot, i * gap_us);
      const PulseRule* rule = PulseRuleAt(&rules_, slot);
      AccountAdvance(&account_, now, 0);
      if (PulserEnters(&pulser_, slot))
        PulserDecide(&pulser_, rule, PulserCanPay(&pulser_, rule, &injector_, &account_, now, kOne));
      Connection connection{};
      SlotHold hold{.ppm = rule->budget_ppm,
                    .hold_us = PulserMeets(&pulser_, &connection, slot),
                    .door = 1,
                    .cost = kOne};
      hold.lane = FindLane(&injector_, &hold, now.steady);
      int32_t credit = 0;
      const Ride ride =
          hold.hold_us == 0 ? Ride{} : PulserHolds(&pulser_, &injector_, &account_, &credit, now, &hold);
      if (ride.hold_us != 0) injector_.lanes[ride.lane].door = hold.door;
      holds.push_back(ride.hold_us);
    }
    return holds;
  }
  bool CanPay(Load first = {.requests = 1}) const {
    return PulserCanPay(&pulser_, &rules_.latest, &injector_, &account_, TimeOf(kFirstSlot), first);
  }
  bool TakesPart() {
    Send(std::max(pulser_.slot + 1, kFirstSlot));
    return pulser_.takes_part;
  }

  PulseRules rules_ = PulseRulesOf(PlanWith(1300));
  Injector injector_{.lease_until = UINT64_MAX, .longest_hold_us = kLongestHoldUs, .room_us = 4750};
  Account account_{};
  int32_t credit_ = 0;
  Pulser pulser_{};
};

TEST_F(PulserTest, DecidesOnceForEachSlot) {
  const uint64_t slot = SlotFrom(kFirstSlot);
  EXPECT_THAT(Send(slot), Each(0));
  Earn(10000);
  EXPECT_THAT(Send(slot), Each(0));
  EXPECT_THAT(Send(SlotFrom(slot + 1)), Each(Ge(kShortestPulseHoldUs)));
}

TEST_F(PulserTest, HoldsNothingInSlotsThatAClockRepeats) {
  Earn(10000);
  const uint64_t first = SlotFrom(kFirstSlot);
  const uint64_t second = SlotFrom(first + 2);
  ASSERT_GT(Send(second)[0], 0);
  EXPECT_THAT(Send(first), Each(0));
  EXPECT_THAT(Send(second), Each(0));
}

TEST_F(PulserTest, ARequestThatAnotherCpuOvertookDoesNotEndThePulse) {
  Earn(10000);
  const uint64_t slot = SlotFrom(kFirstSlot);
  Send(slot);
  EXPECT_THAT(Send(slot - 1), Each(0));
  EXPECT_GT(Send(slot)[0], 0);
}

TEST_F(PulserTest, HoldsAllOfABurstAndAllOfABusySlot) {
  Earn(1000000);
  const auto held = Each(AllOf(Ge(kShortestPulseHoldUs - int{kMostShortfallUs}), Le(kLongestHoldUs)));
  for (uint64_t slot = kFirstSlot, i = 0; i < 8; ++i) {
    EXPECT_THAT(Send(slot = SlotFrom(slot + 2), 80), held);
    EXPECT_THAT(Send(slot = SlotFrom(slot + 2), 40, 500), held);
  }
}

TEST_F(PulserTest, AHostThatBearsOnlyShortHoldsShortensThem) {
  Earn(1000000);
  injector_.longest_hold_us = 1750;
  EXPECT_THAT(Send(SlotFrom(kFirstSlot), 20), Each(AllOf(Ge(900), Le(1750))));
}

TEST_F(PulserTest, SkipsSlotsUntilItCouldPayForAWholeBurst) {
  Earn(5000);
  AccountCharge(&account_, &credit_, {.requests = 80});
  Send(SlotFrom(kFirstSlot, false), 30);
  EXPECT_FALSE(TakesPart());
  Earn(1500);
  EXPECT_TRUE(TakesPart());
}

TEST_F(PulserTest, TakesNoPartWithoutALeaseOrRoomOrAfterALostBudget) {
  Earn(10000);
  const Injector usual = injector_;
  injector_.lease_until = 0;
  EXPECT_FALSE(TakesPart());
  (injector_ = usual).not_before = UINT64_MAX;
  EXPECT_FALSE(TakesPart());
  (injector_ = usual).room_us = 1499;
  EXPECT_FALSE(TakesPart());
  (injector_ = usual).slots_sat_out = kTrialChanceScale * 3 / 4;
  int parts = 0;
  for (int i = 0; i < 400; ++i) parts += TakesPart() ? 1 : 0;
  EXPECT_NEAR(parts, 100, 3);
}

TEST_F(PulserTest, LeavesATestOfCallsOneHoldUnlessItIsOwedItsShare) {
  pb::InstancePlan plan = PlanWith(1300);
  plan.mutable_on_requests()->set_share(kTrialChanceScale);
  rules_ = PulseRulesOf(plan);
  Earn(99);
  EXPECT_FALSE(CanPay());
  pulser_.owed = kCrowdScale;
  EXPECT_TRUE(CanPay());
  pulser_.owed = 0;
  Earn(1);
  EXPECT_TRUE(CanPay());
}

TEST_F(PulserTest, TakesAQuietInstancesOnlyHoldFromATestThatYields) {
  pb::InstancePlan plan = PlanWith(1300);
  plan.mutable_on_requests()->set_share(kTrialChanceScale);
  plan.mutable_on_requests()->set_yields(true);
  rules_ = PulseRulesOf(plan);
  Earn(50);
  EXPECT_TRUE(CanPay());
}

TEST_F(PulserTest, ARequestThatCannotBeHeldMakesATrialOnlyInACrowd) {
  Earn(10000);
  EXPECT_FALSE(CanPay({}));
  pulser_.usual_crowd = kCrowdThatBearsALoss * kCrowdScale;
  EXPECT_TRUE(CanPay({}));
}

TEST_F(PulserTest, SingleTrialsThatTakeAllTheyCanLeaveRoomForASlot) {
  Earn(5000);
  Send(SlotFrom(kFirstSlot, false), 5);
  ASSERT_TRUE(TakesPart());
  SlotNote note{};
  pulser_.opens_span = true;
  PulserNote(&pulser_, &rules_.latest, &account_, TimeOf(pulser_.slot), &note);
  const Moment moment{.rule = {kTrialChanceScale, kTrialMaxOdds, kBudgetMaxPpm, kLongestHoldUs},
                      .cost = {.requests = 1}};
  for (int i = 0; i < 200; ++i) {
    Injector idle = injector_;
    TrialRun(&idle, &account_, &(credit_ = 0), TimeOf(pulser_.slot, 10000), &moment);
  }
  EXPECT_GT(account_.requests.in_window.held, 80);
  EXPECT_TRUE(TakesPart());
}

TEST_F(PulserTest, AnOrderWaitsForItsSpan) {
  Earn(10000);
  rules_ = PulseRulesOf(PlanWith(500, kSpan + 2, PlanWith(300, kSpan + 1)));
  EXPECT_FALSE(TakesPart());
  Send(kFirstSlot + kSlotsPerSpan);
  EXPECT_TRUE(pulser_.takes_part);
  EXPECT_EQ(PulseRuleAt(&rules_, (kSpan + 2) * kSlotsPerSpan - 1)->odds, 300);
  EXPECT_EQ(PulseRuleAt(&rules_, (kSpan + 2) * kSlotsPerSpan)->odds, 500);
  EXPECT_NE(rules_.earlier.coin_id, rules_.latest.coin_id);
}

TEST_F(PulserTest, OddsAboveTheBudgetAreOnlyForQuietInstances) {
  rules_ = PulseRulesOf(PlanWith(3900));
  Earn(kQuietRequests - 1);
  EXPECT_TRUE(TakesPart());
  Earn(1);
  EXPECT_FALSE(TakesPart());
}

TEST(PulseRulesOf, RefusesWhatTheBudgetOrTheSecretDoesNotAllow) {
  EXPECT_EQ(PulseRulesOf(PlanWith(4000)).latest.odds, 0);
  pb::InstancePlan plan = PlanWith(100);
  plan.set_budget_ppm(0);
  EXPECT_EQ(PulseRulesOf(plan).latest.odds, 0);
  plan = PlanWith(100);
  plan.mutable_pulses(0)->set_secret("short");
  EXPECT_EQ(PulseRulesOf(plan).latest.odds, 0);
}

TEST(LogSlot, ShowsThatAnOrderChangedWithinTheSpan) {
  PulseLog log;
  LogSlot({.coin_id = 5, .slot = 9, .odds = 100, .takes_part = true, .marked = true}, log);
  LogSlot({.coin_id = 5, .slot = 3, .odds = 100, .takes_part = true, .marked = true}, log);
  EXPECT_EQ(log.coin_id, 5);
  EXPECT_EQ(log.marks.front().slot, 3);
  LogSlot({.coin_id = 6, .slot = 10, .odds = 100}, log);
  LogSlot({.coin_id = 6, .slot = 11, .odds = 100}, log);
  EXPECT_EQ(log.coin_id, kMixedCoins);
}

}  // namespace
}  // namespace ripplemap

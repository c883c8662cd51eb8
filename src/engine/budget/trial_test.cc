#include "engine/budget/trial.h"

#include <gtest/gtest.h>

#include <set>

namespace {

constexpr uint64_t kNow = 10000000;

constexpr uint64_t Bits(uint64_t share_draw, uint64_t coin, uint64_t length = 0) {
  return length << 32 | coin << 16 | share_draw;
}
constexpr uint64_t kSham = Bits(0, 65535);

class TrialTest : public testing::Test {
 protected:
  TrialTest() { Earn({.requests = 100000, .messages = 100000, .bytes = 1000000}); }

  void Earn(Load load) {
    AccountAdvance(&account_, {kNow, kNow}, 0);
    AccountEarn(&account_, &credit_, {kNow, kNow}, load);
  }
  TrialResult Run(uint64_t at, uint64_t random = 0) {
    moment_.random = random;
    AccountAdvance(&account_, {at, at}, 0);
    return TrialRun(&injector_, &account_, &credit_, {at, at}, &moment_);
  }
  TrialResult RunWithCredit(uint64_t at) {
    credit_ = kMaxCredit;
    return Run(at);
  }
  // Leaves one length, of 1 ms, and so one lane.
  void FillLane() {
    injector_.room_us = kShortestHoldUs;
    ASSERT_EQ(Run(kNow).outcome, kTrialMarked);
  }
  bool Follows(Load cost) { return AccountPays(&account_, &credit_, {kNow, kNow}, kBudgetMaxPpm, cost); }
  std::set<int> Lengths() {
    std::set<int> lengths;
    for (uint64_t draw = 0; draw < 12; ++draw) lengths.insert(Run(kNow, kSham | Bits(0, 0, draw)).hold_us);
    return lengths;
  }

  Injector injector_{.lease_until = 1000 * kNow, .longest_hold_us = kLongestHoldUs, .room_us = 4500};
  Account account_{};
  int32_t credit_ = 0;
  Moment moment_{.kind = kTrialOnRequest,
                 .rule = {.share = 1000, .odds = 2000, .budget_ppm = kBudgetMaxPpm, .longest_hold_us = 1750},
                 .cost = {.requests = 1}};
};

TEST_F(TrialTest, ARuleMayEndEarlyInEachSpan) {
  moment_.rule.until_us = 1000000;
  EXPECT_EQ(Run(kNow + 999999, kSham).outcome, kTrialSham);
  EXPECT_EQ(Run(kNow + 1000000).outcome, kTrialNotChosen);
  EXPECT_EQ(Run(kNow + kTrialSpanUs - 1).outcome, kTrialNotChosen);
  EXPECT_EQ(Run(kNow + kTrialSpanUs).outcome, kTrialMarked);
}

TEST_F(TrialTest, ShareAndOddsAreExact) {
  EXPECT_EQ(Run(kNow, Bits(1000, 0)).outcome, kTrialNotChosen);
  EXPECT_EQ(Run(kNow, Bits(999, 2000)).outcome, kTrialSham);
  EXPECT_EQ(account_.requests.in_window.held, 0U);
  EXPECT_EQ(Run(kNow, Bits(999, 1999)).outcome, kTrialMarked);
  EXPECT_EQ(account_.requests.in_window.held, 1U);
}

TEST_F(TrialTest, ReportsTheOddsThatItReallyUsed) {
  moment_.rule.odds = kTrialChanceScale;
  const TrialResult result = Run(kNow, Bits(0, kTrialMaxOdds));
  EXPECT_EQ(result.outcome, kTrialSham);
  EXPECT_EQ(result.odds, kTrialMaxOdds);
}

TEST_F(TrialTest, LengthsVaryAndObeyEveryLimit) {
  EXPECT_EQ(Lengths(), (std::set{1250, 1500, 1750}));
  moment_.rule.longest_hold_us = 4000;
  EXPECT_EQ(Lengths(), (std::set{2250, 2500, 2750}));
  injector_.room_us = 1400;
  EXPECT_EQ(Lengths(), (std::set{1000, 1250}));
  injector_.room_us = 999;
  EXPECT_EQ(Run(kNow).odds, 0);
}

TEST_F(TrialTest, LengthDoesNotDependOnTheCoin) {
  for (uint64_t draw = 0; draw < kHoldChoices; ++draw) {
    const uint16_t if_sham = Run(kNow, Bits(0, 65535, draw)).hold_us;
    EXPECT_EQ(Run(kNow, Bits(0, 0, draw)).hold_us, if_sham);
  }
}

TEST_F(TrialTest, NoClientIsAimedAt) {
  for (const TrialKind kind : {kTrialOnRequest, kTrialOnReply}) {
    moment_.kind = kind;
    credit_ = 0;
    int held = 0;
    for (int request = 0; request < 500; ++request) {
      Earn({.requests = 1});
      injector_.lanes[LaneOfHold(1750)] = {};
      held += Run(kNow).outcome == kTrialMarked ? 1 : 0;
    }
    EXPECT_EQ(held, 11) << "one in 50, and the first in advance";
  }
}

TEST_F(TrialTest, AReplyThatIsNotYetEarnedHasNoBetterOddsThanTheBudget) {
  moment_.kind = kTrialOnReply;
  credit_ = kCreditPerHold - 1;
  EXPECT_EQ(Run(kNow, kSham).odds, int{kTrialChanceScale} / kCreditPerHold);
  credit_ = kCreditPerHold;
  EXPECT_EQ(Run(kNow, kSham).odds, moment_.rule.odds);
}

TEST_F(TrialTest, EveryUnitMustCoverAMark) {
  for (const Load cost :
       {Load{.messages = 2001}, Load{.bytes = 20001}, Load{.requests = 1, .size_class = 1}}) {
    moment_.cost = cost;
    EXPECT_EQ(Run(kNow, kSham).outcome, kTrialNoBudget);
  }
  moment_.cost = {.requests = 1, .messages = 2000, .bytes = 20000};
  EXPECT_EQ(Run(kNow).outcome, kTrialMarked);
}

TEST_F(TrialTest, AMessagesChanceIsTheBudgetsShareAtMostAndThreeTimesThatOnAQuietInstance) {
  const TrialRule greedy = {.share = kTrialChanceScale / 4, .odds = kTrialMaxOdds, .longest_hold_us = 1750};
  const auto chance = [&](uint32_t instance_ppm) {
    moment_.rule = RuleWithinLimits(greedy, instance_ppm);
    return Run(kNow, kSham).odds / 4.0 / int{kTrialChanceScale};
  };
  EXPECT_NEAR(chance(kBudgetPpmScale), 0.02, 1e-5);
  EXPECT_NEAR(chance(5000), 0.005, 1e-5);
  account_ = {};
  Earn({.requests = kQuietRequests - 1});
  EXPECT_NEAR(chance(kBudgetMaxPpm), 0.06, 1e-5);
  Earn({.requests = 1});
  EXPECT_NEAR(chance(kBudgetMaxPpm), 0.02, 1e-5);
  EXPECT_EQ(chance(0), 0);
}

TEST_F(TrialTest, RuleCanOnlyLowerTheInstancesBudget) {
  EXPECT_EQ(RuleBudgetPpm(10000, 0), 10000U);
  EXPECT_EQ(RuleBudgetPpm(10000, 4000), 4000U);
  EXPECT_EQ(RuleBudgetPpm(0, 4000), 0U);
}

TEST_F(TrialTest, LeaseEndsExactly) {
  injector_.lease_until = 2 * kNow;
  EXPECT_EQ(Run(2 * kNow - 1).outcome, kTrialMarked);
  EXPECT_EQ(Run(2 * kNow).outcome, kTrialNoLease);
}

TEST_F(TrialTest, UnknownHistoryBlocksTrials) {
  injector_.not_before = kNow + 1;
  EXPECT_EQ(Run(kNow).outcome, kTrialNoBudget);
  EXPECT_EQ(Run(kNow + 1).outcome, kTrialMarked);
}

TEST_F(TrialTest, AHoldTakesAnotherLengthIfItsLaneIsBusy) {
  for (const int hold_us : {1750, 1500, 1250, 0}) EXPECT_EQ(RunWithCredit(kNow).hold_us, hold_us);
}

TEST_F(TrialTest, LaneRestsForAsLongAsItHeld) {
  FillLane();
  EXPECT_EQ(Run(kNow + 1999).outcome, kTrialNoLane);
  EXPECT_EQ(Run(kNow + 2000).outcome, kTrialMarked);
}

TEST_F(TrialTest, LaneWithAPacketInItIsNotReused) {
  FillLane();
  injector_.lanes[0].in_flight = 1;
  EXPECT_EQ(Run(kNow + kLaneAbandonUs - 1).outcome, kTrialNoLane);
  EXPECT_EQ(Run(kNow + kLaneAbandonUs).outcome, kTrialMarked);
}

TEST_F(TrialTest, AFollowerWaitsOnlyIfEveryUnitCoversIt) {
  BudgetCharge(&account_.messages, 1999);
  EXPECT_FALSE(Follows({.messages = 1, .bytes = 20001}));
  EXPECT_TRUE(Follows({.messages = 1, .bytes = 19999}));
  EXPECT_FALSE(Follows({.messages = 1}));
  EXPECT_TRUE(Follows({.bytes = 1}));
  EXPECT_FALSE(Follows({.bytes = 1}));
  EXPECT_EQ(account_.messages.in_window.held, 2000U);
}

TEST_F(TrialTest, FollowersCannotAimAtAClient) {
  int waiting = 0;
  while (Follows({.requests = 1})) ++waiting;
  EXPECT_EQ(waiting, 4) << "three that were saved up, and one in advance";
}

TEST_F(TrialTest, APacketOfMoreRequestsThanAClientCanPayForIsNotHeld) {
  moment_.cost.requests = 5;
  EXPECT_EQ(Run(kNow).outcome, kTrialNoBudget);
  EXPECT_FALSE(Follows({.requests = 5}));
  EXPECT_TRUE(Follows({.requests = 4}));
}

TEST_F(TrialTest, NoShamIsLoggedWhereAMarkWasImpossible) {
  EXPECT_EQ(Run(injector_.lease_until, kSham).odds, 0);
  Earn({.requests = 100000});
  moment_.rule.budget_ppm = 0;
  EXPECT_EQ(Run(injector_.lease_until - kNow, kSham).odds, 0);
}

TEST(Overrun, IsAnythingOver5Ms) {
  EXPECT_FALSE(IsOverrun(5000));
  EXPECT_TRUE(IsOverrun(5001));
  EXPECT_FALSE(IsOverrun(-1));  // another CPU may have stamped a later time
}

}  // namespace

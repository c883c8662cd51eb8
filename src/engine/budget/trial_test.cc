#include "engine/budget/trial.h"

#include <gtest/gtest.h>

namespace {

constexpr uint64_t kNow = 10000000;
constexpr TrialRule kRule = {.share = 1000, .odds = 2000, .budget_ppm = kBudgetMaxPpm};

constexpr uint32_t Bits(uint32_t share_draw, uint32_t coin) { return coin << 16 | share_draw; }

class TrialTest : public testing::Test {
 protected:
  TrialTest() {
    injector_.lease_until = 2 * kNow;
    BudgetAdvance(&budget_, {kNow, kNow});
    BudgetEarn(&budget_, {kNow, kNow}, 100000);
  }
  TrialResult Decide(uint64_t at, uint32_t random = 0, TrialRule rule = kRule) {
    BudgetAdvance(&budget_, {at, at});
    return TrialDecide(&injector_, &budget_, {at, at}, rule, random);
  }
  void FillLanes() {
    for (int lane = 0; lane < kLaneCount; ++lane) ASSERT_EQ(Decide(kNow).lane, lane);
  }

  Injector injector_{};
  Budget budget_{};
};

TEST_F(TrialTest, ShareAndOddsAreExact) {
  EXPECT_EQ(Decide(kNow, Bits(1000, 0)).outcome, kTrialNotChosen);
  EXPECT_EQ(Decide(kNow, Bits(999, 2000)).outcome, kTrialSham);
  EXPECT_EQ(budget_.in_window.held, 0U);
  EXPECT_EQ(Decide(kNow, Bits(999, 1999)).outcome, kTrialMarked);
  EXPECT_EQ(budget_.in_window.held, 1U);
}

TEST_F(TrialTest, ReportsTheOddsThatItReallyUsed) {
  const TrialResult result = Decide(kNow, Bits(0, kTrialMaxOdds), {65536, 65536, kBudgetMaxPpm});
  EXPECT_EQ(result.outcome, kTrialSham);
  EXPECT_EQ(result.odds, kTrialMaxOdds);
}

TEST_F(TrialTest, LeaseEndsExactly) {
  EXPECT_EQ(Decide(injector_.lease_until - 1).outcome, kTrialMarked);
  EXPECT_EQ(Decide(injector_.lease_until).outcome, kTrialNoLease);
}

TEST_F(TrialTest, UnknownHistoryBlocksTrials) {
  injector_.not_before = kNow + 1;
  EXPECT_EQ(Decide(kNow).outcome, kTrialNoBudget);
  EXPECT_EQ(Decide(kNow + 1).outcome, kTrialMarked);
}

TEST_F(TrialTest, LaneRestsForTheReuseTime) {
  FillLanes();
  EXPECT_EQ(Decide(kNow + kLaneReuseUs - 1).outcome, kTrialNoLane);
  EXPECT_EQ(Decide(kNow + kLaneReuseUs).outcome, kTrialMarked);
}

TEST_F(TrialTest, LaneWithAPacketInItIsNotReused) {
  FillLanes();
  injector_.lanes[0].in_flight = 1;
  EXPECT_EQ(Decide(kNow + kLaneAbandonUs - 1).outcome, kTrialNoLane);
  EXPECT_EQ(Decide(kNow + kLaneAbandonUs).outcome, kTrialMarked);
}

TEST_F(TrialTest, NoShamIsLoggedWhereAMarkWasImpossible) {
  const uint32_t sham = Bits(0, 65535);
  EXPECT_EQ(Decide(kNow, sham, {1000, 2000, 0}).odds, 0);
  EXPECT_EQ(Decide(injector_.lease_until, sham).odds, 0);
  FillLanes();
  EXPECT_EQ(Decide(kNow, sham).odds, 0);
}

}  // namespace

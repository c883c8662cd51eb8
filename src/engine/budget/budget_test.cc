#include "engine/budget/budget.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace {

constexpr uint64_t kSecond = 1000000;
constexpr uint64_t kMinute = 60 * kSecond;
constexpr uint64_t kStart = 1000 * kMinute;

class BudgetTest : public testing::Test {
 protected:
  void See(uint64_t at, uint32_t requests) {
    BudgetAdvance(&budget_, At(at));
    BudgetEarn(&budget_, At(at), requests);
  }
  bool Hold(uint64_t at, uint32_t ppm = kBudgetMaxPpm) {
    BudgetAdvance(&budget_, At(at));
    if (!BudgetCovers(&budget_, At(at), ppm, 1)) return false;
    BudgetCharge(&budget_, 1);
    return true;
  }
  BudgetTime At(uint64_t at) const { return {kStart + at, kStart + at + wall_offset_}; }

  Budget budget_{};
  int64_t wall_offset_ = 0;
};

TEST_F(BudgetTest, EveryFiftiethRequestEarnsAHold) {
  for (int round = 0; round < 3; ++round) {
    See(kSecond, 49);
    EXPECT_FALSE(Hold(kSecond));
    See(kSecond, 1);
    EXPECT_TRUE(Hold(kSecond));
  }
}

TEST_F(BudgetTest, SmallerBudgetIsObeyedAndLargerOneIsCapped) {
  See(kSecond, 49);
  EXPECT_FALSE(Hold(kSecond, kBudgetPpmScale));
  See(kSecond, 950);
  EXPECT_FALSE(Hold(kSecond, 1000));
  See(kSecond, 1);
  EXPECT_FALSE(Hold(kSecond, 0));
  EXPECT_TRUE(Hold(kSecond, 1000));
}

TEST_F(BudgetTest, NothingIsHeldJustBeforeTheMinuteTurns) {
  See(30 * kSecond, 1000);
  EXPECT_TRUE(Hold(kMinute - kBudgetGuardUs - 1));
  EXPECT_FALSE(Hold(kMinute - kBudgetGuardUs));
}

TEST_F(BudgetTest, NothingIsEarnedJustAfterTheMinuteTurns) {
  See(30 * kSecond, 1000);
  See(kMinute + kBudgetGuardUs - 1, 1000);
  See(kMinute + kBudgetGuardUs, 49);
  EXPECT_FALSE(Hold(kMinute + kBudgetGuardUs));
  See(kMinute + kBudgetGuardUs, 1);
  EXPECT_TRUE(Hold(kMinute + kBudgetGuardUs));
}

TEST_F(BudgetTest, HoldOutlastsTheRequestsThatEarnedIt) {
  See(kSecond, 50);
  ASSERT_TRUE(Hold(30 * kSecond));
  See(70 * kSecond, 50);
  EXPECT_FALSE(Hold(30 * kSecond + kBudgetMemoryUs - 1));
  EXPECT_TRUE(Hold(30 * kSecond + kBudgetMemoryUs));
}

TEST_F(BudgetTest, RequestsLeaveTheWindowATickEarly) {
  See(30 * kSecond, 100);
  ASSERT_TRUE(Hold(50 * kSecond));
  See(70 * kSecond, 50);
  const Budget before = budget_;
  EXPECT_TRUE(Hold(90 * kSecond - kBudgetTickUs - 1));
  budget_ = before;
  EXPECT_FALSE(Hold(90 * kSecond - kBudgetTickUs));
}

TEST_F(BudgetTest, LongSilenceForgetsEverything) {
  See(kSecond, 5000);
  ASSERT_TRUE(Hold(kSecond));
  See(100 * kMinute + kSecond, 1);
  EXPECT_EQ(budget_.in_window.seen, 1U);
  EXPECT_EQ(budget_.in_window.held, 0U);
}

TEST_F(BudgetTest, WallClockJumpRefundsNoHold) {
  See(kSecond, 50);
  ASSERT_TRUE(Hold(kSecond));
  wall_offset_ = 10 * kMinute;
  See(2 * kSecond, 49);
  EXPECT_FALSE(Hold(2 * kSecond));
}

// Checks every hold against the promise itself, counted from the raw history by skewed clocks.
TEST_F(BudgetTest, GreedyHoldsOnUnevenTrafficKeepThePromise) {
  std::mt19937_64 random(1);
  std::vector<uint64_t> seen;
  std::vector<uint64_t> held;
  const auto since = [](const std::vector<uint64_t>& times, uint64_t from) {
    return times.end() - std::lower_bound(times.begin(), times.end(), from);
  };
  double rate = 1;
  for (uint64_t now = 2 * kMinute; now < 600 * kMinute;) {
    if (random() % 200 == 0) rate = std::exp(std::uniform_real_distribution(-1.0, 7.0)(random));
    now += static_cast<uint64_t>(std::exponential_distribution(rate)(random) * kSecond);
    See(now, 1);
    seen.push_back(now);
    if (random() % 4 != 0 || !Hold(now)) continue;
    held.push_back(now);
    for (const int64_t skew : {1 - kBudgetGuardUs, 0, kBudgetGuardUs - 1}) {
      for (const uint64_t from : {now - kMinute + skew, (now + skew) / kMinute * kMinute - skew}) {
        ASSERT_LE(since(held, from) * 50, since(seen, from)) << "at " << now;
      }
    }
  }
  EXPECT_GT(held.size(), seen.size() / 100);
}

TEST_F(BudgetTest, SteadyTrafficGetsNearlyAllOfItsBudget) {
  int seen = 0;
  int held = 0;
  for (uint64_t now = 0; now < 10 * kMinute; now += 5000, ++seen) {
    See(now, 1);
    held += Hold(now) ? 1 : 0;
  }
  EXPECT_GT(held, seen * 0.02 * 0.97);
}

}  // namespace

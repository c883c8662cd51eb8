#include "engine/budget/alike.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace {

constexpr BudgetTime kNow = {70000000, 70000000};
constexpr uint32_t kPing = 6;
constexpr uint32_t kRequest = 300;

class Instance {
 public:
  Likeness Like(uint16_t port, uint32_t bytes, BudgetTime now = kNow) {
    const Likeness like = {AlikeTakePort(&alike_, port, now), SizeClassOf(bytes)};
    BudgetAdvance(&all_, now);
    AlikeAdvance(&alike_, like, now);
    return like;
  }
  void Earn(Likeness like, uint32_t count) { AlikeEarn(&alike_, like, kNow, count); }
  // Holds as many as it may, and returns how many.
  uint32_t Spend(Likeness like, uint32_t ppm = kBudgetMaxPpm) {
    uint32_t held = 0;
    for (; AlikeCovers(&alike_, like, &all_, ppm, 1); ++held) {
      BudgetCharge(&all_, 1);
      AlikeCharge(&alike_, like, 1);
    }
    return held;
  }
  uint32_t LongestHold(Likeness like) const { return AlikeLongestHold(&alike_, like, kNow, 4500); }

 private:
  Alike alike_{};
  Budget all_{};
};

TEST(AlikeTest, EachSizePaysForItsOwnHolds) {
  Instance instance;
  instance.Earn(instance.Like(80, kPing), 5000);
  instance.Earn(instance.Like(80, kRequest), 249);
  EXPECT_EQ(instance.Spend(instance.Like(80, kRequest)), 4U);
}

TEST(AlikeTest, AllHoldsMustFitTheHeldPortsBudget) {
  Instance instance;
  instance.Earn(instance.Like(443, kRequest), 500);
  instance.Earn(instance.Like(8000, kRequest), 600);
  EXPECT_EQ(instance.Spend(instance.Like(443, kRequest)), 10U);
  EXPECT_EQ(instance.Spend(instance.Like(8000, kRequest)), 2U);
}

TEST(AlikeTest, ABusyInstanceLeavesSomeOfItsBudgetUnspent) {
  Instance instance;
  instance.Earn(instance.Like(80, kRequest), 100000);
  EXPECT_EQ(instance.Spend(instance.Like(80, kRequest), 5000), 471U);
  EXPECT_EQ(instance.Spend(instance.Like(80, kRequest), kBudgetPpmScale), 1883U - 471U);
}

TEST(AlikeTest, NoRequestCanMeetMoreHoldsThanFit) {
  Instance instance;
  EXPECT_EQ(instance.LongestHold(instance.Like(1, kRequest)), kLongestHoldUs);
  for (const uint16_t port : {1, 2, 3}) instance.Earn(instance.Like(port, kRequest), 50 * port);
  for (const uint16_t port : {1, 2}) {
    EXPECT_EQ(instance.LongestHold(instance.Like(port, kRequest)), kPairedHoldUs);
    EXPECT_EQ(instance.Spend(instance.Like(port, kRequest)), 1U);
  }
  EXPECT_EQ(instance.LongestHold(instance.Like(3, kRequest)), 0U);
}

TEST(AlikeTest, AFurtherPortWaitsForAnIdlePlaceAndInheritsNothing) {
  Instance instance;
  for (uint16_t port = 1; port <= kMaxPortsInUse + 1; ++port)
    instance.Earn(instance.Like(port, kRequest), 100);
  EXPECT_EQ(instance.Spend(instance.Like(kMaxPortsInUse + 1, kRequest)), 0U);
  const uint64_t later = kNow.steady + kBudgetMemoryUs;
  const Likeness like = instance.Like(kMaxPortsInUse + 1, kRequest, {later, later});
  EXPECT_TRUE(IsCounted(like));
  EXPECT_EQ(instance.Spend(like), 0U);
}

TEST(KnownIssue, HeartbeatsAsLongAsRequestsPayForHoldsOnThem) {
  Instance instance;
  instance.Earn(instance.Like(80, kRequest - 100), 5000);
  instance.Earn(instance.Like(80, kRequest), 249);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(instance.Spend(instance.Like(80, kRequest)), 4U), "");
}

// A proxy on port 443 asks port 8000 whether each request is allowed, and then hands it over.
TEST(KnownIssue, ARequestThatCallsAnotherPortTwiceEarnsTwice) {
  constexpr uint32_t kUsersRequests = 1200;
  const auto held = [](uint32_t calls_each, uint32_t ppm) {
    Instance instance;
    instance.Earn(instance.Like(443, kRequest), kUsersRequests);
    instance.Earn(instance.Like(8000, kRequest), calls_each * kUsersRequests);
    return instance.Spend(instance.Like(8000, kRequest), ppm);
  };
  constexpr uint32_t kPromised = kUsersRequests / kCreditPerHold;
  EXPECT_LE(held(1, kBudgetMaxPpm), kPromised);
  EXPECT_LE(held(2, kBudgetMaxPpm / 2), kPromised);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(held(2, kBudgetMaxPpm), kPromised), "");
}

// In a minute of 5 requests a second, although the quiet port always has the first pick.
uint32_t HoldsOnAQuietPort(uint32_t busy_rate) {
  Instance instance;
  uint32_t held = 0;
  for (int second = 0; second < 60; ++second) {
    instance.Earn(instance.Like(80, kRequest), busy_rate);
    instance.Earn(instance.Like(81, kRequest), 5);
    held += instance.Spend(instance.Like(81, kRequest));
    instance.Spend(instance.Like(80, kRequest));
  }
  return held;
}

TEST(KnownIssue, ABusyPortLeavesNoHoldsForAQuietOne) {
  EXPECT_EQ(HoldsOnAQuietPort(0), 6U);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(HoldsOnAQuietPort(60), 0U), "");
}

}  // namespace

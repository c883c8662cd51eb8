#include "engine/budget/alike.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <vector>

namespace {

constexpr BudgetTime kNow = {70000000, 70000000};
constexpr uint32_t kPing = 6;
constexpr uint32_t kRequest = 300;

class Instance {
 public:
  Instance() { Wait(0); }
  void Wait(uint64_t us) {
    now_ = {now_.steady + us, now_.wall + us};
    BudgetAdvance(&all_, now_);
    for (uint32_t index = 0; index < kAlikeBudgets; ++index) AlikeAdvance(&alike_, index, now_);
  }
  Likeness Like(uint32_t port, uint32_t bytes = kRequest) {
    return {AlikeTakePort(&alike_, port, now_), SizeClassOf(bytes)};
  }
  Likeness OwnCall(uint16_t port) { return Like(AlikeNumberOfUnknownCall(&alike_, port, now_)); }
  void Earn(Likeness like, uint32_t count) { AlikeEarn(&alike_, like, now_, count); }
  // Holds as many as it may, and returns how many.
  uint32_t Spend(Likeness like, uint32_t ppm = kBudgetMaxPpm) {
    uint32_t held = 0;
    const MostHolds most = {.in_minute = AlikeMostHolds(&alike_, like, true, now_, ppm),
                            .in_window = AlikeMostHolds(&alike_, like, false, now_, ppm)};
    for (; AlikeCovers(&alike_, like, &all_, most, now_, ppm, 1); ++held) {
      BudgetCharge(&all_, 1);
      AlikeCharge(&alike_, like, 1);
    }
    return held;
  }
  uint32_t LongestHold(Likeness like) const { return AlikeLongestHold(&alike_, like, now_, 4500); }

 private:
  BudgetTime now_ = kNow;
  Alike alike_{};
  Budget all_{};
};

TEST(AlikeTest, EachSizePaysForItsOwnHolds) {
  Instance instance;
  instance.Earn(instance.Like(80, kPing), 5000);
  instance.Earn(instance.Like(80, kRequest), 249);
  EXPECT_EQ(instance.Spend(instance.Like(80, kRequest)), 4U);
}

TEST(AlikeTest, TheHoldsOnAnySetOfPortsFitTheBudgetOfItsBusiest) {
  Instance instance;
  instance.Earn(instance.Like(443), 500);
  instance.Earn(instance.Like(8000), 600);
  instance.Earn(instance.Like(7946), 800);
  EXPECT_EQ(instance.Spend(instance.Like(443)), 10U);
  EXPECT_EQ(instance.Spend(instance.Like(8000)), 2U);
  EXPECT_EQ(instance.Spend(instance.Like(7946)), 4U);
  instance.Earn(instance.Like(443), 100);
  instance.Earn(instance.Like(8000), 100);
  EXPECT_EQ(instance.Spend(instance.Like(8000)), 0U);
}

TEST(AlikeTest, ABusyInstanceLeavesSomeOfItsBudgetUnspent) {
  Instance instance;
  instance.Earn(instance.Like(80, kRequest), 100000);
  EXPECT_EQ(instance.Spend(instance.Like(80, kRequest), 5000), 471U);
  EXPECT_EQ(instance.Spend(instance.Like(80, kRequest), kBudgetPpmScale), 1883U - 471U);
}

// The highest share held in any 60 s. There are 30 requests a second until holds resume, late in a clock
// minute, and `later_rate` from then on.
double HighestShareAfterAPause(uint32_t later_rate) {
  constexpr int kPauseSeconds = 109;
  Instance instance;
  std::vector<double> seen;
  std::vector<double> held;
  for (int second = 0; second < 600; ++second) {
    const uint32_t rate = second < kPauseSeconds ? 30 : later_rate;
    instance.Earn(instance.Like(80), rate);
    seen.push_back(rate);
    held.push_back(second < kPauseSeconds ? 0 : instance.Spend(instance.Like(80)));
    instance.Wait(1000000);
  }
  double highest = 0;
  for (int start = 0; start + 60 <= std::ssize(seen); ++start) {
    const auto sum = [&](const auto& all) {
      return std::reduce(all.begin() + start, all.begin() + start + 60);
    };
    highest = std::max(highest, sum(held) / sum(seen));
  }
  return highest;
}

TEST(AlikeTest, EveryWindowKeepsTheBudgetUnlessTrafficFallsByMoreThanIsLeftUnspent) {
  for (const uint32_t later_rate : {29, 30, 300}) {
    EXPECT_LE(HighestShareAfterAPause(later_rate), 0.02);
    EXPECT_GT(HighestShareAfterAPause(later_rate), 0.018);
  }
}

TEST(KnownIssue, AWindowThatStartsAtAHoldHasTooManyIfTrafficFalls) {
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(HighestShareAfterAPause(27), 0.02), "");
}

TEST(AlikeTest, NoRequestCanMeetMoreHoldsThanFit) {
  Instance instance;
  EXPECT_EQ(instance.LongestHold(instance.Like(1, kRequest)), kLongestHoldUs);
  instance.Earn(instance.Like(9100), 4);
  EXPECT_EQ(instance.LongestHold(instance.Like(1)), kPairedHoldUs);
  for (const uint32_t ports : {1, 2, 3, 4}) {
    instance.Earn(instance.Like(ports), 50 * ports);
    EXPECT_EQ(instance.Spend(instance.Like(ports)), 1U);
    for (uint32_t port = 1; port <= ports; ++port) {
      EXPECT_EQ(instance.LongestHold(instance.Like(port)), Least(kSharedHoldUs / ports, kPairedHoldUs));
    }
  }
  EXPECT_EQ(instance.LongestHold(instance.Like(5)), 0U);
}

TEST(AlikeTest, AFurtherPortWaitsForAnIdlePlaceAndInheritsNothing) {
  Instance instance;
  for (uint16_t port = 1; port <= kMaxPortsInUse + 1; ++port)
    instance.Earn(instance.Like(port, kRequest), 100);
  EXPECT_EQ(instance.Spend(instance.Like(kMaxPortsInUse + 1, kRequest)), 0U);
  instance.Wait(kBudgetMemoryUs);
  const Likeness like = instance.Like(kMaxPortsInUse + 1);
  EXPECT_TRUE(IsCounted(like));
  EXPECT_EQ(instance.Spend(like), 0U);
}

TEST(KnownIssue, HeartbeatsAsLongAsRequestsPayForHoldsOnThem) {
  Instance instance;
  instance.Earn(instance.Like(80, kRequest - 100), 5000);
  instance.Earn(instance.Like(80, kRequest), 249);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(instance.Spend(instance.Like(80, kRequest)), 4U), "");
}

// A proxy on port 443 calls port 8000 for each request, and port 9100 is scraped now and then.
TEST(AlikeTest, AnInstancesCallsToItselfPayForNoMoreHolds) {
  for (const uint32_t calls_each : {1, 2, 100}) {
    Instance instance;
    instance.Earn(instance.Like(9100), 4);
    instance.Earn(instance.Like(443), 600);
    instance.Earn(instance.OwnCall(8000), calls_each * 600);
    EXPECT_EQ(instance.Spend(instance.OwnCall(8000)), 12U);
    EXPECT_EQ(instance.Spend(instance.Like(443)), 0U);
  }
}

TEST(AlikeTest, IfAllCallsMayBeItsOwnTheQuietestPortPays) {
  Instance instance;
  instance.Earn(instance.OwnCall(8000), 700);
  EXPECT_EQ(instance.OwnCall(8000).port, instance.Like(8000).port);
  instance.Earn(instance.OwnCall(443), 600);
  instance.Earn(instance.OwnCall(8000), 1200);
  instance.Wait(kBudgetMemoryUs);
  instance.Earn(instance.Like(443 + kOwnCalls), 600);
  instance.Earn(instance.OwnCall(8000), 1200);
  EXPECT_EQ(instance.Spend(instance.OwnCall(8000)), 12U);
}

// A leader calls this follower's proxy, which calls its application.
TEST(AlikeTest, ASiblingsCallsAndThoseThatTheyCauseAreNeverHeld) {
  Instance instance;
  const Likeness siblings = instance.Like(443 + kSiblingsCalls);
  instance.Earn(siblings, 4000);
  EXPECT_EQ(instance.Spend(siblings), 0U);
  instance.Earn(instance.OwnCall(8000), 4000);
  EXPECT_EQ(instance.Spend(instance.OwnCall(8000)), 0U);
  instance.Earn(instance.Like(443), 100);
  EXPECT_EQ(instance.Spend(siblings), 0U);
  EXPECT_EQ(instance.Spend(instance.OwnCall(8000)), 0U);
  EXPECT_EQ(instance.Spend(instance.Like(443)), 2U);
}

TEST(AlikeTest, HeartbeatsAndOwnCallsTogetherPayForNoHold) {
  for (const uint32_t number : {8000 + kOwnCalls, 443 + kSiblingsCalls}) {
    Instance instance;
    instance.Earn(instance.Like(443, kPing), 5000);
    instance.Earn(instance.Like(443), 200);
    instance.Earn(instance.Like(number), 800);
    EXPECT_EQ(instance.Spend(instance.Like(443)), 4U);
    EXPECT_EQ(instance.Spend(instance.Like(number)), 0U);
  }
}

// Each of 200 long requests makes four own calls, which are as short as the heartbeats.
TEST(KnownIssue, HeartbeatsAsLongAsOwnCallsPayForHoldsOnThem) {
  Instance instance;
  const Likeness own = instance.Like(8000 + kOwnCalls, kPing);
  instance.Earn(instance.Like(443, kPing), 500);
  instance.Earn(instance.Like(443), 200);
  instance.Earn(own, 800);
  const uint32_t held = instance.Spend(instance.Like(443));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(held + instance.Spend(own), 4U), "");
}

TEST(AlikeTest, OwnCallsDoNotRestIfTheInstanceHasNoOtherRequests) {
  Instance instance;
  instance.Earn(instance.Like(80 + kOwnCalls), 100);
  EXPECT_EQ(instance.Spend(instance.Like(80 + kOwnCalls)), 2U);
  EXPECT_EQ(instance.LongestHold(instance.Like(80 + kOwnCalls)), kLongestHoldUs);
}

TEST(AlikeTest, HoldsOnOwnCallsAreOverASecondApart) {
  Instance instance;
  instance.Earn(instance.Like(443), 50);
  instance.Earn(instance.OwnCall(8000), 100);
  EXPECT_EQ(instance.Spend(instance.OwnCall(8000)), 1U);
  instance.Wait(1000000);
  EXPECT_EQ(instance.LongestHold(instance.OwnCall(8000)), 0U);
  instance.Wait(kBudgetTickUs);
  EXPECT_EQ(instance.LongestHold(instance.OwnCall(8000)), kPairedHoldUs);
}

// One request makes both calls.
TEST(KnownIssue, ARequestWhoseOwnCallsAreOverASecondApartIsHeldAtEach) {
  Instance instance;
  instance.Earn(instance.Like(443), 50);
  instance.Earn(instance.OwnCall(8000), 100);
  ASSERT_EQ(instance.Spend(instance.OwnCall(8000)), 1U);
  instance.Wait(2000000);
  instance.Earn(instance.Like(443), 50);
  instance.Earn(instance.OwnCall(8000), 100);
  const bool held_again =
      instance.LongestHold(instance.OwnCall(8000)) != 0 && instance.Spend(instance.OwnCall(8000)) != 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(held_again), "held_again");
}

// In a minute of 5 requests a second.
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

TEST(AlikeTest, ABusyPortsHoldsTakeNothingFromAQuietOne) {
  EXPECT_EQ(HoldsOnAQuietPort(0), 6U);
  EXPECT_EQ(HoldsOnAQuietPort(60), 6U);
}

}  // namespace

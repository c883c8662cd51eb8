#include "engine/drives/clock_fit.h"

#include <gtest/gtest.h>

#include <random>

namespace ripplemap {
namespace {

constexpr Micros kStart = 1000 * kDay;

// A clock that is 7 ms ahead and gains 80 microseconds a second.
Offset Ahead(Micros at) { return static_cast<Offset>(7000 + 80 * (at - kStart) / kSecond); }

class ClockFitTest : public testing::Test {
 protected:
  // One stamp a second, each up to half a millisecond off.
  void Watch(int seconds, Offset step = 0) {
    for (int i = 0; i < seconds; ++i) {
      now_ += kSecond;
      fit_.Add(now_, Ahead(now_) + step + std::uniform_int_distribution(-500, 500)(random_));
    }
  }

  ClockFit fit_;
  Micros now_ = kStart;
  std::mt19937 random_{1};  // NOLINT(cert-msc51-cpp): tests must repeat
};

TEST_F(ClockFitTest, FindsOffsetAndDriftFarMoreFinelyThanOneStamp) {
  EXPECT_FALSE(fit_.IsSure(now_));
  EXPECT_EQ(fit_.AheadAt(now_), 0);
  Watch(200);
  EXPECT_TRUE(fit_.IsSure(now_));
  EXPECT_NEAR(fit_.AheadAt(now_), Ahead(now_), 150);
  EXPECT_NEAR(fit_.AheadAt(now_ + 20 * kSecond), Ahead(now_ + 20 * kSecond), 250);
  EXPECT_FALSE(fit_.IsSure(now_ + 2 * kMinute));
}

TEST_F(ClockFitTest, IgnoresAStrayStampAndFollowsAStep) {
  Watch(100);
  Watch(1, 900 * kMillisecond);
  EXPECT_FALSE(fit_.IsSure(now_));
  EXPECT_NEAR(fit_.AheadAt(now_), Ahead(now_), 200);
  Watch(1);
  Watch(5, -50 * kMillisecond);
  EXPECT_TRUE(fit_.IsSure(now_));
  EXPECT_NEAR(fit_.AheadAt(now_), Ahead(now_) - 50 * kMillisecond, 500);
}

}  // namespace
}  // namespace ripplemap

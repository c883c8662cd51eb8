#include "engine/mapper/rate.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "engine/mapper/rounding.h"

namespace ripplemap {
namespace {

constexpr float kWindow = 45;

// Keeps the rate as it was last published.
class Published {
 public:
  bool Add(double count) {
    if (rate_.Add(static_cast<float>(count), kWindow, /*whole=*/false) == Rate::Change::kNone) return false;
    RateSum sum;
    sum.Add(rate_, /*current=*/true);
    per_s = Rounded(sum.per_s());
    return true;
  }

  double per_s = 0;

 private:
  Rate rate_;
};

TEST(Rate, OfATimerIsRightOrUnknownTwoCountsAfterAnyChange) {
  std::mt19937 random(1);
  std::uniform_real_distribution<double> uniform;
  for (int trial = 0; trial < 5000; ++trial) {
    const double before = std::pow(1000, uniform(random));
    const double after = std::pow(1000, uniform(random));
    const double changed_at = (20 + uniform(random)) * kWindow;
    const auto calls = [&](double time) {
      return std::floor(before * std::min(time, changed_at) + after * std::max(time - changed_at, 0.0));
    };
    Published rate;
    for (int window = 1; window <= 40; ++window) {
      rate.Add(calls(window * kWindow) - calls((window - 1) * kWindow));
      if (window < 22) continue;
      ASSERT_NEAR(rate.per_s, after, 0.1 * after) << "from " << before << " in window " << window;
    }
  }
}

TEST(Rate, OfRandomArrivalsIsSeldomPublishedAgainAndMostlyRight) {
  std::mt19937 random(2);
  for (const double per_s : {0.5, 3.0, 30.0, 1000.0}) {
    std::poisson_distribution<int> calls(per_s * kWindow);
    constexpr int kWindows = 20'000;
    Published rate;
    int published = 0;
    int wrong = 0;
    for (int window = 0; window < kWindows; ++window) {
      published += rate.Add(calls(random));
      wrong += rate.per_s != 0 && std::abs(rate.per_s / per_s - 1) > 0.1;
    }
    EXPECT_LT(published, kWindows / 10) << per_s;
    EXPECT_LT(wrong, kWindows / (per_s < 1 ? 5 : 20)) << per_s;
  }
}

TEST(Rate, OfRareCallsIsUnknownUntilEnoughAreCountedAndOnceTheyStop) {
  Published rate;
  const auto pass = [&](int windows, int one_in) {
    for (int window = 1; window <= windows; ++window) rate.Add(window % one_in == 0);
  };
  pass(200, 10);
  EXPECT_EQ(rate.per_s, 0);
  pass(800, 10);
  EXPECT_NEAR(rate.per_s, 1 / (10 * kWindow), 0.1 / (10 * kWindow));
  pass(80, 1000);
  EXPECT_EQ(rate.per_s, 0);
}

}  // namespace
}  // namespace ripplemap

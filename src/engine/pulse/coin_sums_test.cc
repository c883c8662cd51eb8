#include "engine/pulse/coin_sums.h"

#include <gtest/gtest.h>

#include <random>

namespace ripplemap {
namespace {

// One slot in fifty is 100 ms off, so the first dozens of marks often meet none of those.
TEST(CoinSums, BoundsHoldAtAllTimesThoughOutliersPassTheLimit) {
  constexpr int kRuns = 200;
  constexpr double kChance = 0.02;
  constexpr double kError = 0.025;
  std::mt19937 random(1);
  for (const double side : {1, -1}) {
    int failed = 0;
    for (int run = 0; run < kRuns; ++run) {
      CoinSums sums;
      sums.Limit(5, 1);
      bool held = true;
      for (int slot = 1; slot <= 20'000; ++slot) {
        const double noise = side * (random() % 50 == 0 ? 98 : -2);
        random() % 50 == 0 ? sums.AddMark(noise + 2.5, 1) : sums.AddSham(kChance, noise);
        if (slot % 250 == 0)
          held &= side > 0 ? sums.Sums().High(kError) > 2.5 : sums.Sums().Low(kError) < 2.5;
      }
      failed += held ? 0 : 1;
      EXPECT_LT(sums.Sums().High(kError) - sums.Sums().Low(kError), 10);
    }
    EXPECT_LE(failed, kError * kRuns);
  }
}

}  // namespace
}  // namespace ripplemap

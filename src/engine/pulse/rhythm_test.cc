#include "engine/pulse/rhythm.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "plumbing/base/time.h"

namespace ripplemap {
namespace {

// Ten minutes of 100 random events a second, and `each` more that keep to every one of the periods.
Rhythm Heard(const std::vector<double>& periods_us, int each) {
  std::mt19937 random(1);
  std::uniform_real_distribution<double> in_span(0, kSpanLength);
  Rhythm rhythm;
  for (SpanId span = 0; span < 120; ++span) {
    std::vector<float> times(500);
    for (float& time : times) time = static_cast<float>(in_span(random));
    const auto start = static_cast<double>(SpanStart(span));
    for (const double period : periods_us) {
      for (int i = 0; i < 5 * each; ++i)
        times.push_back(static_cast<float>(std::ceil((start + in_span(random)) / period) * period - start));
    }
    rhythm.Add(span, times);
  }
  return rhythm;
}

TEST(Rhythm, DoubtsEverythingAtFirst) { EXPECT_EQ(Rhythm().hidden(), 1); }

TEST(Rhythm, FindsNoneInRandomEvents) {
  const Rhythm rhythm = Heard({}, 0);
  EXPECT_EQ(rhythm.seen(), 0);
  EXPECT_LT(rhythm.hidden(), 0.04);
}

TEST(Rhythm, CountsHarmonicsOnce) { EXPECT_NEAR(Heard({47'300}, 25).seen(), 0.22, 0.03); }

TEST(Rhythm, AddsUpDifferentTicks) { EXPECT_GT(Heard({7'310, 11'730}, 25).seen(), 0.3); }

}  // namespace
}  // namespace ripplemap

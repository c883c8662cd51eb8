#include "engine/analyzer/lag_law.h"

#include <gmock/gmock.h>

namespace ripplemap {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class LagLawTest : public testing::Test {
 protected:
  static constexpr float kAnchors = 2000;
  static constexpr float kBackgroundPerUs = 50e-6;

  LagLawTest() {
    for (int bin = 0; bin < kLagBins; ++bin)
      watched_.bins[bin] = kAnchors * static_cast<float>(kLagEdges[bin + 1] - kLagEdges[bin]);
    watched_.near_flank = kAnchors * kNearLag;
    watched_.far_flank = kAnchors * kFarLag;
    seen_ = watched_;
    seen_.Scale(kBackgroundPerUs);
  }

  // Spreads `events` for each anchor evenly over the lags.
  void Add(Offset from, Offset until, float events) {
    for (Offset lag = from; lag < until; ++lag)
      seen_.bins[LagBin(lag)] += kAnchors * events / static_cast<float>(until - from);
  }
  std::vector<LagLaw> Fit() const { return FitLagLaws(seen_, watched_); }

  LagHistogram seen_;
  LagHistogram watched_;
};

TEST(LagBinTest, AgreesWithTheEdges) {
  for (int bin = 0; bin < kLagBins; ++bin) {
    EXPECT_EQ(LagBin(kLagEdges[bin]), bin);
    EXPECT_EQ(LagBin(kLagEdges[bin + 1] - 1), bin);
  }
}

TEST_F(LagLawTest, FindsNothingInBackgroundOrWithoutAnchors) {
  EXPECT_THAT(Fit(), IsEmpty());
  EXPECT_THAT(FitLagLaws({}, {}), IsEmpty());
}

TEST_F(LagLawTest, FindsASharpPeakThatAHoldEmpties) {
  Add(800, 1200, 1);
  const std::vector<LagLaw> laws = Fit();
  ASSERT_THAT(laws, SizeIs(1));
  const LagLaw& law = laws.front();
  EXPECT_TRUE(law.sharp());
  EXPECT_NEAR(law.mean(), 1000, 150);
  EXPECT_GT(law.WeightOrZero(1000), 2);
  EXPECT_EQ(law.WeightOrZero(1000 + kNominalHold), 0);
  for (Offset lag = law.first(); lag < law.last(); ++lag) {
    ASSERT_GE(law.Weight(lag), 0);
    ASSERT_LE(law.Weight(lag), law.top_weight());
  }
}

TEST_F(LagLawTest, FindsASmallPeakBesideATallOne) {
  Add(300, 400, 0.2F);
  Add(2000, 2400, 2);
  const std::vector<LagLaw> laws = Fit();
  ASSERT_THAT(laws, SizeIs(2));
  EXPECT_NEAR(std::min(laws[0].mean(), laws[1].mean()), 350, 100);
  EXPECT_NEAR(std::max(laws[0].mean(), laws[1].mean()), 2200, 300);
}

TEST_F(LagLawTest, AWidePeakTellsLessThanASharpOne) {
  Add(10000, 40000, 1);
  const std::vector<LagLaw> wide = Fit();
  ASSERT_THAT(wide, SizeIs(1));
  EXPECT_FALSE(wide.front().sharp());
  EXPECT_NEAR(wide.front().mean(), 25000, 5000);
  Add(800, 1200, 1);
  EXPECT_GT(Fit().front().information(), 10 * wide.front().information());
}

TEST_F(LagLawTest, APeakWithALongTailIsOneBroadLaw) {
  Add(1000, 3000, 0.3F);
  Add(3000, 12000, 0.7F);
  const std::vector<LagLaw> laws = Fit();
  ASSERT_THAT(laws, SizeIs(1));
  EXPECT_TRUE(laws.front().broad());
  EXPECT_GT(laws.front().WeightOrZero(10000), 0);
  EXPECT_NEAR(laws.front().events(), 1, 0.1);
}

TEST_F(LagLawTest, EventsThatContentionOnlyDelaysMakeNoPeak) {
  Add(0, 2000, -2000 * kBackgroundPerUs);
  Add(2000, 2400, 2000 * kBackgroundPerUs);
  EXPECT_THAT(Fit(), IsEmpty());
}

}  // namespace
}  // namespace ripplemap

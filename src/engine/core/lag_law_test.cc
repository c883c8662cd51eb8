#include "engine/core/lag_law.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <functional>
#include <random>
#include <vector>

#include "engine/core/times.h"

namespace ripplemap {
namespace {

using Random = std::mt19937_64;
using Times = std::vector<Offset>;

Times Poisson(double per_s, Random& random) {
  Times times;
  std::exponential_distribution<> gap(per_s / kSecond);
  for (double at = gap(random); at < kSpanLength; at += gap(random)) times.push_back(static_cast<Offset>(at));
  return times;
}

// `respond` changes the unrelated outputs of one span, given its inputs.
std::optional<LagLaw> Learn(double inputs_per_s, double others_per_s, int spans,
                            const std::function<void(const Times&, Times&, Random&)>& respond) {
  Random random(1);
  LagHistogram histogram;
  for (int span = 0; span < spans; ++span) {
    const Times inputs = Poisson(inputs_per_s, random);
    Times outputs = Poisson(others_per_s, random);
    respond(inputs, outputs, random);
    std::ranges::sort(outputs);
    histogram.Add(inputs, outputs, kWholeSpan, 100'000);
  }
  return LagLaw::Fit(histogram);
}

auto Following(double chance, double mean_us, double deviation_us) {
  return [=](const Times& inputs, Times& outputs, Random& random) {
    for (const Offset at : inputs) {
      if (std::bernoulli_distribution(chance)(random))
        outputs.push_back(at +
                          static_cast<Offset>(std::normal_distribution<>(mean_us, deviation_us)(random)));
    }
  };
}

TEST(LagBinsTest, EachLagIsInItsBin) {
  for (Offset lag = 0; lag < BinStart(kLagBins); ++lag) {
    ASSERT_GE(lag, BinStart(BinOf(lag)));
    ASSERT_LT(lag, BinStart(BinOf(lag) + 1));
  }
}

TEST(TimesTest, CountsAsTheStandardSearchDoes) {
  Times times;
  for (Offset next = 0; next < 20; times.push_back(next++ / 2 * 2)) {
    for (Offset limit = -1; limit < 22; ++limit)
      EXPECT_EQ(CountBefore(times, limit), std::ranges::lower_bound(times, limit) - times.begin());
  }
}

TEST(LagLawTest, UnrelatedTrafficHasNone) { EXPECT_FALSE(Learn(100, 100, 20, Following(0, 0, 1))); }

TEST(LagLawTest, AWideLawScoresLaterOutputsHigherAndALoneInputsMost) {
  const LagLaw law = Learn(10, 0, 100, Following(1, 30'000, 8000)).value();
  const auto alone = [&](Offset lag) { return law.ScoreAmong(lag, 2500, {}, 1e-5); };
  for (Offset lag = 18'000; lag < 40'000; lag += 3000) EXPECT_LT(alone(lag), alone(lag + 3000)) << lag;
  EXPECT_LT(alone(14'000), 1.5 * law.Score(14'000, 2500));
  EXPECT_GT(law.ScoreAmong(14'000, 2500, Times{16'000}, 1e-5), law.Score(14'000, 2500));
}

TEST(LagLawTest, FindsARareCallAmongBusyRequests) {
  const LagLaw law = Learn(2000, 0.1, 20, Following(0.001, 500, 30)).value();
  EXPECT_NEAR(law.likeliest(), 500, 64);
  EXPECT_NEAR(law.outputs_per_input(), 0.001, 0.0004);
  EXPECT_GT(law.Score(500 + 1750, 1750), 1);
  EXPECT_LT(law.Score(500, 1750), -1);
}

TEST(LagLawTest, AWideLagTellsWhatTheoryPredicts) {
  const LagLaw law = Learn(1, 0.01, 3000, Following(1, 30'000, 5000)).value();
  const double if_alone = 1750.0 * 1750 / (2 * 5000.0 * 5000);
  EXPECT_NEAR(law.Information(1750), if_alone, 0.3 * if_alone);
  EXPECT_GT(law.Information(2750), 2 * law.Information(1750));
  EXPECT_TRUE(law.adds_outputs());
}

TEST(LagLawTest, ContentionAddsNoOutputs) {
  const auto blocking = [](const Times& inputs, Times& outputs, Random&) {
    for (Offset& output : outputs) {
      const auto busy = Between(inputs, output - 1000, output);
      if (!busy.empty()) output = busy.back() + 1000;
    }
  };
  EXPECT_FALSE(Learn(50, 200, 50, blocking).value().adds_outputs());
}

}  // namespace
}  // namespace ripplemap

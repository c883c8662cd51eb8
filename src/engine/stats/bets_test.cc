#include "engine/stats/bets.h"

#include <cmath>
#include <functional>
#include <random>

#include "engine/stats/recompute.h"
#include "plumbing/base/testing.h"

namespace ripplemap {
namespace {

constexpr Coin kMark{.odds = 16384, .marked = true};
constexpr Coin kSham{.odds = 16384};
constexpr double kAlpha = 0.05;
constexpr double kExact = 1e-9;

using Random = std::mt19937_64;
using Statistic = std::function<double(const Tally&)>;

Tally Of(const Coin& coin, double score, uint64_t count = 1) {
  Tally tally;
  tally.Add(coin, LevelOf(score), count);
  return tally;
}

// The bets that only records of format 1 have.
double Stored(pb::TestRecord::Bet bet, const Tally& tally, double margin) {
  pb::TestRecord::Part part;
  part.set_bet(bet);
  part.set_margin(margin);
  tally.Store(*part.mutable_tally());
  return StatisticOf(part);
}
double MovedStatistic(const Tally& tally) { return Stored(pb::TestRecord::MOVED, tally, 0); }
double AbsentStatistic(const Tally& tally, double margin) {
  return Stored(pb::TestRecord::ABSENT, tally, margin);
}

bool Chance(Random& random, double chance) { return std::bernoulli_distribution(chance)(random); }

// The share of runs in which the statistic, read after every trial, ever reaches ln(1/kAlpha).
double ShareThatPass(const Statistic& statistic, const std::function<Tally(Random&)>& trial) {
  constexpr int kRuns = 1000;
  constexpr int kTrials = 200;
  Random random(1);
  int passed = 0;
  for (int run = 0; run < kRuns; ++run) {
    Tally tally;
    for (int i = 0; i < kTrials && statistic(tally) < -std::log(kAlpha); ++i) tally.Add(trial(random));
    passed += statistic(tally) >= -std::log(kAlpha) ? 1 : 0;
  }
  return static_cast<double>(passed) / kRuns;
}

// Stored records are checked with these formulas, so these values must last as long as their format.
TEST(BetsTest, MatchValuesWorkedOutByHand) {
  // The mean over c = 1/4, 1/2, 1, 2 of e^c / (3/4 + e^c / 4), and of 1 / (3/4 + e^c / 4).
  EXPECT_NEAR(RippleStatistic(Of(kMark, 1)), 0.610301714656, kExact);
  EXPECT_NEAR(RippleStatistic(Of(kSham, 1)), -0.328961008245, kExact);
  // The mean over k = 0.15, 0.4, 0.8, 1 of (1 + k tanh 1)^2.
  EXPECT_NEAR(MovedStatistic(Of(kMark, 2, 2)), 0.769713386282, kExact);
  // The mean over k = 0.12, 0.04, 0.012, 0.004, 0.0012 of (1 + k / 2)^10.
  EXPECT_NEAR(AbsentStatistic(Of({}, 0, 10), 0.5), 0.198471360512, kExact);
  EXPECT_NEAR(SilentStatistic(Of({}, 0, 10), 0.5), std::log(1024), kExact);
}

TEST(BetsTest, AMarginAsksThatMostMarksMoveTheirOutput) {
  const auto with_moved = [](uint64_t moved) {
    Tally tally = Of(kSham, -4, 300);
    tally.Add(Of(kMark, 4, moved));
    tally.Add(Of(kMark, -4, 100 - moved));
    return tally;
  };
  EXPECT_GT(RippleStatistic(with_moved(50)), 20);
  EXPECT_LT(RippleStatistic(with_moved(50), 0.5), 0);
  EXPECT_GT(RippleStatistic(with_moved(90), 0.5), 20);
}

TEST(BetsTest, StartFromZero) {
  EXPECT_EQ(RippleStatistic({}), 0);
  EXPECT_EQ(MovedStatistic({}), 0);
  EXPECT_EQ(AbsentStatistic({}, 0.1), 0);
  EXPECT_EQ(SilentStatistic({}, 0.1), 0);
}

TEST(BetsTest, StayFiniteAfterAnyNumberOfExtremeTrials) {
  for (const double score : {-kTopScore, kTopScore}) {
    const Tally tally = Of({.odds = 1, .marked = true}, score, ~uint64_t{0});
    EXPECT_TRUE(std::isfinite(RippleStatistic(tally)));
    EXPECT_TRUE(std::isfinite(MovedStatistic(tally)));
    EXPECT_TRUE(std::isfinite(AbsentStatistic(tally, 0)));
  }
}

TEST(RippleBetTest, IsExactlyFairForEveryScoreAndOdds) {
  for (const uint16_t odds : {1, 1311, 32768}) {
    const double chance = odds / 65536.0;
    for (int level = -kTopLevel; level <= kTopLevel; ++level) {
      const double marked = RippleStatistic(Of({.odds = odds, .marked = true}, ScoreOf(level)));
      const double sham = RippleStatistic(Of({.odds = odds}, ScoreOf(level)));
      EXPECT_NEAR(chance * std::exp(marked) + (1 - chance) * std::exp(sham), 1, kExact);
    }
  }
}

TEST(RippleBetTest, GainsNothingWhereNoCoinWasFlipped) {
  EXPECT_EQ(RippleStatistic(Of({.marked = true}, 4, 100)), 0);
}

TEST(RippleBetTest, PassesOnlyIfScoresFollowTheCoin) {
  const auto guessing = [](double chance_of_knowing) {
    return [=](Random& random) {
      const bool marked = Chance(random, 0.25);
      const bool guess = Chance(random, chance_of_knowing) ? marked : Chance(random, 0.9);
      return Of(marked ? kMark : kSham, guess ? 1 : -1);
    };
  };
  const Statistic ripple = [](const Tally& tally) { return RippleStatistic(tally); };
  EXPECT_LE(ShareThatPass(ripple, guessing(0)), kAlpha);
  EXPECT_GE(ShareThatPass(ripple, guessing(0.8)), 0.99);
}

TEST(CombinedTest, AveragesOneInputsPartsAndMultipliesInputs) {
  const std::vector<WeightedStatistic> parts = {{.input = 1, .weight = 0.5, .statistic = std::log(9)},
                                                {.input = 1, .weight = 0.25, .statistic = std::log(5)},
                                                {.input = 2, .weight = 0.5, .statistic = -1000},
                                                {.input = 3, .weight = 0.5, .statistic = 1000}};
  EXPECT_NEAR(CombinedStatistic(parts), std::log(0.25 + 4.5 + 1.25) + std::log(0.5) + std::log(0.5) + 1000,
              kExact);
}

TEST(SilentBetTest, IsTheSurpriseOfTheSilence) {
  EXPECT_NEAR(std::exp(-SilentStatistic(Of({}, 0, 300), 0.01)), std::pow(0.99, 300), kExact);
}

pb::TestRecord RecordOf(const Tally& ripple, const Tally& moved) {
  pb::TestRecord record;
  record.set_format(kTestRecordFormat);
  ripple.Store(*record.add_parts()->mutable_tally());
  pb::TestRecord::Part& second = *record.add_parts();
  second.set_name("second");
  second.set_bet(pb::TestRecord::MOVED);
  second.set_threshold(3);
  moved.Store(*second.mutable_tally());
  return record;
}

class RecomputeTest : public testing::Test {
 protected:
  void ExpectRefused(const std::string& why) {
    EXPECT_THAT([&] { RecomputeStatistic(record_); }, FailsWith(why));
  }

  pb::TestRecord record_ = RecordOf(Of(kMark, 2, 30), Of(kMark, 2, 30));
};

TEST_F(RecomputeTest, ReadsTheFirstTallyAndNotTheStatedFigures) {
  record_.set_statistic(1000);
  record_.mutable_parts(0)->set_statistic(1000);
  EXPECT_EQ(RecomputeStatistic(record_), RippleStatistic(Of(kMark, 2, 30)));
}

TEST_F(RecomputeTest, RefusesAPartBelowItsThreshold) {
  record_ = RecordOf(Of(kMark, 2, 30), Of(kMark, 2, 1));
  ExpectRefused("\"second\" comes to");
}

TEST_F(RecomputeTest, CombinesWeightedPartsUnlessTheirWeightsAreTooMuch) {
  record_.mutable_parts(0)->set_weight(0.75);
  EXPECT_NEAR(RecomputeStatistic(record_), RippleStatistic(Of(kMark, 2, 30)) + std::log(0.75), kExact);
  record_.mutable_parts(1)->set_weight(0.5);
  ExpectRefused("weights");
}

TEST_F(RecomputeTest, RefusesANewerFormat) {
  record_.set_format(kTestRecordFormat + 1);
  ExpectRefused("this version reads up to");
}

TEST_F(RecomputeTest, RefusesARecordWithoutParts) {
  record_.clear_parts();
  ExpectRefused("no evidence");
}

TEST_F(RecomputeTest, RefusesAnUnknownBet) {
  record_.mutable_parts(1)->set_bet(static_cast<pb::TestRecord::Bet>(99));
  ExpectRefused("bet: 99");
}

TEST_F(RecomputeTest, RefusesAMarginThatIsNoChance) {
  for (const double margin : {-0.1, 1.0, std::nan("")}) {
    record_.mutable_parts(0)->set_margin(margin);
    ExpectRefused("margin");
  }
}

}  // namespace
}  // namespace ripplemap

#include "engine/stats/tally.h"

#include <algorithm>
#include <cmath>
#include <random>

#include "engine/stats/timing.h"
#include "plumbing/base/testing.h"

namespace ripplemap {
namespace {

constexpr Coin kMark{.odds = 16384, .marked = true};
constexpr Coin kSham{.odds = 16384};

pb::Tally Stored(const Tally& tally) {
  pb::Tally stored;
  tally.Store(stored);
  return stored;
}

TEST(LevelTest, EveryLevelSurvivesItsScore) {
  for (int level = -kTopLevel; level <= kTopLevel; ++level) EXPECT_EQ(LevelOf(ScoreOf(level)), level);
}

TEST(LevelTest, StepsByTheSquareRootOfTwo) {
  EXPECT_DOUBLE_EQ(ScoreOf(kTopLevel), kTopScore);
  EXPECT_DOUBLE_EQ(ScoreOf(kTopLevel - 2), kTopScore / 2);
  EXPECT_DOUBLE_EQ(ScoreOf(1 - kTopLevel), -kTopScore / std::sqrt(2));
}

TEST(LevelTest, ClampsHugeScoresAndDropsTinyOnes) {
  EXPECT_EQ(LevelOf(1e300), kTopLevel);
  EXPECT_EQ(LevelOf(-1e300), -kTopLevel);
  EXPECT_EQ(LevelOf(1e-300), 0);
}

TEST(TallyTest, KeepsTheCoinAndTheLevel) {
  Tally tally;
  tally.Add(kMark, -7, 2);
  tally.Add(kMark, -7);
  ASSERT_EQ(tally.entries().size(), 1);
  const Tally::Entry& entry = tally.entries().front();
  EXPECT_EQ(entry.odds(), 0.25);
  EXPECT_EQ(entry.level(), -7);
  EXPECT_TRUE(entry.marked());
  EXPECT_EQ(entry.count, 3);
}

TEST(TallyTest, AddsUpTheSameInAnyOrderAndThroughStorage) {
  std::mt19937 random(1);
  std::vector<Tally> pieces(20);
  Tally whole;
  for (int trial = 0; trial < 1000; ++trial) {
    const Coin coin{.odds = static_cast<uint16_t>(8192 << random() % 3), .marked = random() % 2 == 0};
    const int level = static_cast<int>(random() % (2 * kTopLevel + 1)) - kTopLevel;
    pieces[random() % pieces.size()].Add(coin, level);
    whole.Add(coin, level);
  }
  std::ranges::shuffle(pieces, random);
  Tally direct;
  Tally stored;
  for (const Tally& piece : pieces) {
    direct.Add(piece);
    stored.Add(Stored(piece));
  }
  EXPECT_EQ(Stored(direct).DebugString(), Stored(whole).DebugString());
  EXPECT_EQ(Stored(stored).DebugString(), Stored(whole).DebugString());
}

TEST(TallyTest, RefusesCellsWithoutCounts) {
  pb::Tally stored;
  stored.add_cells(0);
  EXPECT_THAT([&] { Tally::Check(stored); }, FailsWith("1 cells but 0 counts"));
}

TEST(TallyTest, RefusesImpossibleCellsAndAddsNothing) {
  constexpr uint32_t kAboveTopLevel = (2 * kTopLevel + 1) << 1;
  constexpr uint32_t kCertainOdds = 65536 << 8;
  for (const uint32_t cell : {kAboveTopLevel, kCertainOdds}) {
    Tally tally;
    tally.Add(kMark, 1);
    pb::Tally stored = Stored(tally);
    stored.add_cells(cell);
    stored.add_counts(1);
    EXPECT_THAT([&] { tally.Add(stored); }, FailsWith("no cell"));
    EXPECT_EQ(tally.entries().front().count, 1);
  }
}

TEST(TimingTest, GivesCallsForEachTrialOnEachSideOfTheCoin) {
  Tally tally;
  tally.Add(kMark, kTimingTrialLevel, 4);
  tally.Add(kMark, 8, 3);
  tally.Add(kSham, kTimingTrialLevel, 10);
  tally.Add(kSham, 0, 5);
  const pb::TestRecord::Timing timing = DrawTiming(tally);
  ASSERT_EQ(timing.lag_ms_size(), kTimingBins);
  EXPECT_EQ(timing.lag_ms(8), 9 * kTimingBinUs / 1000.0);
  EXPECT_EQ(timing.marked(8), 0.75);
  EXPECT_EQ(timing.marked(0), 0);
  EXPECT_EQ(timing.sham(0), 0.5);
}

TEST(TimingTest, IsFlatWithoutTrials) { EXPECT_THAT(DrawTiming({}).marked(), testing::Each(0.0)); }

}  // namespace
}  // namespace ripplemap

#include "engine/pulse/steps.h"

#include <gtest/gtest.h>

#include <limits>

#include "engine/pulse/held_answer.h"

namespace ripplemap {
namespace {

constexpr ServiceId kCallee = 1;
constexpr ServiceId kBelow = 2;
constexpr uint16_t kOdds = 4096;

pb::Tally TallyOf(int high_marks, int low_marks, int low_shams) {
  Tally tally;
  if (high_marks > 0) tally.Add({.odds = kOdds, .marked = true}, LevelOf(3), high_marks);
  if (low_marks > 0) tally.Add({.odds = kOdds, .marked = true}, LevelOf(-3), low_marks);
  tally.Add({.odds = kOdds}, LevelOf(-3), low_shams);
  pb::Tally stored;
  tally.Store(stored);
  return stored;
}

double StatisticOf(const pb::Tally& tally) {
  Steps steps;
  steps.Add({.origin = kCallee, .via = kCallee}, tally);
  return steps.Statistic(kCallee);
}

TEST(Steps, AFewClearMarksWin) { EXPECT_GT(StatisticOf(TallyOf(6, 0, 90)), 14); }

TEST(Steps, ShamsCannotWinWhereMarksGoMissing) {
  EXPECT_LT(StatisticOf(TallyOf(0, 0, 1500)), 2);
  EXPECT_LT(StatisticOf(TallyOf(40, 2, 1500)), 2);
}

TEST(Steps, AMinorityOfMarksCannotWin) { EXPECT_LT(StatisticOf(TallyOf(400, 600, 15'000)), 2); }

TEST(Steps, RelayedTrialsShowNoDirectStep) {
  Steps steps;
  steps.Add({.origin = kBelow, .via = kCallee}, TallyOf(6, 0, 90));
  EXPECT_GT(steps.Statistic(kBelow), 14);
  EXPECT_FALSE(steps.IsShown(kBelow, 6) || steps.IsShown(kCallee, 6));
}

// Whether a won bet proves the edge, after 100 prompt shams and these others have come by two more steps.
bool ProvesChain(std::vector<HeldAnswer::Steps> steps, uint32_t flags = 0, bool is_way = true) {
  steps.resize(steps.size() + 100);
  TraceCounts traces;
  for (const HeldAnswer::Steps one : steps)
    traces.Add({.passed = 2 * HeldAnswer::kOneStep | flags, .prompt = 1, .steps = one});
  Steps all;
  all.Add({.origin = kBelow, .via = kCallee, .traces = TraceCounts::Unpack(traces.Packed())},
          TallyOf(6, 0, 90));
  return all.Proves(kBelow, 13, [&](ServiceId) { return is_way; });
}

TEST(Steps, AChainNeedsRealHoldsAtEachStep) {
  const HeldAnswer::Steps both{.stopped = 3};
  const HeldAnswer::Steps top{.stopped = 1};
  EXPECT_TRUE(ProvesChain({both, both}));
  EXPECT_FALSE(ProvesChain({}));
  EXPECT_FALSE(ProvesChain({top, top, top, top}));
  EXPECT_FALSE(ProvesChain({both, both, {.lost = 2, .went_on = 2}}));
  EXPECT_FALSE(ProvesChain({both, both}, 0, false));
  EXPECT_FALSE(ProvesChain({both, both}, HeldAnswer::kMistakable));

  std::vector<HeldAnswer::Steps> by_chance(100, {.lost = 1, .lagging = 1});
  by_chance.insert(by_chance.end(), 4, both);
  EXPECT_FALSE(ProvesChain(by_chance));
}

TEST(Steps, TailsShowAStepForAWhileAndProveNothing) {
  Steps steps;
  steps.Add({.origin = kCallee, .via = kCallee, .on_tails = true}, TallyOf(6, 0, 90));
  EXPECT_EQ(steps.Statistic(kCallee), 0);
  steps.Review(0, kDay);
  EXPECT_TRUE(steps.IsShown(kCallee, 10));
  steps.Review(kDay + 1, kDay);
  EXPECT_FALSE(steps.IsShown(kCallee, 10));
}

TEST(Steps, EachFreshStartCountsAsATest) {
  Steps steps;
  steps.Add({.origin = kCallee, .via = kCallee}, TallyOf(1, 0, 15));
  EXPECT_EQ(steps.Review(0, kDay), 1);
  EXPECT_EQ(steps.Review(1, kDay), 0);
  steps.Add({.origin = kCallee, .via = kCallee}, TallyOf(0, 100, 1500));
  EXPECT_EQ(steps.Review(2, kDay), 1);
  EXPECT_EQ(steps.Statistic(kCallee), 0);
}

TEST(HeldAnswers, MalformedOnesAreLeftOut) {
  const HeldAnswer good{.name = 7, .prompt_share = 0.9, .kept_share = 0.9, .odds = kOdds, .hold_us = 2500};
  HeldAnswer certain = good;
  certain.prompt_share = 1;
  HeldAnswer endless = good;
  endless.calls = std::numeric_limits<float>::infinity();
  std::string bytes;
  for (const HeldAnswer& answer : {certain, good, endless, good}) Append(answer, bytes);
  bytes.pop_back();
  ASSERT_EQ(UnpackAnswers(bytes).size(), 1);
  EXPECT_EQ(UnpackAnswers(bytes)[0].name, 7);
}

}  // namespace
}  // namespace ripplemap

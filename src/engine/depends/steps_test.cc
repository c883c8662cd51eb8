#include "engine/depends/steps.h"

#include <gtest/gtest.h>

#include <limits>

#include "engine/depends/held_answer.h"
#include "engine/span/claim_key.h"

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

pb::Evidence BetsOn(const pb::Tally& first, const std::vector<pb::Tally>& above = {},
                    ServiceId via = kCallee) {
  pb::Evidence evidence;
  evidence.set_claim(ClaimOf(0, ClaimKind::kDepends, kBelow));
  *evidence.mutable_tally() = first;
  for (const pb::Tally& tally : above) {
    pb::Evidence::Step& step = *evidence.add_steps();
    step.set_service(via);
    *step.mutable_tally() = tally;
  }
  evidence.mutable_traces()->set_clear_and_prompt(100);
  return evidence;
}

bool Prove(const std::vector<pb::Evidence>& all, double threshold = 14) {
  Steps steps;
  for (const pb::Evidence& evidence : all) steps.Add(evidence, 0);
  return steps.Prove(kBelow, threshold).has_value();
}

TEST(Steps, AFewClearMarksWin) { EXPECT_TRUE(Prove({BetsOn(TallyOf(6, 0, 90))})); }

TEST(Steps, ShamsCannotWinWhereMarksGoMissing) {
  EXPECT_FALSE(Prove({BetsOn(TallyOf(0, 0, 1500))}, 2));
  EXPECT_FALSE(Prove({BetsOn(TallyOf(40, 2, 1500))}, 2));
}

TEST(Steps, AMinorityOfMarksCannotWin) { EXPECT_FALSE(Prove({BetsOn(TallyOf(400, 600, 15'000))}, 2)); }

TEST(Steps, AChainNeedsTheFullThresholdAtEachStep) {
  const pb::Tally won = TallyOf(6, 0, 90);
  const pb::Tally weak = TallyOf(3, 0, 45);
  EXPECT_TRUE(Prove({BetsOn(won, {won, won})}));
  EXPECT_FALSE(Prove({BetsOn(won, {won, {}})}));
  EXPECT_FALSE(Prove({BetsOn(won, {weak, won})}));
  EXPECT_FALSE(Prove({BetsOn(weak, {won, won})}));

  pb::Evidence mistakable = BetsOn(won, {won});
  mistakable.clear_traces();
  EXPECT_FALSE(Prove({mistakable}));
}

TEST(Steps, AnUpperStepFailsIfItsMarksGoOnOrLagByChance) {
  const pb::Tally won = TallyOf(6, 0, 90);
  EXPECT_FALSE(Prove({BetsOn(won, {won, TallyOf(4, 2, 90)})}));
  EXPECT_FALSE(Prove({BetsOn(won, {TallyOf(400, 600, 15'000), won})}, 2));

  Tally by_chance(TallyOf(4, 0, 100));
  by_chance.Add({.odds = kOdds}, LevelOf(3), 100);
  pb::Tally stored;
  by_chance.Store(stored);
  EXPECT_FALSE(Prove({BetsOn(won, {won, stored})}, 2));
}

TEST(Steps, RelayedTrialsShowNoDirectStep) {
  Steps steps;
  steps.Add(BetsOn(TallyOf(6, 0, 90), {TallyOf(6, 0, 90)}), 0);
  EXPECT_EQ(steps.Prove(kBelow, 14).value().through, Steps::Through{kCallee});
  EXPECT_FALSE(steps.IsAhead(kCallee));
}

TEST(Steps, TwoChainsLendEachOtherNoStep) {
  const pb::Tally won = TallyOf(6, 0, 90);
  EXPECT_TRUE(Prove({BetsOn(won, {{}}, 5), BetsOn({}, {won}, 5)}));
  EXPECT_FALSE(Prove({BetsOn(won, {{}}, 5), BetsOn({}, {won}, 6)}));
}

TEST(Steps, EachChainAndEachFreshStartCountsAsATest) {
  Steps steps;
  steps.Add(BetsOn(TallyOf(1, 0, 15)), 0);
  steps.Add(BetsOn({}, {TallyOf(1, 0, 15)}), 0);
  EXPECT_EQ(steps.Review(0, kDay), 2);
  steps.Add(BetsOn(TallyOf(0, 100, 1500)), 1);
  EXPECT_EQ(steps.Review(1, kDay), 0);
  steps.Add(BetsOn(TallyOf(6, 0, 90)), 2);
  EXPECT_EQ(steps.Review(2, kDay), 1);
  EXPECT_TRUE(steps.Prove(kBelow, 14));
}

// A silent host holds up the count of the requests, but not the evidence.
TEST(Steps, AGainCountsCallsAndRequestsOfTheSameSpans) {
  Steps steps;
  pb::Evidence evidence = BetsOn(TallyOf(6, 0, 90));
  evidence.set_requests(50);
  for (SpanId span = 0; span < 40; ++span) steps.Add(evidence, span);
  for (const SpanId span : {1, 2, 30}) {
    steps.CountRequests(span, 100);
    EXPECT_EQ(steps.Gain(kBelow), 0.5);
  }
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

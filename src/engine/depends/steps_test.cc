#include "engine/depends/steps.h"

#include <gtest/gtest.h>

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
  EXPECT_EQ(steps.Review(3 * kHour, kDay), 0);
  steps.Add(BetsOn(TallyOf(6, 0, 90)), 2);
  EXPECT_EQ(steps.Review(3 * kHour, kDay), 1);
  EXPECT_TRUE(steps.Prove(kBelow, 14));
}

pb::Evidence Links(ServiceId origin, uint32_t linked, uint32_t calls, ServiceId via = kNoService) {
  pb::Evidence evidence;
  evidence.set_claim(ClaimOf(0, ClaimKind::kDepends, origin));
  if (via != kNoService) evidence.add_steps()->set_service(via);
  evidence.mutable_links()->set_linked(linked);
  evidence.mutable_links()->set_prompt(linked);
  evidence.mutable_links()->set_calls(calls);
  return evidence;
}

Steps::Needs NeedsOf(const Steps& steps, Micros now) {
  Steps::Needs needs;
  steps.AddNeeds(0, 14, now, needs);
  return needs;
}

TEST(Steps, LinksOpenATestWhoseUnfinishedStepsGetMarks) {
  Steps steps;
  steps.Add(Links(kBelow, 5, 0, kCallee), 0);
  EXPECT_EQ(NeedsOf(steps, 0), (Steps::Needs{{0, {kCallee}}, {kCallee, {kBelow}}}));
  EXPECT_EQ(steps.Review(0, kDay), 0);
  EXPECT_EQ(NeedsOf(steps, 5 * kMinute), (Steps::Needs{{0, {}}, {kCallee, {}}})) << "it is too rare so far";
  EXPECT_TRUE(NeedsOf(steps, kHour).empty());
  steps.Add(Links(kBelow, 5000, 0, kCallee), 0);
  steps.Add(BetsOn(TallyOf(1, 0, 15), {{}}), 0);
  EXPECT_EQ(NeedsOf(steps, kHour), (Steps::Needs{{0, {kCallee}}, {kCallee, {}}}))
      << "a step has had no trial";
  steps.Add(BetsOn({}, {TallyOf(6, 0, 90)}), 0);
  EXPECT_EQ(NeedsOf(steps, kHour), (Steps::Needs{{0, {}}, {kCallee, {kBelow}}}));
  EXPECT_TRUE(NeedsOf(steps, 12 * kHour).empty());
  steps.Settle(kBelow);
  steps.Add(Links(kBelow, 5, 0, kCallee), 0);
  EXPECT_TRUE(NeedsOf(steps, 0).empty());
}

TEST(Steps, AChainIsTracedWhileItHasMoreThanStrayCalls) {
  Steps steps;
  steps.Settle(kCallee);
  steps.Add(Links(kCallee, 1000, 1000), 0);
  steps.Add(Links(kBelow, 40, 0, kCallee), 0);
  EXPECT_TRUE(steps.Traces().empty());
  steps.Add(Links(kBelow, 200, 0, kCallee), 0);
  EXPECT_EQ(steps.Traces(), (std::vector<Steps::Trace>{{.origin = kBelow, .through = {kCallee}}}));
  for (int hour = 1; hour <= 6; ++hour) steps.Review(hour * kHour, kDay);
  EXPECT_TRUE(steps.Traces().empty());
}

}  // namespace
}  // namespace ripplemap

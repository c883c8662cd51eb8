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

const std::set<ServiceId> kNotAsked;
const std::set<ServiceId> kAsked = {kBelow};
bool IsNever(ServiceId /*service*/) { return false; }
bool IsBelow(ServiceId service) { return service == kBelow; }

Steps::Market MarketAt(Micros now, const std::set<ServiceId>& asked = kNotAsked,
                       bool (&is_exempt)(ServiceId) = IsNever) {
  return {.top = 0, .threshold = 14, .now = now, .asked = asked, .is_exempt = is_exempt};
}

Steps::Needs NeedsOf(const Steps& steps, const Steps::Market& market) {
  Steps::Needs needs;
  steps.AddNeeds(market, needs);
  return needs;
}

using Held = std::map<ServiceId, std::set<ServiceId>>;
Held HeldAt(const Steps& steps, Micros now) {
  Held held;
  for (const auto& [caller, callees] : NeedsOf(steps, MarketAt(now))) {
    held[caller];
    for (const auto& [callee, need] : callees) held[caller].insert(callee);
  }
  return held;
}

TEST(Steps, LinksOpenATestWhoseUnfinishedStepsGetMarks) {
  constexpr Micros kLater = 64 * kMinute;
  Steps steps;
  steps.Add(Links(kBelow, 5, 0, kCallee), 0);
  EXPECT_EQ(HeldAt(steps, 0), (Held{{0, {kCallee}}, {kCallee, {kBelow}}}));
  EXPECT_TRUE(NeedsOf(steps, MarketAt(0, kNotAsked, IsBelow)).empty());
  EXPECT_EQ(steps.Review(0, kDay), 0);
  EXPECT_TRUE(HeldAt(steps, kLater).empty()) << "it is too rare";
  steps.Add(Links(kBelow, 5000, 0, kCallee), 0);
  steps.Add(BetsOn(TallyOf(1, 0, 15), {{}}), 0);
  EXPECT_EQ(HeldAt(steps, kLater), (Held{{0, {kCallee}}, {kCallee, {}}})) << "a step has had no trial";
  EXPECT_TRUE(HeldAt(steps, kLater + 5 * kMinute).empty()) << "so it is tried only now and then";
  steps.Add(BetsOn({}, {TallyOf(6, 0, 90)}), 0);
  EXPECT_EQ(HeldAt(steps, kLater), (Held{{0, {}}, {kCallee, {kBelow}}}));
  EXPECT_TRUE(HeldAt(steps, 12 * kHour).empty());
  steps.Settle(kBelow);
  steps.Add(Links(kBelow, 5, 0, kCallee), 0);
  EXPECT_TRUE(HeldAt(steps, 0).empty());
}

TEST(Steps, ABusyChainAsksForAsFewMarksAsAQuietOneUnlessAnOperatorWaits) {
  const auto marks_per_s = [](uint32_t ways, const std::set<ServiceId>& asked) {
    Steps steps;
    steps.Add(Links(kBelow, ways, ways), 0);
    return NeedsOf(steps, MarketAt(kSpanLength, asked)).at(0).at(kBelow).chance * ways / 5;
  };
  EXPECT_DOUBLE_EQ(marks_per_s(50'000, kNotAsked), marks_per_s(500, kNotAsked));
  EXPECT_GT(marks_per_s(500, kAsked), 3 * marks_per_s(500, kNotAsked));
  EXPECT_DOUBLE_EQ(marks_per_s(5, kAsked), 0.02);
}

TEST(Steps, AnOpenTestTellsItsProgressOrItsObstacle) {
  Steps steps;
  const auto test_at = [&](Micros now) { return steps.OpenTests(MarketAt(now)).at(0); };
  pb::Evidence calls = Links(kBelow, 0, 100);
  steps.Add(calls, 0);
  EXPECT_EQ(test_at(kSpanLength).obstacle, Obstacle::kNone);
  EXPECT_EQ(test_at(5 * kMinute).obstacle, Obstacle::kRare);
  calls.mutable_links()->mutable_hindered()->Resize(kObstaclesOfCall, 0);
  calls.mutable_links()->set_hindered(static_cast<int>(Obstacle::kParallelCall), 95);
  for (SpanId span = 1; span < 4; ++span) steps.Add(calls, span);
  EXPECT_EQ(test_at(kMinute).obstacle, Obstacle::kParallelCall);

  steps.Add(Links(kBelow, 1000, 1000), 0);
  steps.Add(BetsOn(TallyOf(2, 0, 30)), SpanOf(kMinute));
  EXPECT_EQ(test_at(kMinute).obstacle, Obstacle::kFewHolds);
  EXPECT_EQ(test_at(kMinute).holds, 2);
  EXPECT_NEAR(test_at(kMinute).seconds_left, 150, 60);
  EXPECT_EQ(test_at(5 * kMinute).obstacle, Obstacle::kNoHolds);
  steps.Add(BetsOn(TallyOf(0, 100, 1500)), SpanOf(5 * kMinute));
  EXPECT_EQ(test_at(5 * kMinute).obstacle, Obstacle::kWentOn);
  steps.Retry(kBelow, 5 * kMinute, 14, 5 * kMinute);
  EXPECT_EQ(test_at(5 * kMinute).holds, 0);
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

#include "engine/core/market.h"

#include <gtest/gtest.h>

#include "engine/core/pair_tester.h"

namespace ripplemap {
namespace {

pb::TrialRule RuleFor(std::vector<Need> needs) {
  for (Need& need : needs) need.claim = ClaimOf(0, ClaimKind::kCalls, 1);
  const Demand demand{.input = KeyOf(0, true), .per_s = 4000, .needs = std::move(needs)};
  pb::Wishes wishes;
  AddWishes(0, {&demand, 1}, wishes);
  return wishes.list().at(0).rule();
}

double ChanceOf(const pb::TrialRule& rule) { return 1.0 * rule.share() * rule.odds(); }

TEST(MarketTest, AThinnedChannelGetsAsManyMarksWhereItIsRecorded) {
  const pb::TrialRule whole = RuleFor({{.information = 1}});
  const pb::TrialRule thinned = RuleFor({{.information = 1, .recorded = 0.125}});
  EXPECT_EQ(whole.until_us(), 0);
  EXPECT_EQ(thinned.until_us(), kSpanLength / 8);
  EXPECT_NEAR(ChanceOf(thinned) / ChanceOf(whole), 8, 0.1);
}

TEST(MarketTest, MarksGoOnWhileAnyTestReadsThem) {
  EXPECT_EQ(RuleFor({{.information = 1, .recorded = 0.125}, {.information = 1}}).until_us(), 0);
}

pb::TrialRule RuleOnReplies(double information, double crowd, ChainBid chains = {}) {
  const Demand demand{.input = KeyOf(1, false),
                      .per_s = 100,
                      .needs = {{.claim = ClaimOf(0, ClaimKind::kCalls, 1), .information = information}},
                      .chains = chains,
                      .crowd = crowd};
  pb::Wishes wishes;
  AddWishes(0, {&demand, 1}, wishes);
  return wishes.list().at(0).rule();
}

TEST(MarketTest, ATestIsDearByAllTheRepliesThatItsRuleHolds) {
  EXPECT_FALSE(RuleOnReplies(2, 1).yields());
  EXPECT_TRUE(RuleOnReplies(0.02, 1).yields());
  EXPECT_TRUE(RuleOnReplies(2, 100).yields());
  EXPECT_LT(50 * ChanceOf(RuleOnReplies(2, 100)), ChanceOf(RuleOnReplies(2, 1)));
}

TEST(MarketTest, ADearTestGainsLittleBesideACheapOne) {
  const pb::TrialRule both = RuleOnReplies(0.02, 1, {.marks_per_s = 0.05});
  EXPECT_FALSE(both.yields());
  EXPECT_LT(2 * ChanceOf(both), ChanceOf(RuleOnReplies(0.02, 1)));
}

TEST(MarketTest, AWideLagGetsLongHoldsAtOnce) {
  EXPECT_EQ(RuleFor({{.information = 0.1, .long_information = 0.25}}).longest_hold_us(), kLongHold);
  EXPECT_EQ(RuleFor({{.information = 2, .long_information = 2}}).longest_hold_us(), kUsualHold);
}

}  // namespace
}  // namespace ripplemap

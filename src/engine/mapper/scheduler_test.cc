#include <gmock/gmock.h>

#include "engine/mapper/test_estate.h"
#include "engine/span/pair.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kWholeBudgetPpm = 20000;
constexpr double kCertain = 65536;

double ChanceOfHold(const pb::TrialRule& rule) {
  EXPECT_LE(rule.share(), kCertain);
  EXPECT_LE(rule.odds(), kCertain / 2);
  return rule.share() / kCertain * rule.odds() / kCertain;
}

class SchedulerTest : public EstateTest {
 protected:
  const pb::InstancePlan& Front() { return plan(kApp).instances(0); }
  const pb::InstancePlan& Names() { return plan(kData).instances(1); }
  void AddLookup() {
    AddFlow(kApp, kNames, kData);
    AddLink(kFront, kStore, kNames);
  }
  void SetPolicy(bool paused, const std::map<std::string, uint32_t>& budgets_ppm = {}) {
    pb::Policy policy;
    policy.set_paused(paused);
    policy.mutable_budget_ppm()->insert(budgets_ppm.begin(), budgets_ppm.end());
    mapper().SetPolicy(policy);
    Pass(kSpanLength);
  }
};

TEST_F(SchedulerTest, MarksOnlyWhileAQuestionIsOpen) {
  Pass();
  EXPECT_GT(ChanceOfHold(Front().start()), 0);
  EXPECT_EQ(plan(kApp).instances(1).service(), kSide);
  EXPECT_FALSE(plan(kApp).instances(1).has_start());
  ASSERT_EQ(mapper().Experiments().size(), 1);
  EXPECT_NEAR(mapper().Experiments().front().requests_per_s, 100, 1);
  Prove();
  EXPECT_FALSE(Front().has_start());
  EXPECT_THAT(briefing(kApp).settled(), ElementsAre(PairOf(kFront, kStore)));
  EXPECT_THAT(mapper().Experiments(), IsEmpty());
}

TEST_F(SchedulerTest, TestsAVeryRareCallOnlyIfItsInstanceIsBusy) {
  traffic(kApp).mutable_links(0)->set_information(4e-5F);
  Pass();
  EXPECT_FALSE(Front().has_start());
  traffic(kApp).mutable_instances(0)->set_requests(50'000);
  Pass(5 * kMinute);
  EXPECT_GT(ChanceOfHold(Front().start()), 0.01);
}

TEST_F(SchedulerTest, HoldsTheRepliesThatACallFollowsForThatClientAlone) {
  AddLookup();
  AddFlow(kEdge, kNames, kData);
  Pass();
  ASSERT_EQ(Names().replies_size(), 1);
  EXPECT_THAT(Names().replies(0).client_addresses(), ElementsAre("10.0.0.1"));
  EXPECT_GT(ChanceOfHold(Names().replies(0).rule()), 0);
}

TEST_F(SchedulerTest, APauseEndsEveryRuleInTheNextRound) {
  AddLookup();
  Pass();
  SetPolicy(true);
  EXPECT_FALSE(Front().has_start());
  EXPECT_THAT(Names().replies(), IsEmpty());
  SetPolicy(false);
  EXPECT_TRUE(Front().has_start());
  EXPECT_EQ(Names().replies_size(), 1);
}

TEST_F(SchedulerTest, AnExemptServiceIsNotHeldEvenForAnothersQuestion) {
  AddLookup();
  Pass();
  SetPolicy(false, {{"names", 0}});
  EXPECT_EQ(Names().budget_ppm(), 0);
  EXPECT_THAT(Names().replies(), IsEmpty());
  EXPECT_TRUE(Front().has_start());
}

TEST_F(SchedulerTest, NoPolicyRaisesTheBudget) {
  SetPolicy(false, {{"front", 1'000'000}});
  EXPECT_EQ(Front().budget_ppm(), kWholeBudgetPpm);
}

// The injector enforces `budget_ppm`. The rules ask for a little more, so that none of it is left unused.
TEST_F(SchedulerTest, RulesFollowASmallerBudget) {
  traffic(kApp).mutable_instances(0)->set_requests(100 * kConnectionsInSpan);
  traffic(kApp).mutable_links(0)->set_information(0.001F);
  Pass();
  for (const uint32_t ppm : {kWholeBudgetPpm, 5000U, 500U}) {
    SetPolicy(false, {{"front", ppm}});
    EXPECT_EQ(Front().budget_ppm(), ppm);
    EXPECT_GT(ChanceOfHold(Front().start()) * 1e6, ppm / 2);
    EXPECT_LT(ChanceOfHold(Front().start()) * 1e6, ppm * 2);
  }
}

TEST_F(SchedulerTest, NothingIsHeldForAHostThatHasStoppedReporting) {
  AddLookup();
  Pass();
  set_reporting(kApp, false);
  Pass();
  EXPECT_FALSE(Front().has_start());
  EXPECT_THAT(Names().replies(), IsEmpty());
}

TEST_F(SchedulerTest, TellsEachSiteItsRoundTripToTheOther) {
  traffic(kEdge).mutable_flows(0)->set_round_trip_us(12000);
  Pass();
  ASSERT_EQ(briefing(kApp).round_trips_size(), 1);
  EXPECT_EQ(briefing(kApp).round_trips(0).site(), "west");
  EXPECT_NEAR(briefing(kApp).round_trips(0).us(), 12000, 100);
}

}  // namespace
}  // namespace ripplemap

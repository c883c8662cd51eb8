#include "roles/controller/registry/settings.h"

#include <gtest/gtest-spi.h>

#include <cmath>

#include "plumbing/base/testing.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

TEST(MergeCatalog, KeepsIdsThroughRemovalReorderingAndReturn) {
  const pb::Catalog first = MergeCatalog({}, SmallCatalog(3));
  pb::Catalog wanted = SmallCatalog(4);
  wanted.mutable_hosts()->DeleteSubrange(1, 1);
  wanted.mutable_services()->DeleteSubrange(1, 1);
  wanted.mutable_services()->SwapElements(0, 2);
  const Catalog second(MergeCatalog(first, wanted));
  EXPECT_EQ(second.data().version(), 2);
  EXPECT_EQ(second.FindService("s0"), 0);
  EXPECT_EQ(second.FindService("s1"), kNoService);
  EXPECT_EQ(second.FindService("s3"), 3);
  EXPECT_EQ(Catalog(MergeCatalog(second.data(), SmallCatalog(2))).FindService("s1"), 1);
}

TEST(MergeCatalog, NoChangeMakesNoVersion) {
  EXPECT_EQ(MergeCatalog(MergeCatalog({}, SmallCatalog(3)), SmallCatalog(3)).version(), 1);
}

TEST(MergeCatalog, NotesWhenAnAddressGainsOrLosesItsAgent) {
  pb::Catalog wanted = SmallCatalog(2);
  wanted.mutable_hosts(0)->set_agentless(true);
  pb::Catalog current = MergeCatalog({}, wanted);
  const auto apply = [&] {
    current = MergeCatalog(current, wanted);
    std::vector<uint32_t> versions;
    for (const pb::Catalog::Host& host : current.hosts()) versions.push_back(host.holder_version());
    return versions;
  };
  EXPECT_THAT(apply(), testing::ElementsAre(0, 0));
  wanted.mutable_hosts(1)->set_agentless(true);
  EXPECT_THAT(apply(), testing::ElementsAre(0, 2));
  EXPECT_THAT(apply(), testing::ElementsAre(0, 2));
  wanted.mutable_hosts(0)->set_name("renamed");
  wanted.mutable_hosts(0)->set_agentless(false);
  wanted.mutable_services(0)->set_hosts(0, "renamed");
  EXPECT_THAT(apply(), testing::ElementsAre(0, 2, 3));
  (*wanted.mutable_services(0)->mutable_labels())["team"] = "pay";
  EXPECT_THAT(apply(), testing::ElementsAre(0, 2, 3));
}

TEST(MergeCatalog, RefusesABadCatalog) {
  pb::Catalog wanted = SmallCatalog(2);
  wanted.mutable_services(1)->set_name("s0");
  EXPECT_THAT([&] { MergeCatalog({}, wanted); }, FailsWith("listed twice"));
}

TEST(MergeCatalog, NeverGrowsPastWhatCanBeSent) {
  pb::Catalog large = SmallCatalog(2);
  (*large.mutable_services(1)->mutable_labels())["note"].assign(30 << 20, 'x');
  const pb::Catalog first = MergeCatalog({}, large);
  large.mutable_services(1)->set_name("renamed");
  EXPECT_LT(MergeCatalog(first, large).ByteSizeLong(), 31 << 20);
  *large.mutable_services(0)->mutable_labels() = large.services(1).labels();
  EXPECT_THAT([&] { MergeCatalog(first, large); }, FailsWith("the limit is 48"));
}

class Change : public testing::Test {
 protected:
  void Apply() { ApplyChange(change_, Catalog(SmallCatalog(2)), settings_); }
  pb::SettingsChange change_;
  pb::Settings settings_;
};

TEST_F(Change, TouchesOnlyWhatItSets) {
  settings_.mutable_policy()->set_paused(true);
  (*change_.mutable_budget_ppm())["s0"] = 0;
  Apply();
  EXPECT_TRUE(settings_.policy().paused());
  EXPECT_EQ(BudgetOf(settings_.policy(), "s0"), 0);
  EXPECT_EQ(BudgetOf(settings_.policy(), "s1"), kFullBudgetPpm);
  (*change_.mutable_budget_ppm())["s0"] = kFullBudgetPpm;
  Apply();
  EXPECT_TRUE(settings_.policy().budget_ppm().empty());
  EXPECT_EQ(settings_.revision(), 2);
}

TEST_F(Change, RefusesABudgetOverTheLimitOrForNoService) {
  (*change_.mutable_budget_ppm())["s0"] = kFullBudgetPpm + 1;
  EXPECT_THAT([&] { Apply(); }, FailsWith("over the limit"));
  change_.Clear();
  (*change_.mutable_budget_ppm())["typo"] = 0;
  EXPECT_THAT([&] { Apply(); }, FailsWith("no such service"));
}

TEST(AskedTests, OnlyTheNewestFewComeFirstAndNoLimitChanges) {
  const Catalog catalog(SmallCatalog(12));
  pb::Policy policy;
  (*policy.mutable_budget_ppm())["s0"] = 0;
  const auto ask = [&](const std::string& to, Micros now) {
    pb::AskedTest test;
    test.set_from("s0");
    test.set_to(to);
    test.set_until_us(kDay);
    AskForTest(test, catalog, now, policy);
  };
  EXPECT_THAT([&] { ask("typo", 0); }, FailsWith("no service typo"));
  EXPECT_THAT([&] { ask("s0", 0); }, FailsWith("two different"));
  ask("s1", 0);
  ask("s1", kSecond);
  ASSERT_EQ(policy.asked_size(), 1);
  EXPECT_EQ(policy.asked(0).until_us(), kSecond + 10 * kMinute);
  for (int i = 2; i < 12; ++i) ask(fmt::format("s{}", i), kSecond);
  EXPECT_EQ(policy.asked_size(), 8);
  EXPECT_EQ(policy.asked(0).to(), "s4");
  ask("s1", kHour);
  EXPECT_EQ(policy.asked_size(), 1);
  EXPECT_EQ(BudgetOf(policy, "s0"), 0);
}

TEST_F(Change, ARetiredNameCanOnlyGiveUpItsBudget) {
  pb::Catalog renamed = SmallCatalog(2);
  renamed.mutable_services(0)->set_name("heir");
  const Catalog catalog(MergeCatalog(SmallCatalog(2), renamed));
  const auto set = [&](const std::string& service, uint32_t ppm) {
    change_.Clear();
    (*change_.mutable_budget_ppm())[service] = ppm;
    ApplyChange(change_, catalog, settings_);
  };
  auto& budgets = *settings_.mutable_policy()->mutable_budget_ppm();
  budgets["s0"] = 5000;
  EXPECT_THAT([&] { set("s0", 0); }, FailsWith("no longer lists it"));
  set("s0", kFullBudgetPpm);
  EXPECT_TRUE(budgets.empty());
}

TEST_F(Change, RefusesMoreBudgetsThanATakeoverCanCarry) {
  auto& budgets = *settings_.mutable_policy()->mutable_budget_ppm();
  for (int i = 0; i < 1600; ++i) budgets[fmt::format("{:0250}", i)] = 0;
  change_.set_paused(true);
  (*change_.mutable_budget_ppm())[budgets.begin()->first] = kFullBudgetPpm;
  EXPECT_NO_THROW(Apply());
  change_.Clear();
  (*change_.mutable_budget_ppm())["s0"] = 0;
  EXPECT_THAT([&] { Apply(); }, FailsWith("at most 256 KiB"));
}

TEST_F(Change, RefusesAnImpossibleFalseRate) {
  for (const double rate : {0.0, -1.0, 0.5, std::nan("")}) {
    change_.set_false_rate(rate);
    EXPECT_THAT([&] { Apply(); }, FailsWith("false rate"));
  }
}

}  // namespace
}  // namespace ripplemap::controller

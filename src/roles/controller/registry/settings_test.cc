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

TEST(CarryBudgets, ARenamedServiceStaysExempt) {
  const pb::Catalog before = MergeCatalog({}, SmallCatalog(2));
  pb::Catalog wanted = SmallCatalog(3);
  wanted.mutable_services(0)->set_name("renamed");
  pb::StoredSettings stored;
  pb::Policy& policy = *stored.mutable_settings()->mutable_policy();
  (*policy.mutable_budget_ppm())["s0"] = 0;
  CarryBudgets(before, MergeCatalog(before, wanted), stored);
  EXPECT_EQ(BudgetOf(policy, "renamed"), 0);
  EXPECT_EQ(BudgetOf(policy, "s1"), kFullBudgetPpm);
  EXPECT_EQ(BudgetOf(policy, "s2"), kFullBudgetPpm);
}

// Applies the catalogs in turn, after one in which s0 is exempt. `between` may change the policy after each.
pb::Policy AfterApplying(const std::vector<pb::Catalog>& steps,
                         const std::function<void(pb::Policy&)>& between = nullptr) {
  pb::Catalog catalog = MergeCatalog({}, SmallCatalog(2));
  pb::StoredSettings stored;
  pb::Policy& policy = *stored.mutable_settings()->mutable_policy();
  (*policy.mutable_budget_ppm())["s0"] = 0;
  for (const pb::Catalog& wanted : steps) {
    const pb::Catalog before = std::exchange(catalog, MergeCatalog(catalog, wanted));
    CarryBudgets(before, catalog, stored);
    if (between) between(policy);
  }
  return policy;
}

pb::Catalog WithFirstServiceNamed(const std::string& name) {
  pb::Catalog catalog = SmallCatalog(2);
  catalog.mutable_services(0)->set_name(name);
  return catalog;
}

TEST(CarryBudgets, ARenameMayTakeTwoSteps) {
  pb::Catalog without = SmallCatalog(2);
  without.mutable_services()->DeleteSubrange(0, 1);
  EXPECT_EQ(BudgetOf(AfterApplying({without, WithFirstServiceNamed("renamed")}), "renamed"), 0);
}

TEST(CarryBudgets, ASplitMayTakeTwoSteps) {
  pb::Catalog moved = SmallCatalog(2);
  moved.mutable_services(0)->set_port(81);
  pb::Catalog split = moved;
  *split.add_services() = WithFirstServiceNamed("heir").services(0);
  EXPECT_EQ(BudgetOf(AfterApplying({moved, moved, split}), "heir"), 0);
  const auto lift = [](pb::Policy& now) {
    now.mutable_budget_ppm()->erase("s0");
    (*now.mutable_budget_ppm())["s1"] = 0;
  };
  EXPECT_EQ(BudgetOf(AfterApplying({moved, split}, lift), "heir"), kFullBudgetPpm);
}

// The last service's places are more than can be remembered.
pb::Catalog WithALargeService() {
  pb::Catalog whole = SmallCatalog(2);
  pb::Catalog::Service& large = *whole.add_services();
  large.set_name("large");
  large.set_port(90);
  for (int i = 0; i < 250; ++i) {
    pb::Catalog::Host& host = *whole.add_hosts() = whole.hosts(0);
    host.set_name(fmt::format("large{}", i));
    host.set_addresses(0, fmt::format("10.7.0.{}", i + 1));
    large.add_hosts(host.name());
  }
  return whole;
}

void ExemptLarge(pb::Policy& policy) { (*policy.mutable_budget_ppm())["large"] = 0; }

TEST(CarryBudgets, ALargeServiceCrowdsOutNoOthersPlaces) {
  pb::Catalog whole = WithALargeService();
  whole.mutable_services(0)->set_port(81);
  pb::Catalog moved = whole;
  moved.mutable_services(2)->set_port(91);
  pb::Catalog retired = whole;
  retired.mutable_services()->RemoveLast();
  for (const pb::Catalog& without : {moved, retired}) {
    pb::Catalog split = without;
    *split.add_services() = WithFirstServiceNamed("heir").services(0);
    (*split.add_services() = whole.services(2)).set_name("large-heir");
    const pb::Policy policy = AfterApplying({whole, without, split}, ExemptLarge);
    EXPECT_EQ(BudgetOf(policy, "heir"), 0);
    EXPECT_EQ(BudgetOf(policy, "large-heir"), 0);
  }
}

TEST(KnownIssue, MoreHeirsThanPlacesKeptInheritInTwoSteps) {
  const pb::Catalog narrowed = WithALargeService();
  pb::Catalog whole = narrowed;
  pb::Catalog split = narrowed;
  for (int port = 100; port < 110; ++port) {
    whole.mutable_services(2)->add_listeners()->set_port(port);
    for (const std::string& host : narrowed.services(2).hosts()) {
      pb::Catalog::Service& heir = *split.add_services();
      heir.set_name(fmt::format("{}-{}", host, port));
      heir.set_port(port);
      heir.add_hosts(host);
    }
  }
  const pb::Policy policy = AfterApplying({whole, narrowed, split}, ExemptLarge);
  const auto is_exempt = [&](const auto& service) { return BudgetOf(policy, service.name()) == 0; };
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(std::all_of(split.services().begin() + 2, split.services().end(), is_exempt)), "is_exempt");
}

// Services on h0, each with listeners on port 80.
class SameNumber : public testing::Test {
 protected:
  using Listener = pb::Catalog::Listener;
  using Sockets = std::map<std::string, std::vector<std::pair<Listener::Protocol, std::string>>>;

  static pb::Catalog With(const Sockets& services) {
    pb::Catalog catalog = SmallCatalog(1);
    catalog.mutable_hosts(0)->add_addresses("10.0.0.9");
    catalog.clear_services();
    for (const auto& [name, sockets] : services) {
      pb::Catalog::Service& service = *catalog.add_services();
      service.set_name(name);
      service.add_hosts("h0");
      for (const auto& [protocol, address] : sockets) {
        Listener& listener = *service.add_listeners();
        listener.set_port(80);
        listener.set_protocol(protocol);
        listener.set_address(address);
      }
    }
    return catalog;
  }
};

TEST_F(SameNumber, AnHeirMayTakeOneProtocol) {
  const pb::Catalog split = With({{"s0", {{Listener::UDP, ""}}}, {"heir", {{Listener::TCP, ""}}}});
  EXPECT_EQ(BudgetOf(AfterApplying({split}), "heir"), 0);
}

TEST_F(SameNumber, ANeighbourInheritsOnlyByTakingTheAddress) {
  for (const auto& [own, next] : {std::pair("10.0.0.1", "10.0.0.9"), std::pair("172.17.0.2", "172.17.0.3")}) {
    const Sockets::mapped_type mine = {{Listener::TCP, own}};
    const Sockets::mapped_type its = {{Listener::TCP, next}};
    const pb::Catalog alone = With({{"s0", mine}});
    const pb::Catalog both = With({{"s0", mine}, {"other", its}});
    const auto lift = [](pb::Policy& now) { now.mutable_budget_ppm()->erase("other"); };
    const pb::Policy renamed =
        AfterApplying({alone, both, With({{"other", its}}), With({{"heir", mine}, {"other", its}})}, lift);
    EXPECT_EQ(BudgetOf(renamed, "heir"), 0) << own;
    int steps = 0;
    const pb::Catalog merged = With({{"other", {mine[0], its[0]}}});
    const pb::Policy policy = AfterApplying({alone, both, both, merged}, [&](pb::Policy& now) {
      if (++steps == 2) lift(now);
      if (steps == 3) {
        EXPECT_EQ(BudgetOf(now, "other"), kFullBudgetPpm);
      }
    });
    EXPECT_EQ(BudgetOf(policy, "other"), 0) << own;
  }
}

TEST_F(SameNumber, AnHeirMayTakeOneAddressFromABarePort) {
  const pb::Catalog whole = With({{"s0", {{Listener::BOTH, ""}}}});
  for (const char* address : {"10.0.0.9", "127.0.0.1", "::1", "127.0.0.2"}) {
    const pb::Catalog split = With({{"s0", {{Listener::BOTH, ""}}}, {"heir", {{Listener::TCP, address}}}});
    EXPECT_EQ(BudgetOf(AfterApplying({whole, split}), "heir"), 0) << address;
    int steps = 0;
    const auto lift = [&](pb::Policy& now) {
      if (++steps == 2) now.mutable_budget_ppm()->erase("heir");
    };
    EXPECT_EQ(BudgetOf(AfterApplying({whole, split, split}, lift), "heir"), kFullBudgetPpm) << address;
  }
  const pb::Catalog beside =
      With({{"s0", {{Listener::BOTH, ""}}}, {"other", {{Listener::TCP, "172.17.0.2"}}}});
  EXPECT_EQ(BudgetOf(AfterApplying({beside}), "other"), kFullBudgetPpm);
}

TEST_F(SameNumber, LoopbackMayBeSplitOffInTwoSteps) {
  const Sockets::value_type narrowed = {"s0", {{Listener::BOTH, "10.0.0.9"}}};
  for (const char* address : {"127.0.0.1", "127.0.0.2"}) {
    const pb::Catalog split = With({narrowed, {"heir", {{Listener::TCP, address}}}});
    EXPECT_EQ(BudgetOf(AfterApplying({With({narrowed}), split}), "heir"), 0) << address;
    int steps = 0;
    const auto lift = [&](pb::Policy& now) {
      if (++steps == 2) now.mutable_budget_ppm()->erase("heir");
    };
    EXPECT_EQ(BudgetOf(AfterApplying({With({narrowed}), split, split}, lift), "heir"), kFullBudgetPpm)
        << address;
  }
}

TEST_F(SameNumber, ABarePortInheritsALoopbackAddressThatWasGivenUpEarlier) {
  const Sockets::value_type narrowed = {"s0", {{Listener::TCP, "10.0.0.9"}}};
  const pb::Catalog both = With({{"s0", {{Listener::TCP, "10.0.0.9"}, {Listener::TCP, "127.0.0.2"}}}});
  const pb::Catalog split = With({narrowed, {"heir", {{Listener::TCP, ""}}}});
  pb::StoredSettings stored;
  (*stored.mutable_settings()->mutable_policy()->mutable_budget_ppm())["s0"] = 0;
  CarryBudgets(both, With({narrowed}), stored);
  CarryBudgets(With({narrowed}), split, stored);
  EXPECT_EQ(BudgetOf(stored.settings().policy(), "heir"), 0);
}

TEST_F(SameNumber, ABarePortInheritsFromTheAddressThatFallsBackToIt) {
  const Sockets::value_type bare = {"other", {{Listener::BOTH, ""}}};
  const pb::Catalog both = With({bare, {"s0", {{Listener::TCP, "10.0.0.9"}}}});
  int steps = 0;
  const auto lift = [&](pb::Policy& now) {
    if (++steps == 1) now.mutable_budget_ppm()->erase("other");
  };
  EXPECT_EQ(BudgetOf(AfterApplying({both, With({bare})}, lift), "other"), 0);
}

TEST(CarryBudgets, TheHostMayBeRenamedToo) {
  pb::Catalog renamed = WithFirstServiceNamed("renamed");
  renamed.mutable_hosts(0)->set_name("other");
  renamed.mutable_services(0)->set_hosts(0, "other");
  const pb::Policy policy = AfterApplying({renamed});
  EXPECT_EQ(BudgetOf(policy, "renamed"), 0);
  EXPECT_EQ(BudgetOf(policy, "s1"), kFullBudgetPpm);
}

TEST(CarryBudgets, ASharedAddressTakesItsBudgetToOtherHosts) {
  const auto shared_by = [](int service, const char* address = "10.96.0.1") {
    pb::Catalog catalog = SmallCatalog(2);
    pb::Catalog::Listener& listener = *catalog.mutable_services(service)->add_listeners();
    listener.set_address(address);
    listener.set_port(80);
    listener.set_shared(true);
    return catalog;
  };
  EXPECT_EQ(BudgetOf(AfterApplying({shared_by(0), shared_by(1)}), "s1"), 0);
  EXPECT_EQ(BudgetOf(AfterApplying({shared_by(0), SmallCatalog(2), shared_by(1)}), "s1"), 0);
  EXPECT_EQ(BudgetOf(AfterApplying({shared_by(0), shared_by(1, "10.96.0.2")}), "s1"), kFullBudgetPpm);
  pb::Catalog settled = SmallCatalog(2);
  settled.mutable_hosts(1)->add_addresses("10.96.0.1");
  EXPECT_EQ(BudgetOf(AfterApplying({shared_by(0), settled}), "s1"), 0);
}

TEST(CarryBudgets, OneThatAnOperatorHasLiftedStaysLifted) {
  const pb::Catalog heir = WithFirstServiceNamed("heir");
  int steps = 0;
  const pb::Policy policy = AfterApplying({heir, heir, WithFirstServiceNamed("third")}, [&](pb::Policy& now) {
    if (++steps == 1) now.mutable_budget_ppm()->erase("heir");
  });
  EXPECT_EQ(policy.budget_ppm().size(), 1);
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

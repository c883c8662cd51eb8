#include "roles/controller/leader/plan_board.h"

#include <gmock/gmock.h>

#include "plumbing/base/packed_addresses.h"
#include "proto/recording.pb.h"
#include "questions/source/packing.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

// Services s0, s1 and s2 each have every kind of rule, towards each of the others. Host h2 is in site west.
class Plans : public testing::Test {
 protected:
  Plans() {
    pb::Catalog catalog = SmallCatalog(3);
    catalog.mutable_hosts(2)->set_site("west");
    board_.Post(7, std::make_shared<const Catalog>(catalog), {PlanOf(0), PlanOf(1), PlanOf(2)});
  }

  static PlanBoard::Plans::value_type PlanOf(HostId host) {
    pb::HostPlan plan;
    plan.set_host(host);
    pb::InstancePlan& instance = *plan.add_instances();
    instance.set_service(host);
    instance.set_budget_ppm(kFullBudgetPpm);
    instance.add_listeners()->set_port(80);
    instance.mutable_on_requests()->set_odds(1);
    for (const HostId other : {(host + 1) % 3, (host + 2) % 3}) {
      instance.add_on_replies()->set_client_host(other);
    }
    return {host, plan.SerializeAsString()};
  }

  pb::PlanPush Push() { return board_.MakePush("east").value_or(pb::PlanPush()); }
  pb::PlanRenewal Renewal() { return board_.MakeRenewal("east").value_or(pb::PlanRenewal()); }
  pb::HostPlan Pushed(const std::string& host) { return ParseMessage<pb::HostPlan>(Push().plans().at(host)); }
  std::string RulesOf(const std::string& host) {
    const pb::InstancePlan instance = Pushed(host).instances(0);
    EXPECT_EQ(instance.listeners_size(), 1);
    std::string rules = instance.has_on_requests() ? "requests" : "";
    for (const auto& rule : instance.on_replies()) rules += fmt::format(" to-h{}", rule.client_host());
    return rules;
  }

  ManualClock clock_{kHour};
  PlanBoard board_{clock_};
  pb::Policy policy_;
};

TEST_F(Plans, APauseOrAnExemptionStopsTheFollowingOfThreadsWithNoDetector) {
  pb::Catalog catalog = SmallCatalog(3);
  catalog.mutable_services(1)->set_hosts(0, "h0");
  catalog.mutable_services(1)->set_port(81);
  pb::Recording recording;
  for (const ServiceId service : {0, 1}) {
    pb::Recording::Follow& follow = *recording.add_follows();
    follow.add_services(service);
    follow.set_until_us(1000);
  }
  pb::HostPlan plan;
  plan.add_recording(recording.SerializeAsString());
  board_.Post(7, std::make_shared<const Catalog>(catalog), {{0, plan.SerializeAsString()}});
  const auto windows = [&] {
    board_.Vouch(policy_, clock_.Steady());
    const auto pushed = ParseMessage<pb::Recording>(Pushed("h0").recording(0));
    return std::pair(pushed.follows(0).until_us(), pushed.follows(1).until_us());
  };
  EXPECT_THAT(windows(), testing::Pair(1000, 1000));
  (*policy_.mutable_budget_ppm())["s1"] = 0;
  EXPECT_THAT(windows(), testing::Pair(1000, 0));
  policy_.set_paused(true);
  EXPECT_THAT(windows(), testing::Pair(0, 0));
}

// Host h0 is asked to hold its calls to s1, and h1 to hold s1's requests, as by shards with two catalogs.
class Holders : public Plans {
 protected:
  void Declare(bool agentless, uint32_t holder_version) {
    pb::Catalog catalog = SmallCatalog(3);
    catalog.mutable_hosts(1)->set_agentless(agentless);
    catalog.mutable_hosts(1)->set_holder_version(holder_version);
    pb::HostPlan caller;
    pb::CallPlan& calls = *caller.add_calls();
    calls.set_service(1);
    calls.set_server(1);
    calls.set_budget_ppm(kFullBudgetPpm);
    board_.Post(7, std::make_shared<const Catalog>(catalog),
                {{0, PlanOf(0).second + caller.SerializeAsString()}});
  }
  std::string HoldersAfter(Micros time) {
    clock_.Advance(time);
    board_.Vouch(policy_, clock_.Steady());
    return fmt::format("{}{}", Pushed("h0").calls().empty() ? "" : "caller",
                       RulesOf("h1").empty() ? "" : "server");
  }
};

TEST_F(Holders, APathHasOneAndNoneForAMinuteAfterAChange) {
  Declare(true, 0);
  EXPECT_EQ(HoldersAfter(0), "caller");
  for (const bool agentless : {false, true}) {
    Declare(agentless, 2 + agentless);
    EXPECT_EQ(HoldersAfter(0), "");
    EXPECT_EQ(HoldersAfter(kBudgetMemoryUs + PlanBoard::kFreshness), "");
    EXPECT_EQ(HoldersAfter(kSecond), agentless ? "caller" : "server");
  }
  Declare(true, 3);
  EXPECT_EQ(HoldersAfter(0), "caller") << "other changes of the catalog stop nothing";
}

TEST(HolderChanges, ANewLeaderWaitsAgainUnlessTheCatalogIsOld) {
  const ManualClock clock(kHour);
  for (const Micros age : {2 * kMinute, 11 * kMinute}) {
    pb::Catalog catalog = SmallCatalog(2);
    catalog.mutable_hosts(1)->set_holder_version(2);
    catalog.mutable_applied()->set_seconds((clock.Now() - age) / kSecond);
    HolderChanges changes(PlanBoard::kFreshness);
    changes.Follow(Catalog(catalog), clock);
    EXPECT_EQ(changes.Waiting().count(1), age == 2 * kMinute ? 1 : 0);
  }
}

TEST_F(Holders, ACallerKeepsToPausesAndToTheExemptionsOfBothEnds) {
  Declare(true, 0);
  for (const char* service : {"s0", "s1"}) {
    (*policy_.mutable_budget_ppm())[service] = 0;
    EXPECT_EQ(HoldersAfter(0), "");
    policy_.Clear();
  }
  policy_.set_paused(true);
  EXPECT_EQ(HoldersAfter(0), "");
  policy_.Clear();
  (*policy_.mutable_budget_ppm())["s1"] = 500;
  ASSERT_EQ(HoldersAfter(0), "caller");
  EXPECT_EQ(Pushed("h0").calls(0).budget_ppm(), 500);
  board_.SetUnread("east", {0});
  EXPECT_EQ(HoldersAfter(0), "");
}

TEST_F(Plans, AreFreshForUnderTwoSecondsAfterEtcdWasAsked) {
  EXPECT_FALSE(board_.MakePush("east"));
  board_.Vouch(policy_, clock_.Steady());
  clock_.Advance(PlanBoard::kFreshness - 1);
  EXPECT_EQ(Push().fresh_for_us(), 1);
  EXPECT_EQ(Push().fence(), 7);
  clock_.Advance(1);
  EXPECT_FALSE(board_.MakePush("east"));
  EXPECT_FALSE(board_.MakeRenewal("east"));
  static_assert(PlanBoard::kFreshness < 2 * kSecond);
}

TEST_F(Plans, APauseRemovesEveryRuleAndResumingBringsThemBack) {
  policy_.set_paused(true);
  board_.Vouch(policy_, clock_.Steady());
  EXPECT_EQ(RulesOf("h0"), "");
  board_.Vouch({}, clock_.Steady());
  EXPECT_EQ(RulesOf("h0"), "requests to-h1 to-h2");
  board_.SetPaused("east", true);
  EXPECT_EQ(RulesOf("h0"), "");
}

TEST_F(Plans, NothingIsHeldOnOrForAHostWhoseRecordsAreNotRead) {
  board_.Vouch(policy_, clock_.Steady());
  Push();
  board_.SetUnread("west", {2});
  EXPECT_EQ(Renewal().changed_size(), 2);
  board_.SetUnread("east", {1});
  EXPECT_EQ(RulesOf("h0"), "requests");
  EXPECT_EQ(RulesOf("h1"), "");
  board_.SetUnread("east", {});
  EXPECT_EQ(RulesOf("h1"), "requests to-h0");
}

TEST_F(Plans, NoReplyIsHeldForAClientInAPausedSite) {
  board_.Vouch(policy_, clock_.Steady());
  board_.SetPaused("west", true);
  EXPECT_EQ(RulesOf("h0"), "requests to-h1");
}

TEST_F(Plans, AnExemptServiceIsDelayedNeitherOnItsRequestsNorOnItsCalls) {
  (*policy_.mutable_budget_ppm())["s0"] = 0;
  (*policy_.mutable_budget_ppm())["s1"] = 500;
  board_.Vouch(policy_, clock_.Steady());
  EXPECT_EQ(RulesOf("h0"), "");
  EXPECT_EQ(RulesOf("h1"), "requests to-h2");
  EXPECT_EQ(Pushed("h1").instances(0).budget_ppm(), 500);
  EXPECT_THAT(UnpackAddresses(Pushed("h1").spared_clients()),
              testing::ElementsAre(Address::Parse("10.0.0.1")));
  EXPECT_THAT(UnpackAddresses(Pushed("h0").spared_clients()), testing::Contains(Address::Parse("127.0.0.1")));
}

TEST_F(Plans, TheAddressesThatAnExemptHostsAgentFindsAreSparedToo) {
  (*policy_.mutable_budget_ppm())["s0"] = 0;
  board_.Vouch(policy_, clock_.Steady());
  const auto report = [&](const char* host, const char* address) {
    pb::AgentState agent;
    agent.set_host(host);
    agent.mutable_health()->set_exempt_addresses(PackAddresses({Address::Parse(address).value()}));
    board_.NoteAddresses({agent}, clock_.Steady());
  };
  report("h0", "10.7.0.1");
  report("h2", "10.7.0.2");
  EXPECT_THAT(UnpackAddresses(Pushed("h1").spared_clients()),
              testing::ElementsAre(Address::Parse("10.0.0.1"), Address::Parse("10.7.0.1")));
  EXPECT_THAT(UnpackAddresses(Pushed("h1").found_clients()),
              testing::ElementsAre(Address::Parse("10.7.0.1")));
  report("h0", "10.7.0.1");
  EXPECT_TRUE(board_.MakeRenewal("east"));
}

TEST_F(Plans, SaySinceWhenAnExemptHostHasNotToldItsAddresses) {
  const auto plan_after = [&](Micros time) {
    clock_.Advance(time);
    board_.Vouch(policy_, clock_.Steady());
    return Pushed("h1");
  };
  EXPECT_EQ(plan_after(0).host_networks(), "") << "no client waits while no host is exempt";
  (*policy_.mutable_budget_ppm())["s0"] = 0;
  EXPECT_EQ(plan_after(0).unheard_since_us(), 1) << "it may have no agent";
  EXPECT_THAT(UnpackAddresses(Pushed("h1").vouched_clients()),
              testing::ElementsAre(Address::Parse("10.0.0.2"), Address::Parse("10.0.0.3")));
  pb::AgentState agent;
  agent.set_host("h0");
  board_.NoteAddresses({agent}, clock_.Steady());
  EXPECT_EQ(plan_after(0).unheard_since_us(), 1) << "its agent has yet to learn that it is exempt";
  agent.mutable_health()->set_exempt_addresses(PackAddresses({Address::Parse("10.7.0.1").value()}));
  board_.NoteAddresses({agent}, clock_.Steady());
  const Micros told_at = clock_.Now();
  EXPECT_EQ(plan_after(PlanBoard::kLongestUntold).unheard_since_us(), 0);
  EXPECT_THAT(UnpackAddresses(Pushed("h1").host_networks()),
              testing::ElementsAre(Address::Parse("10.0.0.0"), Address::Parse("10.7.0.0")));
  clock_.Advance(1);
  board_.Vouch(policy_, clock_.Steady());
  EXPECT_EQ(ParseMessage<pb::HostPlan>(Renewal().changed().at("h1")).unheard_since_us(), told_at);
  agent.set_silent_for_us(PlanBoard::kLongestUntold + 1);
  board_.NoteAddresses({agent}, clock_.Steady());
  EXPECT_EQ(plan_after(kHour).unheard_since_us(), told_at) << "a collector repeats its last words";
}

TEST_F(Plans, OnlyExemptHostsAddressesAreKeptAndOnlyAsManyAsFit) {
  constexpr int kHosts = 5000;
  const Catalog catalog(SmallCatalog(kHosts));
  std::vector<pb::AgentState> agents(kHosts);
  for (int i = 0; i < kHosts; ++i) {
    agents[i].set_host(fmt::format("h{}", i));
    agents[i].mutable_health()->set_exempt_addresses(PackAddresses({Address::Parse("10.7.0.1").value()}));
    (*policy_.mutable_budget_ppm())[fmt::format("s{}", i)] = 0;
  }
  board_.NoteAddresses(agents, clock_.Steady());
  EXPECT_THAT(board_.AddressesToKeep(catalog, {}), testing::IsEmpty());
  size_t bytes = 0;
  for (const auto& found : board_.AddressesToKeep(catalog, policy_)) bytes += found.ByteSizeLong();
  EXPECT_LE(bytes, PlanBoard::kMostKeptBytes);
  EXPECT_GT(bytes, PlanBoard::kMostKeptBytes / 2);
}

TEST_F(Plans, RequestsAreHeldUnlessThereAreMoreExemptHostsThanAnAgentCanList) {
  constexpr int kMost = PlanLimits::kMostSparedAddresses;
  const Catalog catalog(SmallCatalog(kMost + 2));
  const auto limited = [&](int exempt) {
    for (int i = 1; i <= exempt; ++i) (*policy_.mutable_budget_ppm())[fmt::format("s{}", i)] = 0;
    auto plan = ParseMessage<pb::HostPlan>(PlanOf(0).second);
    PlanLimits(catalog, policy_, {}).Apply(plan);
    return plan;
  };
  const pb::HostPlan plan = limited(kMost);
  EXPECT_TRUE(plan.instances(0).has_on_requests());
  EXPECT_EQ(UnpackAddresses(plan.spared_clients()).size(), kMost);
  EXPECT_LT(plan.ByteSizeLong(), 3 * kMost);
  EXPECT_FALSE(limited(kMost + 1).instances(0).has_on_requests());
}

TEST_F(Plans, ARenewalCarriesOnlyThePlansThatChanged) {
  board_.Vouch(policy_, clock_.Steady());
  EXPECT_FALSE(board_.MakeRenewal("east"));
  const uint64_t pushed = Push().serial();
  board_.Post(7, board_.catalog(), {PlanOf(2)});
  EXPECT_TRUE(Renewal().changed().empty());
  board_.Post(7, board_.catalog(), {PlanOf(1)});
  const pb::PlanRenewal renewal = Renewal();
  EXPECT_EQ(renewal.renewed_serial(), pushed);
  EXPECT_EQ(renewal.changed_size(), 1);
  EXPECT_TRUE(renewal.changed().contains("h1"));
  EXPECT_EQ(Renewal().renewed_serial(), renewal.serial());
}

TEST_F(Plans, ThoseThatDoNotFitInAPushFollowInRenewals) {
  pb::HostPlan large;
  large.set_spared_clients(std::string(PlanBoard::kBytesPerMessage, '1'));
  board_.Post(7, board_.catalog(), {{0, large.SerializeAsString()}});
  board_.Vouch(policy_, clock_.Steady());
  EXPECT_EQ(Push().plans_size(), 1);
  EXPECT_TRUE(board_.HasUnsent("east"));
  EXPECT_TRUE(Renewal().changed().contains("h1"));
  EXPECT_FALSE(board_.HasUnsent("east"));
}

TEST_F(Plans, ANewPolicyOrPauseNeedsAWholePush) {
  board_.Vouch(policy_, clock_.Steady());
  Push();
  board_.SetPaused("west", true);
  EXPECT_FALSE(board_.MakeRenewal("east"));
  Push();
  policy_.set_paused(true);
  board_.Vouch(policy_, clock_.Steady());
  EXPECT_FALSE(board_.MakeRenewal("east"));
}

TEST_F(Plans, TellBothHostsWhenTwoServicesHaveOneCommandLine) {
  const auto runs = [&](const char* host, ServiceId service, uint64_t whole, uint64_t stem) {
    pb::AgentState agent;
    agent.set_host(host);
    pb::AgentHealth::Command& command = *agent.mutable_health()->add_commands();
    command.set_service(service);
    command.set_whole(whole);
    command.set_stem(stem);
    board_.NoteCommands({agent});
  };
  board_.Vouch(policy_, clock_.Steady());
  runs("h0", 0, 10, 1);
  runs("h1", 1, 11, 1);
  runs("h2", 0, 10, 1);
  EXPECT_THAT(Pushed("h0").namesakes(), testing::IsEmpty());

  runs("h1", 1, 100, 10);  // the same line, with one more word
  const pb::PlanRenewal renewal = Renewal();
  EXPECT_THAT(ParseMessage<pb::HostPlan>(renewal.changed().at("h0")).namesakes(), testing::ElementsAre(0));
  EXPECT_THAT(ParseMessage<pb::HostPlan>(renewal.changed().at("h1")).namesakes(), testing::ElementsAre(1));
}

TEST_F(Holders, NoCallerSwapsForAServerWhoseRecordsAreUnread) {
  Declare(true, 0);
  ASSERT_EQ(HoldersAfter(2 * kMinute), "caller");
  pb::HostPlan plan = Pushed("h0");
  plan.mutable_calls(0)->mutable_swap()->set_share(1);
  board_.Post(8, board_.catalog(), {{0, plan.SerializeAsString()}});
  board_.Vouch(policy_, clock_.Steady());
  EXPECT_TRUE(Pushed("h0").calls(0).has_swap());
  board_.SetUnread("west", {1});
  EXPECT_FALSE(Pushed("h0").calls(0).has_swap());
}

TEST_F(Plans, AHostThatBecomesUnreadChangesOnlyThePlansThatNameIt) {
  auto plan = ParseMessage<pb::HostPlan>(PlanOf(1).second);
  plan.mutable_instances(0)->mutable_on_replies()->DeleteSubrange(0, 1);  // h2's
  board_.Post(7, board_.catalog(), {{1, plan.SerializeAsString()}});
  board_.Vouch(policy_, clock_.Steady());
  Push();
  for (const std::set<HostId>& unread : {std::set<HostId>{2}, {}}) {
    board_.SetUnread("west", unread);
    EXPECT_THAT(Renewal().changed(), testing::ElementsAre(testing::Key("h0")));
  }
  board_.SetUnread("east", {0});
  EXPECT_EQ(Renewal().changed().size(), 2);
}

}  // namespace
}  // namespace ripplemap::controller

#include "questions/perimeter/firewall.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "plumbing/base/error.h"
#include "questions/perimeter/network_policy.h"
#include "questions/perimeter/test_fixture.h"

namespace ripplemap::perimeter {
namespace {

using query::GraphOf;
using query::ShopMap;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST_F(PerimeterTest, GuardsEveryListenerAndWarnsOfAnUnlistedAddress) {
  pb::Map map = ShopMap();
  pb::Catalog::Service& ledger = *map.mutable_catalog()->mutable_services(2);
  pb::Catalog::Listener& udp = *ledger.add_listeners();
  udp.set_port(53);
  udp.set_protocol(pb::Catalog::Listener::UDP);
  pb::Catalog::Listener& floating = *ledger.add_listeners();
  floating.set_port(5432);
  floating.set_address("10.0.1.100");
  floating.set_shared(true);
  pb::Catalog::Service& worker = *map.mutable_catalog()->add_services();
  worker.set_name("worker");
  worker.add_hosts("cron1");
  worker.mutable_program()->set_unit("worker.service");
  pb::Unexplained& unlisted = *map.add_unexplained();
  unlisted.set_host("app1");
  unlisted.set_server_address("10.0.1.200");
  unlisted.set_port(5432);
  graph_ = GraphOf(map);
  const Perimeter perimeter(graph_, {.services = {"ledger", "worker"}});
  const std::string rules = Firewall(perimeter).ToNftables("p");
  EXPECT_THAT(rules,
              testing::AllOf(HasSubstr("10.0.1.100 . 5432 : jump"), HasSubstr("10.0.1.1 . 53 : jump"),
                             HasSubstr("udp dport vmap"), HasSubstr("NOT GUARDED: 10.0.1.200 port 5432")));
  EXPECT_TRUE(Blocks(perimeter.request(), "10.0.0.1", "10.0.1.100", 5432));
  EXPECT_EQ(YAML::LoadAll(ToNetworkPolicies(perimeter, "p", "app")).size(), 1u);
}

TEST_F(PerimeterTest, WhatTheRulesLetThroughIsNotCalledBlocked) {
  const Perimeter perimeter(graph_, {.services = {"ledger", "auth"}, .strict = true, .egress = true});
  EXPECT_THAT(
      Firewall(perimeter).ToNftables("p"),
      testing::AllOf(HasSubstr("# NOT GUARDED without proof (unexplained): db1 -> 192.0.2.80 port 443"),
                     HasSubstr("# NOT GUARDED without proof (seen): reports on app2 -> auth"),
                     HasSubstr("# BLOCKED without proof (unexplained): cron1 -> ledger")));
  const pb::Perimeter answer = AnswerByRules(perimeter);
  EXPECT_EQ(answer.unguarded_count(), 2);
  EXPECT_EQ(answer.blocked_count(), 2);
}

TEST(Rules, ADryRunCountsACallOnceWhicheverEndsRecordedIt) {
  const query::Graph graph = GraphOf(ShopMap());
  const Perimeter perimeter(graph, {.services = {"ledger"}});
  const Firewall firewall(perimeter);
  const std::map<traffic::Channel, uint64_t> call = {
      {{*Address::Parse("10.0.0.1"), *Address::Parse("10.0.1.1"), 5432}, 1}};
  EXPECT_EQ(firewall.DryRun({.outbound = call}).blocked_connections(), 1);
  EXPECT_EQ(firewall.DryRun({.connections = call, .outbound = call}).blocked_connections(), 1);
}

// Containers on db1, which runs the ledger, and on cron1 have the same address.
class ContainerDryRun : public testing::Test {
 protected:
  void ListTheLedgersContainer() {
    pb::Catalog::Listener& listener = *map_.mutable_catalog()->mutable_services(2)->add_listeners();
    listener.set_address(box_.ToString());
    listener.set_port(5432);
  }

  bool Blocks(const std::string& recorder, const FlowRecord& call, std::vector<OwnerRecord> owners = {}) {
    traffic::Traffic traffic = earlier_;
    AddBatch("main", {.header = {.piece = {.host = recorder}}, .flows = {call}, .owners = std::move(owners)},
             traffic);
    const query::Graph graph = GraphOf(map_);
    const Perimeter perimeter(graph, {.services = {"ledger"}, .egress = true});
    return Firewall(perimeter).DryRun(traffic).blocked_connections() > 0;
  }

  pb::Map map_ = ShopMap();
  traffic::Traffic earlier_;
  const Address box_ = *Address::Parse("172.17.0.2");
  const FlowRecord inbound_ = {.ends = {*Address::Parse("10.0.0.1"), box_, 40000, 5432},
                               .direction = Direction::kInbound};
  const OwnerRecord container_ = {.container = "box", .listeners = {{box_, 5432}}};
  const OwnerRecord guests_ = {.listeners = {{.address = box_}}};
};

TEST_F(ContainerDryRun, AHostsPortIsNotGuardedAtItsUnlistedContainer) {
  EXPECT_FALSE(Blocks("db1", inbound_, {container_, guests_}));
  EXPECT_TRUE(Blocks("db1", inbound_, {container_}));  // published at an address of the host's
  EXPECT_TRUE(Blocks("db1", inbound_, {guests_}));     // a floating address that has just left
  pb::UnlistedListener& floating = *map_.add_unlisted_listeners();
  floating.set_service("ledger");
  floating.set_address(box_.ToString());
  floating.set_port(5432);
  EXPECT_TRUE(Blocks("db1", inbound_, {container_, guests_}));
}

TEST_F(ContainerDryRun, AnAddressThatTheHostHadInThePeriodIsNoContainers) {
  AddBatch("main", {.header = {.piece = {.host = "db1"}}, .flows = {inbound_}}, earlier_);
  EXPECT_FALSE(Blocks("db1", inbound_, {container_, guests_}));  // a batch without owners names no guests
  Batch batch = {.header = {.piece = {.host = "db1"}}, .flows = {inbound_}, .owners = {container_}};
  AddBatch("main", batch, earlier_);
  EXPECT_FALSE(Blocks("db1", inbound_, {container_, guests_}));  // nor does any but a span's last
  batch.header.seal.emplace();
  AddBatch("main", batch, earlier_);
  EXPECT_TRUE(Blocks("db1", inbound_, {container_, guests_}));
}

TEST_F(ContainerDryRun, AProgramOfTheHostsShowsNoContainer) {
  EXPECT_TRUE(Blocks("db1", inbound_, {{.listeners = container_.listeners}, guests_}));
}

TEST_F(ContainerDryRun, AListenerOnAnotherPortShowsNoContainer) {
  EXPECT_TRUE(Blocks("db1", inbound_, {{.container = "box", .listeners = {{box_, 443}}}, guests_}));
}

TEST_F(ContainerDryRun, AListedContainersNamesakeIsJudgedByItsOwnHostsRules) {
  ListTheLedgersContainer();
  const FlowRecord outbound = {.ends = {box_, *Address::Parse("10.0.0.1"), 40000, 80}};
  for (const FlowRecord& call : {inbound_, outbound}) {
    EXPECT_TRUE(Blocks("db1", call));
    EXPECT_FALSE(Blocks("cron1", call));
  }
}

using KnownIssueOfDryRuns = ContainerDryRun;

// A container on the host's network is bound to it. The records are the same for a bridged one.
TEST_F(KnownIssueOfDryRuns, ACutIsMissedAtAnAddressThatWasCalledOnlyAsItLeft) {
  const bool cut = Blocks("db1", inbound_, {container_, guests_});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cut), "cut");
}

TEST(Rules, NamesStayText) {
  pb::Map map = ShopMap();
  const std::string name = "x\nflush ruleset";
  map.mutable_catalog()->mutable_services(5)->set_name(name);
  const query::Graph graph = GraphOf(map);
  const Perimeter perimeter(graph, {.services = {name}});
  EXPECT_THAT(Firewall(perimeter).ToNftables("p"), testing::Not(HasSubstr("\nflush")));
  EXPECT_THROW(Firewall(perimeter).ToNftables("p; flush ruleset"), Error);
  EXPECT_THAT([&] { ToNetworkPolicies(perimeter, "p", "app"); },
              ThrowsMessage<Error>(HasSubstr("label value")));
}

TEST(Rules, NeedACatalog) {
  pb::Map map = ShopMap();
  map.clear_catalog();
  const query::Graph graph = GraphOf(map);
  const Perimeter perimeter(graph, {.services = {"orders"}});
  EXPECT_EQ(perimeter.Answer().crossing_size(), 4);
  EXPECT_THAT([&] { Firewall{perimeter}; }, ThrowsMessage<Error>(HasSubstr("--catalog")));
}

}  // namespace
}  // namespace ripplemap::perimeter

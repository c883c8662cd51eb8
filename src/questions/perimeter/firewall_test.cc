#include "questions/perimeter/firewall.h"

#include <gmock/gmock.h>

#include "plumbing/base/error.h"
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
  const Perimeter perimeter(graph_, {.services = {"ledger", "worker"}, .doubts = {{"pod"}}});
  const std::string rules = RulesOf(perimeter);
  EXPECT_THAT(rules,
              testing::AllOf(HasSubstr("10.0.1.100 . 5432 : jump"), HasSubstr("10.0.1.1 . 53 : jump"),
                             HasSubstr("udp dport vmap"), HasSubstr("NOT GUARDED: 10.0.1.200 port 5432")));
  EXPECT_TRUE(Blocks(perimeter.request(), "10.0.0.1", "10.0.1.100", 5432));
  EXPECT_EQ(YAML::LoadAll(PoliciesOf(perimeter)).size(), 1u);
}

TEST_F(PerimeterTest, WhatTheRulesLetThroughIsNotCalledBlocked) {
  const Perimeter perimeter(graph_, {.services = {"ledger", "auth"}, .strict = true, .egress = true});
  EXPECT_THAT(
      Firewall(perimeter).verdicts().Preamble({}),
      testing::AllOf(HasSubstr("# NOT GUARDED without proof (unexplained): db1 -> 192.0.2.80 port 443"),
                     HasSubstr("# NOT GUARDED without proof (seen): reports on app2 -> auth"),
                     HasSubstr("# BLOCKED without proof (unexplained): cron1 -> ledger")));
  const pb::Perimeter answer = AnswerByRules(perimeter);
  EXPECT_EQ(answer.unguarded_count(), 2);
  EXPECT_EQ(answer.blocked_count(), 2);
}

TEST_F(PerimeterTest, AHostsFileHasOnlyItsOwnServicesAndLearnsNothing) {
  const Perimeter perimeter(graph_, {.services = {"ledger", "web"}, .strict = true});
  const std::string rules = Firewall(perimeter).ToNftables({.host = graph_.catalog().FindHost("db1")});
  EXPECT_THAT(rules,
              testing::AllOf(HasSubstr("tcp dport 5432 goto service_2"), HasSubstr("cron1 -> ledger"),
                             testing::Not(HasSubstr("Service web")), testing::Not(HasSubstr("@here"))));
}

TEST_F(PerimeterTest, OnlyAListedSharedAddressTurnsTrackingOn) {
  pb::Map map = ShopMap();
  pb::UnlistedListener& floating = *map.add_unlisted_listeners();
  floating.set_service("ledger");
  floating.set_address("10.0.1.100");
  floating.set_port(5432);
  graph_ = GraphOf(map);
  EXPECT_THAT(RulesOf(Perimeter(graph_, {.services = {"ledger"}, .strict = true, .egress = true})),
              testing::AllOf(HasSubstr("10.0.1.100 . 5432"), testing::Not(HasSubstr(" ct "))));
  Merge(
      R"(catalog { services { name: "dns" hosts: "app1" listeners { address: "10.96.0.10" port: 53 shared: true } } })");
  EXPECT_THAT(RulesOf(Perimeter(graph_, {.services = {"dns"}})), HasSubstr("turns connection tracking on"));
}

TEST_F(PerimeterTest, AContainerWithNoListedAddressIsSaidToBeOpen) {
  Merge(R"(catalog { services { name: "open" hosts: "app1" port: 81 program { container: "a" } }
                     services { name: "shut" hosts: "app1" port: 82 program { container: "b" }
                                listeners { address: "172.17.0.2" port: 80 } } })");
  EXPECT_THAT(AnswerByRules(Perimeter(graph_, {.services = {"open", "shut"}})).warnings(),
              testing::ElementsAre(HasSubstr("NOT GUARDED: open runs in a container")));
}

TEST_F(PerimeterTest, EgressAsksForTheLinksOfAHostThatHasContainers) {
  Merge(R"(unlisted_sources { host: "edge1" address: "10.244.1.7" to: "orders" })");
  Request request = {.services = {"web"}, .egress = true};
  EXPECT_THAT(AnswerByRules(Perimeter(graph_, request)).warnings(),
              testing::ElementsAre(HasSubstr("--container-link")));
  request.container_links = {"cni0"};
  EXPECT_THAT(AnswerByRules(Perimeter(graph_, request)).warnings(), testing::IsEmpty());
}

TEST_F(PerimeterTest, AContainerLinkIsOnlyAName) {
  for (const char* link : {"a\" accept", "*", "", "a-name-of-16-byte"})
    EXPECT_THROW(Perimeter(graph_, {.services = {"web"}, .egress = true, .container_links = {link}}), Error);
}

TEST(Rules, NamesStayText) {
  pb::Map map = ShopMap();
  const std::string name = "x\nflush ruleset";
  map.mutable_catalog()->mutable_services(5)->set_name(name);
  const query::Graph graph = GraphOf(map);
  const Perimeter perimeter(graph, {.services = {name}});
  EXPECT_THAT(RulesOf(perimeter), testing::Not(HasSubstr("\nflush")));
  EXPECT_THROW(Firewall(perimeter).ToNftables({.name = "p; flush ruleset"}), Error);
  EXPECT_THAT([&] { PoliciesOf(perimeter); }, ThrowsMessage<Error>(HasSubstr("label value")));
}

TEST(Rules, NeedACatalog) {
  pb::Map map = ShopMap();
  map.clear_catalog();
  const query::Graph graph = GraphOf(map);
  const Perimeter perimeter(graph, {.services = {"orders"}});
  EXPECT_EQ(Verdicts(perimeter).Answer().crossing_size(), 4);
  EXPECT_THAT([&] { Firewall{perimeter}; }, ThrowsMessage<Error>(HasSubstr("--catalog")));
}

}  // namespace
}  // namespace ripplemap::perimeter

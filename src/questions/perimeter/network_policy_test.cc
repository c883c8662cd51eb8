#include "questions/perimeter/network_policy.h"

#include <gmock/gmock.h>

#include "plumbing/base/error.h"
#include "questions/perimeter/test_fixture.h"

namespace ripplemap::perimeter {
namespace {

using query::GraphOf;
using query::ShopMap;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST_F(PerimeterTest, NoPolicyOpensAnythingToEveryone) {
  const Perimeter perimeter(graph_, {.services = {"web", "ledger", "orders"}, .egress = true});
  const std::vector<YAML::Node> policies = YAML::LoadAll(ToNetworkPolicies(perimeter, "p", "app"));
  ASSERT_EQ(policies.size(), 3u);
  for (const YAML::Node& policy : policies) {
    for (const auto& [list, peers] : {std::pair("ingress", "from"), std::pair("egress", "to")}) {
      for (const YAML::Node& rule : policy["spec"][list])
        EXPECT_TRUE(rule[peers].size() > 0 && rule["ports"].size() > 0);
    }
  }
  EXPECT_EQ(policies[0]["spec"]["ingress"].size(), 0u);
  EXPECT_THAT(Pods(policies[2]["spec"]["ingress"][0]["from"][0]), ElementsAre("auth", "orders"));
}

TEST(Rules, APolicyMustNotCutAServiceInTheSamePods) {
  pb::Map map = ShopMap();
  (*map.mutable_catalog()->mutable_services(4)->mutable_labels())["app"] = "auth";
  const query::Graph graph = GraphOf(map);
  EXPECT_THAT([&] { ToNetworkPolicies(Perimeter(graph, {.services = {"auth"}}), "p", "app"); },
              ThrowsMessage<Error>(HasSubstr("put both inside")));
}

TEST_F(PerimeterTest, APolicyReachesACalleeThatRunsInNoPod) {
  const Perimeter perimeter(graph_, {.services = {"orders"}, .egress = true});
  const YAML::Node policy = YAML::Load(ToNetworkPolicies(perimeter, "p", "app"));
  Names sockets;
  for (const YAML::Node& rule : policy["spec"]["egress"]) {
    for (const YAML::Node& peer : rule["to"]) {
      if (peer["ipBlock"])
        sockets.push_back(peer["ipBlock"]["cidr"].Scalar() + " " + rule["ports"][0]["port"].Scalar());
    }
  }
  EXPECT_THAT(sockets, testing::IsSupersetOf({"10.0.1.1/32 5432", "10.0.0.4/32 8002"}));
  EXPECT_THAT(sockets, testing::Not(testing::Contains("10.0.0.4/32 5432")));
}

TEST_F(PerimeterTest, WhatNoPolicyCanStopIsNotCalledBlocked) {
  pb::Map map = ShopMap();
  pb::Unexplained& local = *map.add_unexplained();
  local.set_host("db1");
  local.set_to("ledger");
  query::AddSeen(map, "reports", "ledger").set_host("app2");
  (*map.mutable_catalog()->mutable_services(5)->mutable_labels())["app"] = "orders";
  graph_ = GraphOf(map);
  EXPECT_THAT(ToNetworkPolicies(Perimeter(graph_, {.services = {"ledger"}, .strict = true}), "p", "app"),
              testing::AllOf(HasSubstr("NOT GUARDED without proof (unexplained): db1 -> ledger"),
                             HasSubstr("NOT GUARDED without proof (seen): reports on app2 -> ledger")));
}

TEST(Rules, ACallersNamespaceMustBeOneThatKubernetesCanHave) {
  pb::Map map = ShopMap();
  (*map.mutable_catalog()->mutable_services(1)->mutable_labels())["namespace"] = "Shop";
  const query::Graph graph = GraphOf(map);
  EXPECT_THAT([&] { ToNetworkPolicies(Perimeter(graph, {.services = {"ledger"}}), "p", "app"); },
              ThrowsMessage<Error>(HasSubstr("Kubernetes namespace")));
}

TEST(Rules, NoNameBreaksALineOfYaml) {
  pb::Map map = ShopMap();
  const std::string name = "x\u2028---\u2029y";
  pb::Catalog::Service& service = *map.mutable_catalog()->mutable_services(5);
  service.set_name(name);
  (*service.mutable_labels())["app"] = "x";
  AddOutsider(map, "192.0.2.1").set_owner(name);
  const query::Graph graph = GraphOf(map);
  const std::string text = ToNetworkPolicies(Perimeter(graph, {.services = {name, "ledger"}}), "p", "app");
  EXPECT_THAT(text, testing::Not(testing::AnyOf(HasSubstr("\u2028"), HasSubstr("\u2029"))));
  EXPECT_EQ(YAML::LoadAll(text).back()["metadata"]["annotations"]["ripplemap-service"].Scalar(), name);
}

}  // namespace
}  // namespace ripplemap::perimeter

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
  const Perimeter perimeter(graph_,
                            {.services = {"web", "ledger", "orders"}, .egress = true, .doubts = {{"pod"}}});
  const std::vector<YAML::Node> policies = YAML::LoadAll(PoliciesOf(perimeter));
  ASSERT_EQ(policies.size(), 3u);
  for (const YAML::Node& policy : policies) {
    for (const auto& [list, peers] : {std::pair("ingress", "from"), std::pair("egress", "to")}) {
      for (const YAML::Node& rule : policy["spec"][list])
        EXPECT_TRUE(rule[peers].size() > 0 && rule["ports"].size() > 0);
    }
  }
  EXPECT_EQ(policies[0]["spec"]["ingress"].size(), 0u);
  EXPECT_THAT(PodNames(policies[2]["spec"]["ingress"][0]["from"][0]), ElementsAre("auth", "orders"));
}

TEST(Rules, APolicyMustNotCutAServiceInTheSamePods) {
  pb::Map map = ShopMap();
  (*map.mutable_catalog()->mutable_services(4)->mutable_labels())["app"] = "auth";
  const query::Graph graph = GraphOf(map);
  EXPECT_THAT([&] { PoliciesOf(Perimeter(graph, {.services = {"auth"}})); },
              ThrowsMessage<Error>(HasSubstr("put both inside")));
}

TEST_F(PerimeterTest, APolicyReachesACalleeThatRunsInNoPod) {
  const Perimeter perimeter(graph_, {.services = {"orders"}, .egress = true});
  const YAML::Node policy = YAML::Load(PoliciesOf(perimeter));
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
  EXPECT_THAT(PoliciesOf(Perimeter(graph_, {.services = {"ledger"}, .strict = true})),
              testing::AllOf(HasSubstr("NOT GUARDED without proof (pod): db1 -> ledger"),
                             HasSubstr("NOT GUARDED without proof (seen): reports on app2 -> ledger")));
}

class PodsTest : public PerimeterTest {
 protected:
  std::string Policy() const { return PoliciesOf(Perimeter(graph_, request_)); }

  // The pods and prefixes that may call.
  Names Admitted() const {
    Names peers;
    for (const YAML::Node& policy : YAML::LoadAll(Policy())) {
      for (const YAML::Node& rule : policy["spec"]["ingress"]) {
        for (const YAML::Node& peer : rule["from"]) {
          const Names more = peer["ipBlock"] ? Names{peer["ipBlock"]["cidr"].Scalar()} : PodNames(peer);
          peers.insert(peers.end(), more.begin(), more.end());
        }
      }
    }
    return peers;
  }

  Request request_ = {.services = {"web"}};
};

TEST_F(PodsTest, AProgramThatMayBeInAPodIsNotTakenForItsNode) {
  Merge(R"(unexplained { host: "app2" owner: "sidecar" to: "web" transport: "tcp" })");
  EXPECT_THAT([&] { Policy(); }, ThrowsMessage<Undecided>(HasSubstr("sidecar on app2 -> web (pod)")));
  request_.reviewed = {"host app2 -> web"};
  EXPECT_THAT(Admitted(), ElementsAre("10.0.1.2/32"));
  EXPECT_THAT(Policy(), HasSubstr("# POD UNKNOWN without proof (pod): sidecar on app2 -> web"));
  request_.reviewed = {"service reports -> web", "deny host app2 -> web"};
  EXPECT_THAT(Admitted(), ElementsAre("reports"));
}

TEST_F(PodsTest, NorIsAJobOnANodeWithNoListedService) {
  Merge(R"(unexplained { host: "cron1" owner: "job" to: "web" transport: "tcp" }
           unlisted_sources { host: "cron1" address: "10.244.1.7" to: "web" })");
  EXPECT_THROW(Policy(), Undecided);
  request_.doubts.allowed = {"pod"};
  EXPECT_THAT(Admitted(), ElementsAre("10.0.0.3/32"));  // the next pod may get the job's address
}

TEST_F(PodsTest, TrafficWithNoOwnerAdmitsTheNodesPodsOnlyIfTheOperatorSaysSo) {
  Merge(R"(unexplained { host: "app2" to: "web" transport: "tcp" })");
  EXPECT_THROW(Policy(), Undecided);
  request_.doubts.allowed = {"pod"};
  EXPECT_THAT(Admitted(), ElementsAre("orders", "reports", "10.0.1.2/32"));
}

TEST_F(PodsTest, ProbesAdmitNoPodAndNeedNoDecision) {
  Merge(R"(unexplained { host: "app2" to: "reports" transport: "tcp" }
           unexplained { host: "app2" owner: "kubelet" to: "reports" transport: "tcp" })");
  request_.services = {"reports"};
  EXPECT_THAT(Admitted(), ElementsAre("10.0.1.2/32"));
}

TEST_F(PodsTest, TheAnswerOfNftablesSaysThatPoliciesMayCutMore) {
  Merge(
      R"(catalog { services { name: "cart" hosts: "app1" port: 81 labels { key: "namespace" value: "shop" } } }
           unexplained { host: "app2" owner: "sidecar" to: "cart" transport: "tcp" })");
  EXPECT_THAT(Answer(Perimeter(graph_, {.services = {"cart"}}), {}).warnings(),
              ElementsAre(HasSubstr("policies may cut 1 channel more")));
}

TEST_F(PodsTest, ALongPolicyIsSplitAndLosesNobody) {
  constexpr uint32_t kClients = 12000;
  std::string clients;
  for (uint32_t i = 0; i < kClients; ++i) {
    clients += fmt::format(R"(unexplained {{ client_address: "{}" to: "web" }})",
                           Address::FromV4(0x64400000 + 7 * i).ToString());
  }
  Merge(clients);
  EXPECT_THAT(Admitted(), testing::SizeIs(kClients));
  Names names;
  for (const YAML::Node& policy : YAML::LoadAll(Policy())) {
    names.push_back(policy["metadata"]["name"].Scalar());
    EXPECT_LE(policy["spec"]["ingress"].size(), 5u);  // of 1,000 peers, with 40 bytes each
  }
  EXPECT_THAT(names, ElementsAre("ripplemap-p-0", "ripplemap-p-0.2", "ripplemap-p-0.3"));
}

TEST_F(PodsTest, AClusterIpsPortIsNotTakenForThePods) {
  Merge(
      R"(catalog { services { name: "cart" hosts: "app1" listeners { address: "10.96.0.10" port: 80 shared: true } } })");
  request_.services = {"cart"};
  EXPECT_THAT([&] { Policy(); }, ThrowsMessage<Error>(HasSubstr("targetPort")));
}

TEST(Rules, ACallersNamespaceMustBeOneThatKubernetesCanHave) {
  pb::Map map = ShopMap();
  (*map.mutable_catalog()->mutable_services(1)->mutable_labels())["namespace"] = "Shop";
  const query::Graph graph = GraphOf(map);
  EXPECT_THAT([&] { PoliciesOf(Perimeter(graph, {.services = {"ledger"}})); },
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
  const std::string text = PoliciesOf(Perimeter(graph, {.services = {name, "ledger"}}));
  EXPECT_THAT(text, testing::Not(testing::AnyOf(HasSubstr("\u2028"), HasSubstr("\u2029"))));
  EXPECT_EQ(YAML::LoadAll(text).back()["metadata"]["annotations"]["ripplemap-service"].Scalar(), name);
}

}  // namespace
}  // namespace ripplemap::perimeter

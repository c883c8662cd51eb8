#include "questions/perimeter/perimeter.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <yaml-cpp/yaml.h>

#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "questions/perimeter/firewall.h"
#include "questions/perimeter/in_force.h"
#include "questions/perimeter/network_policy.h"
#include "questions/perimeter/suggest.h"
#include "questions/query/test_maps.h"

namespace ripplemap::perimeter {
namespace {

using query::GraphOf;
using query::ShopMap;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

using Names = std::vector<std::string>;

Names Pods(const YAML::Node& peer) {
  return peer["podSelector"]["matchExpressions"][0]["values"].as<Names>();
}

pb::Unexplained& AddOutsider(pb::Map& map, const std::string& address) {
  pb::Unexplained& traffic = *map.add_unexplained();
  traffic.set_client_address(address);
  traffic.set_to("ledger");
  return traffic;
}

class PerimeterTest : public testing::Test {
 protected:
  bool Blocks(const Request& request, const char* client, const char* server, uint16_t port) const {
    const Perimeter perimeter(graph_, request);
    const traffic::Traffic traffic = {{{{*Address::Parse(client), *Address::Parse(server), port}, 1}}};
    return Firewall(perimeter).DryRun(traffic).blocked_connections() == 1;
  }

  query::Graph graph_ = GraphOf(ShopMap());
};

TEST_F(PerimeterTest, ListsTheCallsThatCrossALabel) {
  const pb::Perimeter answer = Perimeter(graph_, {.labels = {"team=pay"}}).Answer();
  std::vector<std::string> crossing;
  for (const auto& c : answer.crossing()) crossing.push_back(c.direction() + " " + c.edge().experiment());
  EXPECT_THAT(crossing, ElementsAre("in e-1", "in e-4", "out e-3"));
  EXPECT_EQ(answer.internal_edges(), 1u);
  EXPECT_THAT(answer.neighbours(), ElementsAre("reports"));
  EXPECT_THAT([&] { Perimeter(graph_, {.labels = {"team=pey"}}); },
              ThrowsMessage<Error>(HasSubstr("team=pay")));
}

TEST_F(PerimeterTest, ByDefaultCutsOnlyWhatWasNeverSeen) {
  const Request request = {.services = {"ledger"}};
  for (const char* client : {"10.0.0.2", "10.0.1.2", "10.0.0.3", "192.0.2.9", "10.0.0.4", "10.0.1.1"}) {
    EXPECT_FALSE(Blocks(request, client, "10.0.1.1", 5432)) << client;
  }
  EXPECT_TRUE(Blocks(request, "10.0.0.1", "10.0.1.1", 5432));
  EXPECT_TRUE(Blocks(request, "fd00::9", "fd00::1", 5432));
  EXPECT_FALSE(Blocks(request, "10.0.0.1", "10.0.1.1", 22));
}

TEST_F(PerimeterTest, StrictNamesAllThatItCuts) {
  const Request request = {.services = {"ledger"}, .strict = true};
  for (const char* client : {"10.0.0.3", "192.0.2.9", "10.0.0.4"})
    EXPECT_TRUE(Blocks(request, client, "10.0.1.1", 5432));
  const Perimeter perimeter(graph_, request);
  for (const std::string& rules :
       {Firewall(perimeter).ToNftables("p"), ToNetworkPolicies(perimeter, "p", "app")}) {
    EXPECT_THAT(rules, HasSubstr("# BLOCKED without proof (unresolved): auth -> ledger"));
    EXPECT_THAT(rules, HasSubstr("# BLOCKED without proof (unexplained): cron1 -> ledger"));
    EXPECT_THAT(rules, HasSubstr("# BLOCKED without proof (pooled): 192.0.2.9 -> ledger"));
  }
}

TEST_F(PerimeterTest, EgressSparesHostsThatAreSharedWithTheOutside) {
  const Request request = {.services = {"orders"}, .egress = true};
  EXPECT_TRUE(Blocks(request, "10.0.0.2", "10.0.0.1", 80));
  EXPECT_FALSE(Blocks(request, "10.0.0.2", "10.0.0.4", 8002));
  EXPECT_FALSE(Blocks(request, "10.0.1.2", "10.0.0.1", 80));
}

TEST_F(PerimeterTest, StrictAdmitsWhatWasReviewed) {
  Request request = {.services = {"ledger"}, .strict = true};
  const std::string list = Perimeter(graph_, request).ToReview();
  request.reviewed = absl::StrSplit(list, '\n');
  EXPECT_EQ(Perimeter(graph_, request).Answer().blocked_count(), 0u);
  ASSERT_EQ(std::erase(request.reviewed, "host cron1 -> ledger"), 1u);
  request.reviewed.emplace_back("address 198.51.100.0/24 -> ledger");
  EXPECT_TRUE(Blocks(request, "10.0.0.3", "10.0.1.1", 5432));
  for (const char* client : {"192.0.2.9", "10.0.0.4", "198.51.100.7"})
    EXPECT_FALSE(Blocks(request, client, "10.0.1.1", 5432)) << client;
  request.reviewed = {"", "service ordres -> ledger"};
  EXPECT_THAT([&] { Perimeter(graph_, request); }, ThrowsMessage<Error>(HasSubstr("line 2: ")));
}

TEST_F(PerimeterTest, ASeenCallerIsAdmittedOnAllItsHostsAndNamed) {
  pb::Map map = ShopMap();
  query::AddSeen(map, "orders", "web").set_host("app2");
  graph_ = GraphOf(map);
  EXPECT_FALSE(Blocks({.services = {"web"}}, "10.0.0.2", "10.0.0.1", 80));
  const std::string policy = ToNetworkPolicies(Perimeter(graph_, {.services = {"web"}}), "p", "app");
  EXPECT_THAT(policy, HasSubstr("# Allowed without proof (seen): orders on app2 -> web"));
  const YAML::Node from = YAML::Load(policy)["spec"]["ingress"][0]["from"];
  ASSERT_EQ(from.size(), 1u);
  EXPECT_THAT(Pods(from[0]), ElementsAre("orders"));  // and not `reports`, its neighbour
}

TEST_F(PerimeterTest, ACallerThatHasMovedIsStillAdmittedFromWhereItCalled) {
  pb::Map map = ShopMap();
  query::AddSeen(map, "orders", "web").set_host("cron1");
  graph_ = GraphOf(map);
  for (const Names& inside : {Names{"web"}, Names{"web", "orders"}}) {
    for (const char* client : {"10.0.0.3", "10.0.0.2"})
      EXPECT_FALSE(Blocks({.services = inside}, client, "10.0.0.1", 80)) << client;
    Request strict = {.services = inside, .strict = true};
    EXPECT_TRUE(Blocks(strict, "10.0.0.3", "10.0.0.1", 80));
    EXPECT_THAT(Firewall(Perimeter(graph_, strict)).ToNftables("p"),
                HasSubstr("# BLOCKED without proof (seen): orders on cron1 -> web"));
    strict.reviewed = absl::StrSplit(Perimeter(graph_, strict).ToReview(), '\n');
    EXPECT_FALSE(Blocks(strict, "10.0.0.3", "10.0.0.1", 80));
  }
}

TEST_F(PerimeterTest, EgressSparesTheCallsOfAServiceThatHasLeftTheHost) {
  pb::Map map = ShopMap();
  query::AddSeen(map, "reports", "ledger").set_host("edge1");
  graph_ = GraphOf(map);
  EXPECT_FALSE(Blocks({.services = {"web"}, .egress = true}, "10.0.0.1", "10.0.1.1", 5432));
}

TEST_F(PerimeterTest, DatagramsThatAreNotKnownToArriveAdmitNobody) {
  pb::Map map = ShopMap();
  pb::Unexplained& sent = query::AddSeen(map, "orders", "web");
  sent.set_host("app2");
  sent.set_transport("udp-unconfirmed");
  graph_ = GraphOf(map);
  EXPECT_TRUE(Blocks({.services = {"web"}}, "10.0.1.2", "10.0.0.1", 80));
}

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

TEST_F(PerimeterTest, APrefixAdmitsOutsidersButNoHostOfTheCatalog) {
  pb::Map map = ShopMap();
  AddOutsider(map, "10.0.0.0/23");
  AddOutsider(map, "::");
  graph_ = GraphOf(map);
  const Request request = {.services = {"ledger"}};
  for (const char* client : {"10.0.0.0", "10.0.0.77", "10.0.1.255"})
    EXPECT_FALSE(Blocks(request, client, "10.0.1.1", 5432));
  for (const char* client : {"10.0.0.1", "10.0.2.0"}) EXPECT_TRUE(Blocks(request, client, "10.0.1.1", 5432));
  const std::string head = Perimeter(graph_, request).Preamble({});
  EXPECT_THAT(head, HasSubstr("WIDER THAN SEEN"));
  EXPECT_THAT(head, HasSubstr("BLOCKED without proof (unlisted): :: -> ledger"));
}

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

TEST_F(PerimeterTest, AnAddressAtWhichOnlyThatServiceAnsweredIsGuardedAndItsCallersAdmitted) {
  pb::Map map = ShopMap();
  const auto answered = [&](const std::string& service, const std::string& address) {
    pb::UnlistedListener& listener = *map.add_unlisted_listeners();
    listener.set_service(service);
    listener.set_address(address);
    listener.set_port(5432);
  };
  answered("ledger", "10.0.1.200");
  answered("ledger", "10.0.1.201");
  answered("auth", "10.0.1.201");
  answered("ledger", "10.0.0.1");  // a host's, by now
  graph_ = GraphOf(map);
  EXPECT_TRUE(Blocks({.services = {"ledger"}}, "10.0.0.1", "10.0.1.200", 5432));
  EXPECT_FALSE(Blocks({.services = {"ledger"}}, "10.0.0.1", "10.0.1.201", 5432));
  pb::Unexplained& call = *map.add_unexplained();
  call.set_host("edge1");
  call.set_server_address("10.0.1.200");
  call.set_port(5432);
  graph_ = GraphOf(map);
  EXPECT_FALSE(Blocks({.services = {"ledger"}}, "10.0.0.1", "10.0.1.200", 5432));
  EXPECT_THAT(
      Firewall(Perimeter(graph_, {.services = {"ledger"}})).ToNftables("p"),
      testing::AllOf(HasSubstr("10.0.1.200 . 5432 : jump"), testing::Not(HasSubstr("10.0.0.1 . 5432")),
                     testing::Not(HasSubstr("NOT GUARDED"))));
}

TEST_F(PerimeterTest, AnUnheardHostIsNeverAdmittedButNamedIfItsCallsCouldBeMissing) {
  pb::Map map = ShopMap();
  map.set_format(2);
  map.add_unheard_hosts("edge1");
  graph_ = GraphOf(map);
  EXPECT_THAT(Perimeter(graph_, {.services = {"ledger"}}).Preamble({}), testing::Not(HasSubstr("(unheard)")));
  map.add_unheard_hosts("db1");
  graph_ = GraphOf(map);
  EXPECT_TRUE(Blocks({.services = {"ledger"}}, "10.0.0.1", "10.0.1.1", 5432));
  EXPECT_THAT(Perimeter(graph_, {.services = {"ledger"}, .egress = true}).Preamble({}),
              testing::AllOf(HasSubstr("BLOCKED without proof (unheard): edge1 -> any service inside"),
                             HasSubstr("(unheard): any client outside the catalog -> db1"),
                             HasSubstr("(unheard): db1 -> any other server")));
}

TEST_F(PerimeterTest, AComparisonNamesEachClientThatComesOrGoes) {
  const Perimeter before(graph_, {.services = {"ledger"}});
  pb::Map map = ShopMap();
  map.mutable_unexplained()->DeleteSubrange(0, 1);
  AddOutsider(map, "203.0.113.5");
  const query::Graph graph = GraphOf(map);
  const auto changes = [](const Perimeter& after, const std::string& in_force) {
    const pb::Perimeter::Comparison comparison = CompareRules(after, in_force, "p", "app");
    Names lines;
    for (const auto& c : comparison.changes())
      lines.push_back(fmt::format("{} {} {}", c.change(), c.service(), c.peer()));
    return lines;
  };
  for (const std::string& rules : {Firewall(before).ToNftables("p"), ToNetworkPolicies(before, "p", "app")}) {
    EXPECT_THAT(changes(before, rules), testing::IsEmpty());
    EXPECT_THAT(changes(Perimeter(graph, before.request()), rules),
                ElementsAre("added ledger 203.0.113.5", "dropped ledger 10.0.0.3 (cron1)"));
    EXPECT_THAT(changes(before, absl::StrReplaceAll(rules, {{"192.0.2.9", "192.0.2.10"}})),
                testing::Contains("added ledger 192.0.2.9"));
    EXPECT_THAT(changes(Perimeter(graph_, {.services = {"web"}}), rules),
                testing::Contains("added ledger everyone else"));
    EXPECT_THROW(CompareRules(before, rules, "other", "app"), Error);
  }
}

TEST_F(PerimeterTest, ARetiredServiceOrHostOpensNothingAndStopsNothing) {
  pb::Map map = ShopMap();
  map.mutable_catalog()->mutable_services(0)->set_retired(true);
  map.mutable_catalog()->mutable_services(5)->set_retired(true);
  map.mutable_catalog()->mutable_hosts(4)->set_retired(true);
  graph_ = GraphOf(map);
  const Request request = {.services = {"orders", "auth"},
                           .egress = true,
                           .reviewed = {"service web -> orders", "host cron1 -> auth"}};
  EXPECT_TRUE(Blocks(request, "10.0.0.1", "10.0.0.2", 8001));
  EXPECT_FALSE(Blocks({.services = {"auth"}}, "10.0.1.2", "10.0.0.4", 8002));
  const Perimeter perimeter(graph_, request);
  EXPECT_THAT(ToNetworkPolicies(perimeter, "p", "app"),
              testing::AllOf(HasSubstr("RETIRED: web"), HasSubstr("RETIRED: line 2")));
  EXPECT_THAT(perimeter.ToReview(), testing::Not(HasSubstr("service reports")));
}

TEST_F(PerimeterTest, AProvedCallerIsAdmittedFromEachAddressThatItsHostCalledFrom) {
  pb::Map map = ShopMap();
  for (const auto& [host, address] : {std::pair("app1", "10.0.0.102"), std::pair("cron1", "10.0.0.103")}) {
    AddOutsider(map, address);
    pb::UnlistedSource& source = *map.add_unlisted_sources();
    source.set_host(host);
    source.set_address(address);
    source.set_to("ledger");
  }
  graph_ = GraphOf(map);
  const Request request = {.services = {"ledger", "auth"}, .strict = true};
  EXPECT_FALSE(Blocks(request, "10.0.0.102", "10.0.1.1", 5432));
  EXPECT_TRUE(Blocks(request, "10.0.0.102", "10.0.0.4", 8002));
  EXPECT_TRUE(Blocks(request, "10.0.0.103", "10.0.1.1", 5432));
  EXPECT_THAT(Perimeter(graph_, request).ToReview(),
              testing::AllOf(HasSubstr("10.0.0.103"), testing::Not(HasSubstr("10.0.0.102"))));
}

TEST_F(PerimeterTest, ALineForAServicesSocketIsOneForThatService) {
  const Request request = {
      .services = {"ledger"},
      .strict = true,
      .egress = true,
      .reviewed = {"service ledger -> 10.0.0.1 port 80", "host edge1 -> 10.0.1.1 port 5432"}};
  EXPECT_FALSE(Blocks(request, "10.0.1.1", "10.0.0.1", 80));
  EXPECT_FALSE(Blocks(request, "10.0.0.1", "10.0.1.1", 5432));
  EXPECT_TRUE(Blocks(request, "10.0.1.1", "10.0.0.4", 8002));
}

TEST_F(PerimeterTest, AHostsLineAdmitsOnlyThatHostAndCoversItsMembersCalls) {
  pb::Map map = ShopMap();
  for (const char* host : {"app1", "app2"}) query::AddSeen(map, "orders", "web").set_host(host);
  graph_ = GraphOf(map);
  const Request request = {.services = {"web"},
                           .strict = true,
                           .egress = true,
                           .reviewed = {"host app1 -> web", "host edge1 -> reports"}};
  EXPECT_FALSE(Blocks(request, "10.0.0.2", "10.0.0.1", 80));
  EXPECT_TRUE(Blocks(request, "10.0.1.2", "10.0.0.1", 80));
  const std::string policy = ToNetworkPolicies(Perimeter(graph_, request), "p", "app");
  EXPECT_THAT(Pods(YAML::Load(policy)["spec"]["egress"][1]["to"][0]), ElementsAre("reports"));
  EXPECT_THAT(policy, HasSubstr("NOT GUARDED without proof (seen): orders on app2 -> web"));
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

Names Added(const Perimeter& after, const std::string& in_force) {
  const pb::Perimeter::Comparison comparison = CompareRules(after, in_force, "p", "app");
  Names peers;
  for (const auto& change : comparison.changes()) {
    if (change.change() == "added") peers.push_back(change.peer());
  }
  return peers;
}

TEST_F(PerimeterTest, AComparisonSeesEgressLimitsLifted) {
  const Request request = {.services = {"web"}, .egress = true};
  const std::string before = Firewall(Perimeter(graph_, request)).ToNftables("p");
  pb::Map map = ShopMap();
  map.mutable_catalog()->mutable_services(5)->add_hosts("edge1");
  EXPECT_THAT(Added(Perimeter(GraphOf(map), request), before), testing::Contains("ledger, from edge1"));
}

TEST_F(PerimeterTest, AComparisonReadsRulesAddedByHandOrRefusesThem) {
  const Perimeter perimeter(graph_, {.services = {"ledger"}});
  const auto with = [&](const std::string& rule) {
    const std::string head = "chain service_2 {\n";
    return absl::StrReplaceAll(Firewall(perimeter).ToNftables("p"), {{head, head + rule + "\n"}});
  };
  EXPECT_THAT(Added(perimeter, with("ip saddr 192.0.2.0/24 counter drop")), ElementsAre("192.0.2.9"));
  EXPECT_THAT(Added(perimeter, with("ip saddr 192.0.2.9 tcp dport 22 drop")), testing::IsEmpty());
  for (const char* rule :
       {"meta hour 9-17 drop", "limit rate 1/second drop", "udp sport vmap { 5 : drop }", "jump service_2",
        "ip saddr @nowhere drop", "ip saddr {", "ip saddr vmap { 10.0.0.3 } drop"})
    EXPECT_THROW(Added(perimeter, with(rule)), Error) << rule;
}

TEST_F(PerimeterTest, AComparisonReadsTheRulesOfRelease030) {
  const std::string before = ReadFile(SOURCE_DIR "/src/questions/perimeter/testdata/web-0.3.0.nft");
  EXPECT_THAT(Added(Perimeter(graph_, {.services = {"web"}, .egress = true}), before), testing::IsEmpty());
  EXPECT_THAT(Added(Perimeter(graph_, {.services = {"web"}}), before),
              testing::Contains("ledger, from edge1"));
}

TEST_F(PerimeterTest, AComparisonKeepsAPolicysPeersPortsAndPodsTogether) {
  Request request = {
      .services = {"ledger"},
      .egress = true,
      .reviewed = {"service ledger -> 192.0.2.81 port 22", "address 198.51.100.0/24 -> ledger"}};
  const Perimeter perimeter(graph_, request);
  const std::string policy = ToNetworkPolicies(perimeter, "p", "app");
  request.reviewed.emplace_back("service ledger -> 192.0.2.80 port 22");
  EXPECT_THAT(Added(Perimeter(graph_, request), policy), ElementsAre("192.0.2.80, on TCP port 22"));
  const auto edited = [&](const auto& edit) {
    YAML::Node node = YAML::Load(policy);
    edit(node["metadata"], node["spec"], node["spec"]["ingress"][0]["from"]);
    return Added(perimeter, YAML::Dump(node));
  };
  using Node = YAML::Node;
  EXPECT_THAT(edited([](Node metadata, auto&&...) { metadata["namespace"] = "default"; }),
              testing::IsEmpty());
  EXPECT_THAT(edited([](auto&&, auto&&, Node from) {
                from[from.size() - 1]["ipBlock"]["except"].push_back("198.51.100.0/25");
              }),
              ElementsAre("198.51.100.0/25"));
  EXPECT_THAT(edited([](auto&&, auto&&, Node from) { from[0].remove("namespaceSelector"); }),
              ElementsAre("pods auth", "pods orders"));
  EXPECT_THAT(edited([](auto&&, Node spec, auto&&) { spec["podSelector"] = YAML::Load("{}"); }),
              testing::Contains("everyone else"));
  EXPECT_THROW(edited([](auto&&, Node spec, auto&&) {
                 spec["podSelector"]["matchExpressions"][0]["operator"] = "NotIn";
               }),
               Error);
}

TEST(AddressSet, CoversRangesThatSpanSeveralOfItsOwn) {
  AddressSet set;
  for (const char* text : {"10.0.0.5", "10.0.0.0/25", "10.0.0.128-10.0.0.255", "::/0"})
    set.Add(*AddressRange::Parse(text));
  EXPECT_EQ(set.Ranges().size(), 3u);
  EXPECT_EQ(set.Ranges()[1].ToString(), "10.0.0.128/25");
  EXPECT_TRUE(set.Covers(*AddressRange::Parse("10.0.0.0/24")));
  EXPECT_EQ(set.Missing(*AddressRange::Parse("10.0.0.0/23")).at(0).ToString(), "10.0.1.0/24");
  EXPECT_FALSE(AddressRange::Parse("10.0.0.0/33"));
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

TEST(Rules, NeedACatalog) {
  pb::Map map = ShopMap();
  map.clear_catalog();
  const query::Graph graph = GraphOf(map);
  const Perimeter perimeter(graph, {.services = {"orders"}});
  EXPECT_EQ(perimeter.Answer().crossing_size(), 4);
  EXPECT_THAT([&] { Firewall{perimeter}; }, ThrowsMessage<Error>(HasSubstr("--catalog")));
}

TEST(Suggestions, FindCliquesThatShareAHub) {
  pb::Map map;
  for (const char team : {'a', 'b', 'c', 'd'}) {
    for (int i = 0; i < 5; ++i) {
      for (int j = 0; j < i; ++j)
        query::AddEdge(map, fmt::format("{}{}", team, i), fmt::format("{}{}", team, j));
    }
    query::AddEdge(map, fmt::format("{}0", team), "hub");
  }
  const query::Graph graph = GraphOf(map);
  const pb::PerimeterSuggestions answer = SuggestPerimeters(graph, 3);
  ASSERT_EQ(answer.suggestions_size(), 3);
  for (const auto& suggestion : answer.suggestions()) {
    EXPECT_EQ(suggestion.internal_edges(), 10u);
    EXPECT_EQ(Perimeter(graph, {.around = {suggestion.around()}}).Answer().internal_edges(), 10u);
    EXPECT_EQ(suggestion.edges_in() + suggestion.edges_out(), 1u);
  }
}

}  // namespace
}  // namespace ripplemap::perimeter

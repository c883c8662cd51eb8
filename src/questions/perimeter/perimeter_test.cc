#include "questions/perimeter/perimeter.h"

#include <gmock/gmock.h>
#include <yaml-cpp/yaml.h>

#include "plumbing/base/error.h"
#include "questions/perimeter/firewall.h"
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

class PerimeterTest : public testing::Test {
 protected:
  bool Blocks(const Request& request, const char* client, const char* server, uint16_t port) const {
    const Perimeter perimeter(graph_, request);
    const traffic::Traffic traffic = {{{{*Address::Parse(client), *Address::Parse(server), port}, 1}}};
    return Firewall(perimeter).DryRun(traffic).blocked_connections() == 1;
  }

  const query::Graph graph_ = GraphOf(ShopMap());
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
    EXPECT_THAT(rules, HasSubstr("# Allowed without proof (udp): edge1"));
  }
}

TEST_F(PerimeterTest, EgressSparesHostsThatAreSharedWithTheOutside) {
  const Request request = {.services = {"orders"}, .egress = true};
  EXPECT_TRUE(Blocks(request, "10.0.0.2", "10.0.0.1", 80));
  EXPECT_FALSE(Blocks(request, "10.0.0.2", "10.0.0.4", 8002));
  EXPECT_FALSE(Blocks(request, "10.0.1.2", "10.0.0.1", 80));
}

TEST_F(PerimeterTest, PoliciesLeaveOtherPortsOpen) {
  const Perimeter perimeter(graph_, {.services = {"ledger"}});
  const YAML::Node ingress = YAML::Load(ToNetworkPolicies(perimeter, "p", "app"))["spec"]["ingress"];
  EXPECT_THAT(
      ingress[0]["from"][0]["podSelector"]["matchExpressions"][0]["values"].as<std::vector<std::string>>(),
      ElementsAre("auth", "ledger", "orders"));
  EXPECT_EQ(ingress[0]["from"][1]["ipBlock"]["cidr"].Scalar(), "10.0.0.3/32");
  EXPECT_EQ(ingress[0]["ports"][0]["port"].Scalar(), "5432");
  EXPECT_FALSE(ingress[1]["from"]);
  EXPECT_EQ(ingress[1]["ports"][2]["endPort"].Scalar(), "5431");
  EXPECT_EQ(ingress[1]["ports"][3]["port"].Scalar(), "5433");
}

TEST(Rules, AHostThatSentNoRecordsIsAdmittedOrNamed) {
  pb::Map map = ShopMap();
  map.add_unheard_hosts("edge1");
  const query::Graph graph = GraphOf(map);
  const traffic::Traffic call = {{{{*Address::Parse("10.0.0.1"), *Address::Parse("10.0.1.1"), 5432}, 1}}};
  for (const bool strict : {false, true}) {
    const Perimeter perimeter(graph, {.services = {"ledger"}, .strict = strict});
    const Firewall firewall(perimeter);
    EXPECT_EQ(firewall.DryRun(call).blocked_connections() == 1, strict);
    EXPECT_THAT(firewall.ToNftables("p"),
                HasSubstr(fmt::format("{} without proof (unheard): edge1", strict ? "BLOCKED" : "Allowed")));
  }
  EXPECT_THAT(Perimeter(graph, {.services = {"web"}, .egress = true}).Preamble(),
              testing::Contains("BLOCKED without proof (unheard): edge1 -> any other server"));
}

TEST(Rules, TheUnknownClientsOfAnUnheardHostInsideAreNamedAsBlocked) {
  pb::Map map = ShopMap();
  map.add_unheard_hosts("edge1");
  const query::Graph graph = GraphOf(map);
  const auto warns =
      testing::Contains("BLOCKED without proof (unheard): any client outside the catalog -> edge1");
  EXPECT_THAT(Perimeter(graph, {.services = {"web"}}).Preamble(), warns);
  EXPECT_THAT(Perimeter(graph, {.services = {"ledger"}}).Preamble(), testing::Not(warns));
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

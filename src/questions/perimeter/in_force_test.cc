#include "questions/perimeter/in_force.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "questions/perimeter/test_fixture.h"

namespace ripplemap::perimeter {
namespace {

using query::GraphOf;
using query::ShopMap;
using testing::ElementsAre;

pb::Perimeter Compare(const Perimeter& after, const std::string& in_force, const std::string& name = "p") {
  return Answer(after, {.name = name, .pod_label = "app", .against = in_force});
}

Names Added(const Perimeter& after, const std::string& in_force) {
  const pb::Perimeter::Comparison comparison = Compare(after, in_force).comparison();
  Names peers;
  for (const auto& change : comparison.changes()) {
    if (change.change() == "added") peers.push_back(change.peer());
  }
  return peers;
}

TEST_F(PerimeterTest, AComparisonNamesEachClientThatComesOrGoes) {
  const Perimeter before(graph_, {.services = {"ledger"}});
  pb::Map map = ShopMap();
  map.mutable_unexplained()->DeleteSubrange(0, 1);
  AddOutsider(map, "203.0.113.5");
  const query::Graph graph = GraphOf(map);
  const auto changes = [](const Perimeter& after, const std::string& in_force) {
    const pb::Perimeter::Comparison comparison = Compare(after, in_force).comparison();
    Names lines;
    for (const auto& c : comparison.changes())
      lines.push_back(fmt::format("{} {} {}", c.change(), c.service(), c.peer()));
    return lines;
  };
  for (const std::string& rules : {RulesOf(before), PoliciesOf(before)}) {
    EXPECT_THAT(changes(before, rules), testing::IsEmpty());
    EXPECT_THAT(changes(Perimeter(graph, before.request()), rules),
                ElementsAre("added ledger 203.0.113.5", "dropped ledger 10.0.0.3 (cron1)"));
    EXPECT_THAT(changes(before, absl::StrReplaceAll(rules, {{"192.0.2.9", "192.0.2.10"}})),
                testing::Contains("added ledger 192.0.2.9"));
    EXPECT_THAT(changes(Perimeter(graph_, {.services = {"web"}}), rules),
                testing::Contains("added ledger everyone else"));
    EXPECT_THROW(Compare(before, rules, "other"), Error);
  }
}

TEST_F(PerimeterTest, AComparisonSeesEgressLimitsLifted) {
  const Request request = {.services = {"web"}, .egress = true};
  const std::string before = RulesOf(Perimeter(graph_, request));
  pb::Map map = ShopMap();
  map.mutable_catalog()->mutable_services(5)->add_hosts("edge1");
  EXPECT_THAT(Added(Perimeter(GraphOf(map), request), before), testing::Contains("ledger, from edge1"));
}

TEST_F(PerimeterTest, AComparisonReadsRulesAddedByHandOrRefusesThem) {
  const Perimeter perimeter(graph_, {.services = {"ledger"}});
  const auto with = [&](const std::string& rule) {
    const std::string head = "chain service_2 {\n";
    return absl::StrReplaceAll(RulesOf(perimeter), {{head, head + rule + "\n"}});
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

TEST_F(PerimeterTest, AComparisonTakesEachHostsOwnRulesAndNamesTheHostsThatItLacks) {
  Request request = {.services = {"ledger", "web"}, .egress = true};
  const auto file_of = [&](const char* host) {
    return Write(graph_, {.request = request, .name = "p", .hosts = {host}}, "nftables").text;
  };
  const std::string db = file_of("db1"), both = db + file_of("edge1");
  const pb::Perimeter same = Compare(Perimeter(graph_, request), both);
  EXPECT_THAT(same.comparison().changes(), testing::IsEmpty());
  EXPECT_THAT(same.warnings(), testing::IsEmpty());
  request.reviewed = {"address 203.0.113.5 -> ledger", "address 203.0.113.6 -> web"};
  const Perimeter wider(graph_, request);
  EXPECT_THAT(Added(wider, both), testing::UnorderedElementsAre("203.0.113.5", "203.0.113.6"));
  EXPECT_THAT(Added(wider, db), ElementsAre("203.0.113.5"));
  EXPECT_THAT(Compare(wider, db).warnings(), ElementsAre(testing::StartsWith("NOT COMPARED")));
}

TEST_F(PerimeterTest, AComparisonKeepsAPolicysPeersPortsAndPodsTogether) {
  Request request = {
      .services = {"ledger"},
      .egress = true,
      .reviewed = {"service ledger -> 192.0.2.81 port 22", "address 198.51.100.0/24 -> ledger"},
      .doubts = {{"pod"}}};
  const Perimeter perimeter(graph_, request);
  const std::string policy = PoliciesOf(perimeter);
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
                 spec["podSelector"]["matchExpressions"][0]["operator"] = "Gt";
               }),
               Error);
}

}  // namespace
}  // namespace ripplemap::perimeter

#include <gmock/gmock.h>

#include <pugixml.hpp>

#include "plumbing/base/printable.h"
#include "questions/query/browse.h"
#include "questions/query/coverage.h"
#include "questions/query/diff.h"
#include "questions/query/explanation.h"
#include "questions/query/export.h"
#include "questions/query/names.h"
#include "questions/query/overview.h"
#include "questions/query/test_maps.h"
#include "questions/query/why.h"

namespace ripplemap::query {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

pb::TestRecord StoredTest(const std::string& experiment, const std::string& outcome, int64_t at) {
  pb::TestRecord test;
  test.set_experiment(experiment);
  test.set_kind("calls");
  test.set_outcome(outcome);
  test.mutable_concluded()->set_seconds(at);
  return test;
}

TEST(Why, HistoryKeepsRemovalsAndEndsAtTheMapsVersion) {
  const Graph graph = GraphOf(ShopMap());
  const int64_t now = graph.map().published().seconds();
  const pb::Why why =
      ExplainPair(graph, "orders", "ledger",
                  {StoredTest("e-2", "confirmed", now - 1), StoredTest("later", "removed", now + 1),
                   StoredTest("gone", "removed", now - 5), StoredTest("first", "confirmed", now - 9)});
  std::vector<std::string> history;
  for (const auto& event : why.history()) history.push_back(event.experiment() + " " + event.outcome());
  EXPECT_THAT(history, ElementsAre("e-9 confirmed", "first confirmed", "gone removed", "e-2 confirmed"));
  EXPECT_EQ(why.verdict(), "orders calls ledger. The answers of orders wait for ledger.");
}

TEST(Why, SaysWhyThereIsNoDirectEdge) {
  const Graph graph = GraphOf(ShopMap());
  const auto verdict = [&](const char* from, const char* to) {
    return ExplainPair(graph, from, to, {}).verdict();
  };
  EXPECT_THAT(verdict("web", "auth"), HasSubstr("was removed"));
  EXPECT_THAT(verdict("reports", "auth"), HasSubstr("is seen to call"));
  EXPECT_THAT(verdict("web", "ledger"), HasSubstr("no direct call"));
  EXPECT_THAT(verdict("admin", "ledger"), HasSubstr("no experiment has followed"));
  EXPECT_THAT(verdict("ledger", "orders"), HasSubstr("It is orders that calls ledger"));
  EXPECT_EQ(ExplainPair(graph, "reports", "auth", {}).unknowns().untested_count(), 1u);
}

TEST(Diff, TellsARemovalByTestFromAnEdgeThatIsJustMissing) {
  pb::Map before = ShopMap();
  before.mutable_edges(0)->set_calls_per_request(0.1);
  before.mutable_edges(1)->set_from("reports");
  before.mutable_edges(2)->clear_waits();
  before.mutable_edges(3)->set_stale(false);
  AddEdge(before, "web", "auth");
  const pb::Diff diff = FindDiff(GraphOf(before), GraphOf(ShopMap()));
  std::vector<std::string> changes;
  for (const auto& c : diff.changes())
    changes.push_back(fmt::format("{} {}>{} {}", c.change(), c.from(), c.to(), c.experiment()));
  EXPECT_THAT(changes,
              ElementsAre("removed web>auth e-7", "missing reports>ledger e-2", "added orders>ledger e-2",
                          "waits orders>auth e-a", "stale admin>orders e-4", "rate web>orders e-1"));
  EXPECT_EQ(FindDiff(GraphOf(ShopMap()), GraphOf(ShopMap())).change_count(), 0u);
}

std::vector<std::string> ChangesBetween(const pb::Map& before, const pb::Map& after) {
  const pb::Diff diff = FindDiff(GraphOf(before), GraphOf(after));
  std::vector<std::string> changes;
  for (const auto& c : diff.changes())
    changes.push_back(fmt::format("{} {}>{} {}", c.change(), c.from(), c.to(), c.kind()));
  EXPECT_EQ(diff.change_count(), changes.size());
  return changes;
}

pb::Map WithNewCalls(pb::Map map) {
  for (const char* host : {"app1", "app2"}) AddSeen(map, "auth", "reports").set_host(host);
  pb::Unexplained& outside = AddSeen(map, "auth", "");
  outside.set_server_address("203.0.113.9");
  outside.set_port(443);
  AddSeen(map, "", "auth").set_client_address("198.51.100.7");
  return map;
}

TEST(Diff, ListsEachCallThatIsOnlySeenOnce) {
  const pb::Map after = WithNewCalls(ShopMap());
  EXPECT_THAT(ChangesBetween(ShopMap(), after),
              ElementsAre("seen auth>reports seen", "seen auth>203.0.113.9 port 443 server",
                          "seen address 198.51.100.7>auth client"));
  EXPECT_THAT(ChangesBetween(after, ShopMap()), testing::Contains("unseen auth>reports seen"));
  const pb::Diff cut = FindDiff(GraphOf(ShopMap()), GraphOf(after), 1);
  EXPECT_EQ(cut.change_count(), 3);
  EXPECT_EQ(cut.changes_size(), 1);
}

TEST(Diff, AProofIsOneChangeWhetherOrNotItsCallWasSeen) {
  pb::Map seen = ShopMap();
  AddSeen(seen, "auth", "reports");
  pb::Map proved = ShopMap();
  for (const char* kind : {"calls", "reaches"}) AddEdge(proved, "auth", "reports", kind);
  for (const pb::Map& before : {ShopMap(), seen})
    EXPECT_THAT(ChangesBetween(before, proved), ElementsAre("added auth>reports calls"));
  EXPECT_THAT(ChangesBetween(proved, seen), ElementsAre("missing auth>reports calls"));
}

TEST(Export, HasEachSeenCallOnceWithBothItsEnds) {
  const Graph graph = GraphOf(WithNewCalls(ShopMap()));
  pugi::xml_document document;
  ASSERT_TRUE(document.load_string(ToGraphMl(graph, kDefaultExportKinds).c_str()));
  EXPECT_EQ(document.select_nodes("//edge[@source='auth' and @target='reports']").size(), 1);
  EXPECT_EQ(document.select_nodes("//edge[not(@source=//node/@id) or not(@target=//node/@id)]").size(), 0);
  EXPECT_THAT(ToDot(graph, kDefaultExportKinds), HasSubstr(R"("auth" -> "203.0.113.9 port 443" [kind=seen)"));
  EXPECT_THAT(ToDot(graph, std::vector<std::string>{"calls"}), testing::Not(HasSubstr("kind=seen")));
}

TEST(Coverage, CountsAllButListsTheWeightiestWithARemedy) {
  const pb::Coverage coverage = FindCoverage(GraphOf(ShopMap()), 1);
  EXPECT_EQ(coverage.calls(), 4u);
  EXPECT_EQ(coverage.waits(), 3u);
  EXPECT_EQ(coverage.seen(), 1u);
  EXPECT_DOUBLE_EQ(coverage.explained_share(), 170 / 173.5);
  EXPECT_EQ(coverage.unexplained_count(), 5u);
  ASSERT_EQ(coverage.unexplained_size(), 1);
  EXPECT_EQ(coverage.unexplained(0).host(), "cron1");
  EXPECT_THAT(coverage.unexplained(0).remedy(), HasSubstr("catalog discover"));
}

TEST(Coverage, SaysWhenMoreTimeWontHelp) {
  pb::Map map = ShopMap();
  EXPECT_EQ(FindCoverage(GraphOf(map)).provable_count(), 1u);
  (*map.mutable_requests_per_s())["auth"] = 0.5;
  const pb::Coverage coverage = FindCoverage(GraphOf(map));
  EXPECT_EQ(coverage.provable_count(), 0u);
  EXPECT_EQ(coverage.obstacles(1).reason(), "neither end can be tested");
  EXPECT_EQ(coverage.obstacles(1).example(), "reports on app2 -> auth");
}

TEST(Why, ExplainsTestsOfBothFormats) {
  pb::TestRecord test = StoredTest("e", "confirmed", 0);
  test.set_from("orders");
  test.set_to("ledger");
  test.set_kind("waits");
  test.set_statistic(26);
  test.add_parts()->set_name("a weak part");
  test.add_parts()->set_name("holding replies moves answers");
  test.mutable_parts(1)->set_statistic(27);
  test.set_format(2);
  EXPECT_THAT(ExplainTest(test),
              testing::AllOf(HasSubstr("the answers of orders came later"),
                             HasSubstr("is that holding replies moves answers."), HasSubstr("10^11 ")));
  test.set_outcome("removed");
  EXPECT_THAT(ExplainTest(test), HasSubstr("A day or more"));
  test.set_format(1);
  EXPECT_THAT(ExplainTest(test), HasSubstr("no longer moved"));
}

TEST(Search, RanksPrefixesBeforeSubstrings) {
  const pb::SearchResults results = Search(GraphOf(ShopMap()), "E", 3);
  std::vector<std::string> found;
  for (const auto& match : results.matches()) found.push_back(match.type() + " " + match.name());
  EXPECT_THAT(found, ElementsAre("host edge1", "site east", "service web"));
}

TEST(Overview, CountsCallsWithinAndBetweenGroups) {
  const pb::Overview overview = ViewOverview(GraphOf(ShopMap()), "label:team");
  ASSERT_EQ(overview.groups_size(), 3);
  EXPECT_THAT(overview.groups(2).services(), ElementsAre("ledger", "orders"));
  EXPECT_EQ(overview.groups(2).internal_edges(), 1u);
  EXPECT_EQ(overview.groups(overview.links(0).from()).name(), "front");
  EXPECT_EQ(overview.links(0).edges(), 2u);
  EXPECT_EQ(overview.links(0).waits(), 1u);
}

TEST(Overview, ALargeMapWithoutLabelsIsGroupedByItsCalls) {
  pb::Map map;
  for (int i = 0; i < 100; ++i) AddEdge(map, std::to_string(i), i % 2 ? "odd" : "even");
  const pb::Overview overview = ViewOverview(GraphOf(map), "");
  ASSERT_EQ(overview.groups_size(), 2);
  EXPECT_EQ(overview.groups(0).name(), "even & co");
  EXPECT_EQ(overview.groups(0).internal_edges(), 50u);
}

TEST(Printable, EscapesWhatWouldActOnTheTerminalAndNothingElse) {
  EXPECT_EQ(Printable("a\n\x1b\xff\u009b\xe2\x80\xae"
                      "é服"),
            R"(a\x0a\x1b\xff\u009b\u202eé服)");  // NOLINT(misc-misleading-bidirectional)
}

TEST(Printable, EscapesWhatBreaksALineOfYamlOrIsNotXml) {
  const std::string name = "a\u0085\u2028\u2029\uffff";
  const std::string escaped = R"(a\u0085\u2028\u2029\uffff)";
  EXPECT_EQ(Printable(name), escaped);
  pb::Map map;
  AddEdge(map, name, "b");
  EXPECT_THAT(ToJson(map), HasSubstr(escaped));
  EXPECT_THAT(ToGraphMl(GraphOf(map), {}), HasSubstr(escaped));
}

TEST(Staleness, AStaleWaitIsShownAsOne) {
  pb::Map map = ShopMap();
  map.mutable_edges(0)->mutable_waits()->set_stale(true);
  const Graph graph = GraphOf(map);
  EXPECT_THAT(ExplainPair(graph, "web", "orders", {}).verdict(), HasSubstr("wait is stale"));
  const pb::Diff diff = FindDiff(GraphOf(ShopMap()), graph);
  ASSERT_EQ(diff.changes_size(), 1);
  EXPECT_EQ(diff.changes(0).change() + " " + diff.changes(0).kind(), "stale waits");
  map.mutable_edges(0)->clear_waits();
  EXPECT_EQ(FindDiff(graph, GraphOf(map)).changes().at(0).change(), "missing");
}

TEST(Staleness, ATestOlderThanAnEdgesProofDidNotRemoveIt) {
  pb::Map proved_again = ShopMap();
  *AddEdge(proved_again, "web", "auth").mutable_last_confirmed() = proved_again.published();
  EXPECT_EQ(FindDiff(GraphOf(proved_again), GraphOf(ShopMap())).changes().at(0).change(), "missing");
}

TEST(Replicas, ACallBetweenThemIsSeen) {
  pb::Map map = ShopMap();
  AddSeen(map, "orders", "orders");
  EXPECT_THAT(ExplainPair(GraphOf(map), "orders", "orders", {}).verdict(), HasSubstr("is seen to call"));
}

TEST(Export, NamesStayText) {
  const std::string name = "a\" -> <b>&amp;\\";
  pb::Map map;
  AddEdge(map, name, "z\n");
  const std::vector<std::string> kinds = {"calls"};
  EXPECT_THAT(ToDot(GraphOf(map), kinds), HasSubstr(R"("a\" -> <b>&amp;\\" -> "z\\x0a")"));
  pugi::xml_document document;
  ASSERT_TRUE(document.load_string(ToGraphMl(GraphOf(map), kinds).c_str()));
  EXPECT_EQ(document.select_node("//edge").node().attribute("source").value(), name);
}

}  // namespace
}  // namespace ripplemap::query

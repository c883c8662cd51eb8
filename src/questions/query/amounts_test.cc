// Figures are right, or say that they are unknown.
#include <gmock/gmock.h>

#include "questions/query/blast_radius.h"
#include "questions/query/dependencies.h"
#include "questions/query/test_maps.h"

namespace ripplemap::query {
namespace {

using Hit = pb::BlastRadius::Hit;
using testing::Contains;
using testing::HasSubstr;

Hit RowOf(const pb::Map& map, const std::string& service, const std::string& failed) {
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(map), {.names = {failed}, .slow_ms = 100});
  const auto row = std::ranges::find(answer.affected(), service, &Hit::service);
  return row == answer.affected().end() ? Hit() : *row;
}

TEST(Amounts, AnUnknownRateIsNeitherNoneNorOneCall) {
  pb::Map map;
  AddSeen(map, "shop", "seen");
  AddEdge(map, "shop", "proved");
  AddCallTo(map, "shop", "192.0.2.1", 443);
  for (const double requests_per_s : {0, 20}) {
    (*map.mutable_requests_per_s())["shop"] = requests_per_s;
    for (const char* callee : {"seen", "proved", "192.0.2.1"}) {
      const Hit row = RowOf(map, "shop", callee);
      EXPECT_FALSE(row.has_estimated_share() || row.has_estimated_gain() || row.has_slower_ms()) << callee;
      EXPECT_EQ(row.words().share() + row.words().gain() + row.words().slower(), "???") << callee;
    }
  }
}

TEST(Amounts, CountsThatAreTooFewAddUpToARate) {
  pb::Map map;
  (*map.mutable_requests_per_s())["shop"] = 20;
  for (int i = 0; i < 200; ++i) {
    pb::FewCalls& few = *AddCallTo(map, "shop", fmt::format("192.0.2.{}", i), 443).mutable_few_calls();
    few.set_count(3);
    few.set_whole(true);
  }
  EXPECT_NEAR(RowOf(map, "shop", "192.0.2.0/24").slower_ms(), 50, 1);
  EXPECT_EQ(RowOf(map, "shop", "192.0.2.0/24").words().share(), "~50%, up to 100%");
  EXPECT_EQ(RowOf(map, "shop", "192.0.2.1").words().share(), "up to 0.79%");
  map.mutable_unexplained(0)->clear_few_calls();
  EXPECT_EQ(RowOf(map, "shop", "192.0.2.0/24").words().gain(), "?");
}

TEST(Amounts, AShareIsNotMeasuredWhileAnotherPathMayWait) {
  pb::Map map;
  *map.mutable_catalog() = ShopMap().catalog();
  map.mutable_requests_per_s()->insert({{"web", 100}, {"orders", 80}});
  AddWait(map, "web", "ledger", 0.2);
  EXPECT_EQ(RowOf(map, "web", "ledger").words().share(), "20%");

  pb::Map through_service = map;
  AddSeen(through_service, "web", "orders").set_requests_per_s(80);
  AddWait(through_service, "orders", "ledger", 1);
  pb::Map through_relay = map;
  AddCallTo(through_relay, "web", "10.0.0.3", 6432).set_requests_per_s(80);
  pb::Unexplained& relayed = AddSeen(through_relay, "", "ledger");
  relayed.set_host("cron1");
  relayed.set_requests_per_s(80);
  for (const pb::Map& more : {through_service, through_relay}) {
    for (const Hit& row :
         {RowOf(more, "web", "ledger"), FindDependencies(GraphOf(more), "web").dependencies(0)}) {
      EXPECT_FALSE(row.has_share());
      EXPECT_EQ(row.words().share(), "20 to 100%");
    }
  }
}

TEST(Amounts, AHostsShareOfInstancesIsNoMeasurement) {
  EXPECT_EQ(RowOf(ShopMap(), "web", "orders").words().share(), "50%");
  EXPECT_EQ(RowOf(ShopMap(), "web", "app1").words().share(), "~25%, up to 50%");
}

TEST(Amounts, AnEntryPointStaysOneWhileRatesAreUnknown) {
  pb::Map map;
  AddSeen(map, "", "web").set_client_address("192.0.2.9");
  AddEdge(map, "web", "db");
  EXPECT_THAT(FindBlastRadius(GraphOf(map), "db").summary(), Contains("Entry points hit: web (possible)."));
}

TEST(Amounts, NoCallIsDeniedOfASilentHost) {
  pb::Map map;
  *map.mutable_catalog() = ShopMap().catalog();
  map.add_silent_hosts("edge1");
  const Graph graph = GraphOf(map);
  EXPECT_THAT(FindDependencies(graph, "web").summary(), Contains(HasSubstr("1 silent host (edge1)")));
  EXPECT_THAT(FindDependencies(graph, "auth").summary(), Contains(HasSubstr("no record of a call")));
}

}  // namespace
}  // namespace ripplemap::query

#include "questions/query/dependencies.h"

#include <gmock/gmock.h>

#include "questions/query/test_maps.h"

namespace ripplemap::query {
namespace {

TEST(Dependencies, AreRankedByTheWaitsOfOneRequest) {
  pb::Map map = ShopMap();
  map.mutable_edges(2)->mutable_waits()->set_share(1);  // every order calls `auth`
  EXPECT_THAT(FindDependencies(GraphOf(WithGains(map)), "web").summary(),
              testing::IsSupersetOf(
                  {"Services: 1 measured, 2 inferred.", "It waits most often for: auth, orders, ledger."}));
}

TEST(Dependencies, ADeclaredCallIsFollowedAndNeverProved) {
  pb::Map map = ShopMap();
  for (const auto& [from, to] : {std::pair("ledger", "auth"), {"orders", "auth"}, {"ledger", "atuh"}}) {
    pb::Catalog::DeclaredCall& call = *map.mutable_catalog()->add_declared();
    call.set_from(from);
    call.set_to(to);
  }
  const Graph graph = GraphOf(map);
  const pb::Dependencies answer = FindDependencies(graph, "ledger");
  ASSERT_EQ(answer.dependencies_size(), 1);
  EXPECT_EQ(answer.dependencies(0).service(), "auth");
  EXPECT_EQ(answer.dependencies(0).basis(), "possible");
  EXPECT_EQ(answer.dependencies(0).dependence(), "declared");
  EXPECT_THAT(answer.unknowns().warnings(), testing::Contains(testing::HasSubstr("ledger calls atuh")));
  EXPECT_THAT(graph.Callees(graph.Find("ledger")), testing::IsEmpty()) << "it is no seen call";
  const pb::Dependencies of_orders = FindDependencies(graph, "orders");
  for (const pb::BlastRadius::Hit& hit : of_orders.dependencies())
    EXPECT_NE(hit.dependence(), "declared") << "what is proved stays so";
}

TEST(Dependencies, TheTimeOfACalleeIsThatOfAllCallsToIt) {
  const Graph graph = GraphOf(ShopMap());
  pb::HealthCounts health;
  const auto time = [&](const char* from, const char* to, double per_s, double ms) {
    const double in_a_day = per_s * kDay / kSecond;
    pb::HealthCounts::Edge& edge = *health.add_edges();
    edge.set_caller(graph.Find(from));
    edge.set_callee(graph.Find(to));
    edge.mutable_now()->add_buckets(std::lround(in_a_day));
    edge.mutable_now()->set_latency_s(in_a_day * ms / 1000);
  };
  time("web", "orders", 50, 12);
  time("orders", "auth", 100, 3);
  time("orders", "ledger", 20, 10);
  pb::Dependencies answer = FindDependencies(graph, "orders");
  AddTimes(graph, health, kNoLimit, answer);
  EXPECT_THAT(answer.summary(),
              testing::Contains("A request takes 12 ms. Its calls: auth (6 ms), ledger (4 ms)."));

  health.clear_edges();
  time("admin", "orders", 1, 0.5);
  time("orders", "auth", 100, 3);
  time("orders", "ledger", 2, 10);
  answer = FindDependencies(graph, "orders");
  AddTimes(graph, health, kNoLimit, answer);
  EXPECT_THAT(answer.summary(), testing::Contains("A request's calls: auth (6 ms).")) << "few are timed";
  EXPECT_THAT(answer.unknowns().warnings(), testing::Contains("The time of its calls to ledger is unknown."));
}

}  // namespace
}  // namespace ripplemap::query

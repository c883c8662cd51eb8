#include "questions/query/dependencies.h"

#include <gmock/gmock.h>

#include "questions/query/test_maps.h"

namespace ripplemap::query {
namespace {

TEST(Dependencies, AreRankedByTheWaitsOfOneRequest) {
  EXPECT_THAT(FindDependencies(GraphOf(WithGains(ShopMap())), "web").summary(),
              testing::IsSupersetOf(
                  {"Services: 1 measured, 2 inferred.",
                   "It waits most often for: auth (gain ~1), orders (gain ~0.5), ledger (gain ~0.2)."}));
}

TEST(Dependencies, TheTimeOfACalleeIsThatOfAllCallsToIt) {
  const Graph graph = GraphOf(ShopMap());
  pb::HealthCounts health;
  const auto time = [&](const char* from, const char* to, double ms) {
    pb::HealthCounts::Edge& edge = *health.add_edges();
    edge.set_caller(graph.Find(from));
    edge.set_callee(graph.Find(to));
    edge.mutable_now()->add_buckets(1000);
    edge.mutable_now()->set_latency_s(ms);
  };
  time("web", "orders", 12);
  time("orders", "auth", 3);
  time("orders", "ledger", 10);
  pb::Dependencies answer = FindDependencies(graph, "orders");
  AddTimes(graph, health, kNoLimit, answer);
  EXPECT_THAT(answer.summary(),
              testing::Contains("A request takes 12 ms. Its calls: auth (6 ms), ledger (4 ms)."));
}

}  // namespace
}  // namespace ripplemap::query

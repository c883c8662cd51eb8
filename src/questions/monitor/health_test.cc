#include "questions/monitor/health.h"

#include <gmock/gmock.h>

#include "questions/query/saved_maps.h"
#include "questions/query/test_maps.h"

namespace ripplemap::monitor {
namespace {

struct CountingMaps : query::SavedMaps {
  CountingMaps() : SavedMaps({query::ShopMap()}, {}) {}
  pb::HealthCounts GetHealth(const pb::HealthRequest& /*request*/) override { return counts; }

  pb::HealthCounts counts;
};

TEST(FindHealth, SaysSoIfItHasFewerEdgesThanTheMapHasBusyCalls) {
  CountingMaps cluster;
  const query::Graph graph(cluster.GetMap(kNewestVersion));
  const auto warns = testing::Contains(testing::HasSubstr("some edges are missing"));
  for (const std::string service : {"", "orders"}) {
    for (const uint32_t counted : {0, 1}) {
      cluster.counts.set_edge_count(counted);
      EXPECT_THAT(FindHealth(cluster, graph, service, 10).notes(), warns);
    }
    cluster.counts.set_edge_count(100);
    EXPECT_THAT(FindHealth(cluster, graph, service, 10).notes(), testing::Not(warns));
  }
}

TEST(FindHealth, RefusalsThatMayBeACallersAreUnknownAndNoted) {
  CountingMaps cluster;
  const query::Graph graph(cluster.GetMap(kNewestVersion));
  pb::HealthCounts::Edge& edge = *cluster.counts.add_edges();
  edge.mutable_now()->set_requests(1000);
  EXPECT_TRUE(FindHealth(cluster, graph, "", 10).edges(0).now().has_refusals_per_s());
  edge.mutable_now()->set_unsure_refusals(10);
  edge.set_failing(true);
  const pb::Health health = FindHealth(cluster, graph, "", 10);
  EXPECT_TRUE(health.edges(0).now().has_requests_per_s());
  EXPECT_FALSE(health.edges(0).now().has_refusals_per_s());
  EXPECT_THAT(health.notes(), testing::Contains(testing::HasSubstr("failing")));
  edge.mutable_now()->set_unsure_requests(100);
  EXPECT_FALSE(FindHealth(cluster, graph, "", 10).edges(0).has_now());
}

}  // namespace
}  // namespace ripplemap::monitor

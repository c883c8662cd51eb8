#include "roles/controller/server/gather_health.h"

#include <gtest/gtest.h>

namespace ripplemap::controller {
namespace {

TEST(JoinHealth, TakesEachShardFromItsNewestGrantAndSaysWhichAreMissing) {
  pb::ShardsHealth all;
  const auto add = [&](uint64_t term, uint64_t grant, uint32_t shard, uint64_t requests) {
    pb::ShardsHealth::Part& part = *all.add_parts();
    part.set_term(term);
    part.set_grant(grant);
    part.set_shard(shard);
    part.set_shards(3);
    part.mutable_counts()->set_edge_count(1);
    part.mutable_counts()->add_edges()->mutable_day()->set_requests(requests);
  };
  pb::HealthRequest request;
  request.set_limit(1);
  EXPECT_THROW(JoinHealth(request, all), Unavailable);
  add(2, 1, 0, 900);
  add(2, 3, 0, 10);
  add(2, 2, 1, 20);
  add(1, 9, 2, 800);
  const pb::HealthCounts joined = JoinHealth(request, all);
  EXPECT_EQ(joined.edge_count(), 2);
  EXPECT_EQ(joined.shards_missing(), 1);
  ASSERT_EQ(joined.edges_size(), 1);
  EXPECT_EQ(joined.edges(0).day().requests(), 20);
}

}  // namespace
}  // namespace ripplemap::controller

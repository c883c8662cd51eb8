// A random scene that once got a false dependency from flow records.
#include "tests/engine/closed_loop.h"
#include "tests/engine/sharded_method.h"

namespace ripplemesh {
namespace {

TEST(FlowRecords, GiveNoDependencyForACallThatNobodyAwaits) {
  Mesh mesh = Load("tests/engine/flows-in-step.json");
  for (Host& host : mesh.hosts) host.sensor = ripplemap::Sensor::kConnections;
  bool claimed = false;
  for (uint64_t seed = 1; seed <= 8 && !claimed; ++seed) {
    ShardedMethod method(std::make_shared<const ripplemap::Catalog>(MeshCatalog(mesh)), 1);
    sim::Simulate(mesh, method, {.seconds = 10 * kMinute, .traffic = {.seed = seed}},
                  [&](const sim::Publication& round) {
                    if (!round.map) return;
                    for (const pb::Edge& edge : round.map->edges())
                      claimed |= Describe(edge) == "b depends c";
                  });
  }
  EXPECT_FALSE(claimed);
}

}  // namespace
}  // namespace ripplemesh

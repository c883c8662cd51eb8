// The engine in a closed loop, where callers hold the replies of hosts that have no agent.
#include <gmock/gmock.h>

#include "tests/engine/closed_loop.h"

namespace ripplemesh {
namespace {

using testing::ElementsAre;

Mesh ChainWithAgentlessStores() {
  Mesh mesh = Load("tests/engine/chain.json");
  mesh.hosts.push_back({.name = "managed", .agent = false});
  for (Service& service : mesh.services) {
    if (service.name == "disk" || service.name == "audit") service.hosts = {3};
  }
  return mesh;
}

TEST(NoAgent, WaitsAndDependenciesAreProvedByTheCallersHolds) {
  const Outcome outcome = MapTruthfully(ChainWithAgentlessStores(), 20 * kMinute);
  std::set<std::string> waits;
  for (const pb::Edge& edge : outcome.map.edges()) {
    if (edge.has_waits()) waits.insert(Describe(edge));
  }
  EXPECT_THAT(outcome.Edges("calls"), testing::Contains("front calls audit"));
  EXPECT_THAT(waits, ElementsAre("front calls orders", "orders calls store", "store calls disk"));
  EXPECT_THAT(outcome.Edges("depends"), testing::IsSupersetOf({"store depends disk", "front depends disk"}));
}

TEST(NoAgent, APlaceboProvesNothing) {
  EXPECT_THAT(MapTruthfully(ChainWithAgentlessStores(), 20 * kMinute, {.placebo = true}).map.edges(),
              testing::IsEmpty());
}

TEST(NoAgent, NoTrapCatchesHoldsAtCallers) {
  for (const char* file : {"meshes/traps.json", "meshes/wait-traps.json"}) {
    Mesh mesh = Load(file);
    for (size_t host = 0; host < mesh.hosts.size(); host += 3) mesh.hosts[host].agent = false;
    EXPECT_GT(MapTruthfully(mesh, 10 * kMinute).map.edges_size(), 0);
  }
}

}  // namespace
}  // namespace ripplemesh

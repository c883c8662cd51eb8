// The whole engine in a closed loop with simulated traffic. Every version of the map is scored.
#include <gmock/gmock.h>

#include <cmath>
#include <set>
#include <string>

#include "mesh/generate/generate.h"
#include "tests/engine/closed_loop.h"

namespace ripplemesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(EngineTest, FallsIntoNoTrap) {
  EXPECT_GT(MapTruthfully(Load("meshes/traps.json"), 20 * kMinute).score.due_recall.value(), 0.7);
}

TEST(EngineTest, FallsIntoNoHardTrap) {
  EXPECT_GT(MapTruthfully(Load("meshes/hard-traps.json"), 20 * kMinute).map.edges_size(), 0);
}

TEST(EngineTest, FallsIntoNoTrapForChains) {
  EXPECT_GT(MapTruthfully(Load("meshes/chain-traps.json"), 15 * kMinute).map.edges_size(), 0);
}

TEST(EngineTest, NoSmallLeakAddsUpToAProof) {
  const Mesh mesh = Load("meshes/long-traps.json");
  for (const uint64_t seed : {1, 3})
    EXPECT_GT(MapTruthfully(mesh, 100 * kMinute, {.seed = seed, .threads = 2}).map.edges_size(), 0);
}

TEST(EngineTest, ClaimsNothingWithoutDependencies) {
  const Outcome outcome = MapTruthfully(Load("meshes/no-dependencies.json"), 4 * kMinute);
  EXPECT_THAT(outcome.map.edges(), IsEmpty());
  EXPECT_THAT(outcome.map.unexplained(), testing::Not(IsEmpty()));
}

TEST(EngineTest, FindsNothingIfMarksHoldNothing) {
  const Outcome outcome = MapTruthfully(Load("meshes/demo.json"), 30 * kMinute, {.placebo = true});
  EXPECT_THAT(outcome.tests, IsEmpty());
  EXPECT_THAT(outcome.map.unresolved(), IsEmpty());
}

TEST(EngineTest, MapsEveryCallOfTheDemo) {
  EXPECT_EQ(MapTruthfully(Load("meshes/demo.json"), 10 * kMinute).score.kinds[kCalls].recall.value(), 1);
}

TEST(EngineTest, ALookupPrecedesTheCallAndDoesNotMakeIt) {
  const Outcome outcome = MapTruthfully(Load("tests/engine/lookup.json"), 10 * kMinute);
  EXPECT_THAT(outcome.Edges("calls"), ElementsAre("front calls names", "front calls store"));
  EXPECT_THAT(outcome.Edges("precedes"), ElementsAre("names precedes store"));
}

TEST(EngineTest, ASharedGatewayLeadsEachCallerOnlyToItsOwnBackend) {
  EXPECT_THAT(MapTruthfully(Load("tests/engine/gateway.json"), 15 * kMinute).Edges("reaches"),
              ElementsAre("billing reaches gateway", "billing reaches ledger", "gateway reaches index",
                          "gateway reaches ledger", "search reaches gateway", "search reaches index"));
}

TEST(EngineTest, FollowsCallsThatAppearAndVanish) {
  const Outcome outcome = MapTruthfully(Load("meshes/churn.json"), 120 * kMinute);
  const std::set<std::string> calls = outcome.Edges("calls");
  for (const std::string scene : {"appears", "returns"})
    EXPECT_TRUE(calls.contains(scene + "-a calls " + scene + "-b")) << scene;
  for (const std::string scene : {"vanishes", "vanishes-later", "taken-over"})
    EXPECT_FALSE(calls.contains(scene + "-a calls " + scene + "-b")) << scene;
  EXPECT_TRUE(calls.contains("taken-over-n calls taken-over-b"));
  EXPECT_THAT(outcome.map.removed(), testing::SizeIs(testing::Ge(3)));
}

Mesh SmallGeneratedMesh() { return GenerateMesh({.services = 60, .hosts = 24, .rate = 10000}); }

TEST(EngineTest, ClaimsNothingFalseOfAGeneratedMesh) {
  EXPECT_GT(MapTruthfully(SmallGeneratedMesh(), 10 * kMinute).score.due_recall.value(), 0.6);
}

TEST(EngineTest, DrawsTheSameMapOnAnyNumberOfThreads) {
  const Mesh mesh = SmallGeneratedMesh();
  const pb::Map alone = MapTruthfully(mesh, 2 * kMinute, {.threads = 1}).map;
  EXPECT_GT(alone.edges_size(), 0);
  EXPECT_EQ(MapTruthfully(mesh, 2 * kMinute, {.threads = 5}).map.DebugString(), alone.DebugString());
}

TEST(EngineTest, ALowerFalseRateAsksForMoreEvidence) {
  const Mesh mesh = Load("tests/engine/lookup.json");
  const pb::Map lax = MapTruthfully(mesh, 10 * kMinute, {}, {.false_rate = 1e-3}).map;
  const pb::Map strict = MapTruthfully(mesh, 10 * kMinute, {}, {.false_rate = 1e-9}).map;
  ASSERT_GT(lax.edges_size(), 0);
  ASSERT_GT(strict.edges_size(), 0);
  EXPECT_EQ(strict.false_rate(), 1e-9);
  EXPECT_NEAR(strict.edges(0).threshold() - lax.edges(0).threshold(), std::log(1e6), 2);
}

}  // namespace
}  // namespace ripplemesh

// The whole engine in a closed loop with simulated traffic. Every version of the map is scored.
#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <set>
#include <string>

#include "engine/stats/recompute.h"
#include "mesh/generate/generate.h"
#include "mesh/model/mesh_catalog.h"
#include "mesh/model/mesh_file.h"
#include "mesh/sim/loop/simulation.h"
#include "mesh/sim/method/engine_method.h"
#include "mesh/sim/report/scoreboard.h"

namespace ripplemesh {
namespace {

namespace pb = ripplemap::pb;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr double kMinute = 60;

Mesh Load(const std::string& path) { return LoadMesh(std::string(SOURCE_DIR) + "/" + path); }

std::string Describe(const pb::Edge& edge) { return edge.from() + " " + edge.kind() + " " + edge.to(); }

std::vector<std::string> Describe(const std::vector<sim::Incident>& incidents) {
  std::vector<std::string> lines;
  for (const sim::Incident& incident : incidents)
    lines.push_back(Describe(incident.edge) + " at " + std::to_string(incident.seconds) + " s");
  return lines;
}

struct Outcome {
  pb::Map map;
  MapScore score;
  sim::History history;
  std::map<std::string, pb::TestRecord> tests;  // by experiment

  std::set<std::string> Edges(const std::string& kind) const {
    std::set<std::string> edges;
    for (const pb::Edge& edge : map.edges()) {
      if (edge.kind() == kind) edges.insert(Describe(edge));
    }
    return edges;
  }
};

void ExpectEvidenceForEveryEdge(const Outcome& outcome) {
  for (const auto& [experiment, record] : outcome.tests) {
    EXPECT_DOUBLE_EQ(ripplemap::RecomputeStatistic(record), record.statistic());
    for (const std::string& earlier : record.rests_on()) EXPECT_TRUE(outcome.tests.contains(earlier));
  }
  for (const pb::Edge& edge : outcome.map.edges()) {
    ASSERT_TRUE(outcome.tests.contains(edge.experiment())) << Describe(edge);
    EXPECT_EQ(edge.statistic(), outcome.tests.at(edge.experiment()).statistic());
    EXPECT_GE(edge.statistic(), edge.threshold());
  }
}

// Fails the test if any version has a false claim or drops a true edge, or if an edge lacks its evidence.
Outcome MapTruthfully(const Mesh& mesh, double seconds, const sim::TrafficOptions& traffic = {.threads = 2},
                      const ripplemap::MapperOptions& options = {}) {
  EngineMethod engine(std::make_shared<const ripplemap::Catalog>(MeshCatalog(mesh)), options);
  sim::Scoreboard scoreboard(mesh);
  Outcome outcome;
  sim::Simulate(mesh, engine, {.seconds = seconds, .traffic = traffic}, [&](sim::Publication round) {
    for (const pb::TestRecord& record : round.tests)
      EXPECT_TRUE(outcome.tests.emplace(record.experiment(), record).second) << "an ID was used twice";
    if (round.map) scoreboard.Publish(round.seconds, *std::move(round.map));
  });
  outcome.score = scoreboard.ScoreAt(seconds);
  outcome.map = scoreboard.map();
  outcome.history = scoreboard.history();
  EXPECT_THAT(Describe(outcome.history.false_claims), IsEmpty());
  EXPECT_THAT(Describe(outcome.history.true_edges_removed), IsEmpty());
  ExpectEvidenceForEveryEdge(outcome);
  return outcome;
}

TEST(EngineTest, FallsIntoNoTrap) {
  EXPECT_GT(MapTruthfully(Load("meshes/traps.json"), 20 * kMinute).score.due_recall.value(), 0.7);
}

TEST(EngineTest, FallsIntoNoHardTrap) {
  EXPECT_GT(MapTruthfully(Load("meshes/hard-traps.json"), 20 * kMinute).map.edges_size(), 0);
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

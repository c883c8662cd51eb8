// The whole engine in a closed loop with simulated traffic. Every version of the map is scored.
#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <string>

#include "mesh/generate/generate.h"
#include "tests/engine/closed_loop.h"

namespace ripplemesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The least shares that a run must find, of the true claims of services with a process of their own. They are
// at most 5 points under what it does find.
struct Floors {
  double due_calls = 0;
  double waits = 0;
};

void ExpectRecall(const Mesh& mesh, double minutes, const Floors& floors, sim::Realism realism = {}) {
  const MapScore score = MapTruthfully(mesh, minutes * kMinute, {.realism = realism, .threads = 2}).score;
  EXPECT_GE(score.own_due_recall.value(), floors.due_calls);
  EXPECT_GE(score.kinds[kWaits].own_recall.value(), floors.waits);
}

TEST(EngineTest, FallsIntoNoTrap) {
  ExpectRecall(Load("meshes/traps.json"), 5, {.due_calls = 0.92, .waits = 0.64});
}

TEST(EngineTest, FallsIntoNoHardTrap) {
  ExpectRecall(Load("meshes/hard-traps.json"), 5, {.due_calls = 0.93, .waits = 0.85});
}

TEST(EngineTest, FallsIntoNoTrapOfOwners) {
  ExpectRecall(Load("meshes/owner-traps.json"), 30, {.due_calls = 0.95, .waits = 0.8});
}

// Only its own process calls early-reply-a, so that is never held, and its call after its reply stays
// unproved.
TEST(EngineTest, FallsIntoNoTrapWithEachHostInOneProcess) {
  ExpectRecall(Load("meshes/shared-traps.json"), 5, {.due_calls = 0.83, .waits = 0.7});
}

TEST(EngineTest, TakesNoOtherWorkForARequestsOwn) {
  ExpectRecall(Load("meshes/chain-traps.json"), 30, {.due_calls = 0.94, .waits = 0.62});
}

// Its floors were fitted to easy hosts. IsNotClaimedOfAJobThatGetsAheadInAQueue runs the scenes on hard ones.
TEST(EngineTest, TakesNoCoincidenceForAWait) {
  ExpectRecall(Load("meshes/wait-traps.json"), 120, {.due_calls = 1, .waits = 0.73}, sim::Realism::None());
  MapTruthfully(Load("meshes/wait-traps.json"), 120 * kMinute, {.threads = 2});
}

// With less strict rules for waits and chains, these scenes gave false claims within 20 minutes.
TEST(EngineTest, TakesNoWorkInStepWithTheRequestsForTheirOwn) {
  ExpectRecall(Load("meshes/lockstep-traps.json"), 240, {.due_calls = 1, .waits = 0.63});
}

TEST(EngineTest, FallsIntoNoTrapOnStarvedHosts) {
  ExpectRecall(Load("meshes/slow-traps.json"), 20, {.due_calls = 0.95, .waits = 0.74});
}

TEST(EngineTest, NoSmallLeakAddsUpToAProof) {
  ExpectRecall(Load("meshes/long-traps.json"), 60, {.due_calls = 0.98, .waits = 0.54});
}

TEST(EngineTest, ClaimsNothingWithoutDependencies) {
  const Outcome outcome = MapTruthfully(Load("meshes/no-dependencies.json"), 2 * kMinute);
  EXPECT_THAT(outcome.map.edges(), IsEmpty());
  EXPECT_THAT(outcome.map.unexplained(), testing::Not(IsEmpty()));
}

TEST(EngineTest, FindsNothingIfMarksHoldNothing) {
  const Outcome outcome = MapTruthfully(Load("meshes/demo.json"), 30 * kMinute, {.placebo = true});
  EXPECT_THAT(outcome.tests, IsEmpty());
}

// One seed in ten proves a wait fewer, so most seeds must reach the floor, which was fitted to easy hosts.
TEST(EngineTest, MapsEveryCallOfTheDemo) {
  Mesh mesh = Load("meshes/demo.json");
  // With a handshake for each request, the gateway's wait for checkout can't be proved.
  std::get<CallsStep>(std::ranges::find(mesh.clients, "buyers", &Client::name)->steps.at(0))
      .calls.at(0)
      .reuse = 1;
  std::vector<double> waits;
  for (uint64_t seed = 1; seed <= 7; ++seed) {
    const MapScore score =
        MapTruthfully(mesh, 5 * kMinute, {.seed = seed, .realism = sim::Realism::None(), .threads = 2}).score;
    EXPECT_EQ(score.kinds[kCalls].recall.value(), 1);
    waits.push_back(score.kinds[kWaits].recall.value());
  }
  std::ranges::sort(waits);
  EXPECT_GE(waits[waits.size() / 2], 0.7);  // 14 of 20
  EXPECT_GE(waits.front(), 0.65);
}

// Its buyers shake hands for each request, so the gateway's wait for checkout stays unproved.
TEST(EngineTest, MapsTheDemoAsItIsWithOneWaitFewer) {
  std::vector<double> waits;
  for (uint64_t seed = 1; seed <= 7; ++seed) {
    const MapScore score = MapTruthfully(Load("meshes/demo.json"), 5 * kMinute,
                                         {.seed = seed, .realism = sim::Realism::None(), .threads = 2})
                               .score;
    EXPECT_EQ(score.kinds[kCalls].recall.value(), 1);
    waits.push_back(score.kinds[kWaits].recall.value());
  }
  std::ranges::sort(waits);
  EXPECT_GE(waits[waits.size() / 2], 0.65);  // 13 of 20
  EXPECT_GE(waits.front(), 0.6);
}

TEST(EngineTest, AWaitTellsHowManyRequestsCallAndNotHowManyCallsTheyMake) {
  const Outcome outcome = MapTruthfully(Load("tests/engine/bursts.json"), 10 * kMinute);
  const auto call = std::ranges::find_if(outcome.map.edges(), &pb::Edge::has_waits);
  ASSERT_NE(call, outcome.map.edges().end());
  EXPECT_NEAR(call->calls_per_request(), 0.5, 0.1);
  EXPECT_NEAR(call->waits().share(), 0.1, 0.03);
  EXPECT_NEAR(call->waits().calls_per_request(), 0.5, 0.1);
}

TEST(EngineTest, ALookupBeforeTheCallDoesNotMakeIt) {
  const Outcome outcome = MapTruthfully(Load("tests/engine/lookup.json"), 10 * kMinute);
  EXPECT_THAT(outcome.Edges("calls"), ElementsAre("front calls names", "front calls store"));
}

// It gets 24 requests a minute and waits for nothing, so no hold of its own or of a reply can show its call.
TEST(EngineTest, ProvesAQuietServicesCallByItsCallersHolds) {
  const Mesh mesh = Load("tests/engine/quiet.json");
  EXPECT_THAT(MapTruthfully(mesh, 90 * kMinute).Edges("calls"),
              ElementsAre("front calls quiet", "quiet calls log"));
  EXPECT_THAT(MapTruthfully(mesh, 600 * kMinute, {.placebo = true}).tests, IsEmpty());
}

TEST(EngineTest, ASharedProcessProvesNothingOfItsOwnButRelaysItsHolds) {
  Mesh mesh = Load("tests/engine/quiet.json");
  Service neighbour = mesh.services[2];
  neighbour.name = "neighbour";
  neighbour.hosts = mesh.services[0].hosts;
  neighbour.process = mesh.services[0].process = "both";
  mesh.services.push_back(neighbour);
  EXPECT_THAT(MapTruthfully(mesh, 90 * kMinute).Edges("calls"), ElementsAre("quiet calls log"));
  EXPECT_THAT(MapTruthfully(mesh, 90 * kMinute, {.placebo = true}).tests, IsEmpty());
}

TEST(EngineTest, OnlyACallIsPublishedAsAReach) {
  EXPECT_THAT(MapTruthfully(Load("tests/engine/gateway.json"), 15 * kMinute).Edges("reaches"),
              ElementsAre("billing reaches gateway", "gateway reaches index", "gateway reaches ledger",
                          "search reaches gateway"));
}

TEST(EngineTest, AddsCallsThatAppearAndKeepsThoseThatStopAsStale) {
  const Outcome outcome = MapTruthfully(Load("meshes/churn.json"), 45 * kMinute);
  EXPECT_THAT(outcome.Edges("calls"),
              testing::IsSupersetOf({"appears-a calls appears-b", "taken-over-n calls taken-over-b",
                                     "moves-inward-n calls moves-inward-b"}));
  std::set<std::string> stale;
  for (const pb::Edge& edge : outcome.map.edges()) {
    if (edge.kind() == "calls" && edge.stale()) stale.insert(edge.from());
  }
  EXPECT_THAT(stale, testing::IsSupersetOf({"vanishes-a", "vanishes-rare-a", "taken-over-a", "returns-a"}));
  for (const std::string scene : {"slower", "later", "rarer", "behind", "pooled"})
    EXPECT_FALSE(stale.contains("stays-" + scene + "-a")) << scene;
  EXPECT_THAT(outcome.map.removed(), IsEmpty());
}

// After 20 minutes one call ends, one comes only every two hours or so, and one moves behind the reply.
TEST(EngineTest, RemovesACallOnlyAfterADayOfSilence) {
  const Outcome outcome = MapTruthfully(Load("tests/engine/day.json"), 25 * 60 * kMinute, {});
  EXPECT_THAT(outcome.Edges("calls"), ElementsAre("front calls behind", "front calls rare"));
  EXPECT_THAT(outcome.Edges("reaches"), ElementsAre("front reaches behind", "front reaches rare"));
  for (const pb::Edge& edge : outcome.map.edges()) {
    EXPECT_FALSE(edge.to() == "behind" && edge.has_waits()) << "no answer has waited for it all day";
  }
  const auto ended = std::ranges::find_if(outcome.history.changes, [](const sim::Change& change) {
    return !change.appeared && change.was_in_map;
  });
  ASSERT_NE(ended, outcome.history.changes.end());
  EXPECT_NEAR(ended->noticed_s.value_or(0) - ended->at_s, (24 * 60 + 5) * kMinute, 6 * kMinute);
  ASSERT_THAT(outcome.map.removed(), testing::Not(IsEmpty()));
  for (const pb::Removal& removal : outcome.map.removed())
    EXPECT_EQ(outcome.tests.at(removal.experiment()).outcome(), "removed");
}

Mesh SmallGeneratedMesh() { return GenerateMesh({.services = 60, .hosts = 24, .rate = 10000}); }

TEST(EngineTest, ClaimsNothingFalseOfAGeneratedMesh) {
  ExpectRecall(SmallGeneratedMesh(), 5, {.due_calls = 0.85, .waits = 0.05}, {.stalls = false});
  MapTruthfully(SmallGeneratedMesh(), 5 * kMinute);
}

TEST(EngineTest, DrawsTheSameMapOnAnyNumberOfThreads) {
  const Mesh mesh = SmallGeneratedMesh();
  const pb::Map alone = MapTruthfully(mesh, 2 * kMinute, {.threads = 1}).map;
  EXPECT_GT(alone.edges_size(), 100);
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

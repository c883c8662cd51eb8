// `depends` in the closed loop, on scenes that were written to fool it.
#include "tests/engine/closed_loop.h"

#include "mesh/truth/snapshot.h"
#include "tests/engine/sharded_method.h"

namespace ripplemesh {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Not;

Outcome MapInShards(const Mesh& mesh, double seconds, const sim::TrafficOptions& traffic = {},
                    uint32_t shards = 1) {
  ShardedMethod method(std::make_shared<const ripplemap::Catalog>(MeshCatalog(mesh)), shards);
  return MapTruthfully(mesh, method, seconds, traffic);
}

Mesh WithSensor(Mesh mesh, ripplemap::Sensor sensor) {
  for (Host& host : mesh.hosts) {
    host.sensor = sensor;
    host.timestamp_resolution_us = 1;
  }
  return mesh;
}

Mesh WithRuntime(Mesh mesh, Runtime runtime) {
  for (Service& service : mesh.services) service.runtime = runtime;
  return mesh;
}

const pb::Edge* Find(const Outcome& outcome, const std::string& claim) {
  const auto found =
      std::ranges::find(outcome.map.edges(), claim, [](const auto& edge) { return Describe(edge); });
  return found == outcome.map.edges().end() ? nullptr : &*found;
}

class Deceptive : public testing::TestWithParam<const char*> {};

// Each scene also has a true pair, so doubting everything doesn't pass.
TEST_P(Deceptive, GivesNoFalseClaim) {
  const Mesh mesh = Load(std::string("meshes/pulse-") + GetParam() + ".json");
  const Outcome outcome = MapInShards(mesh, 30 * kMinute);
  EXPECT_GE(outcome.score.gains.Recall(0).value(), 0.4);
}

INSTANTIATE_TEST_SUITE_P(Depends, Deceptive,
                         testing::Values("traps", "traps-clocks", "traps-controls", "traps-rhythms",
                                         "traps-hidden-ticks", "traps-queues", "traps-remainders",
                                         "traps-commits", "traps-mends", "traps-lockstep", "traps-steps",
                                         "traps-traces", "traps-gateways", "traps-waits", "traps-flows",
                                         "traps-strays"));

class DeceptiveAnywhere : public testing::TestWithParam<const char*> {};

// An event loop's links mislead, and some scenes need uneven round trips.
TEST_P(DeceptiveAnywhere, GivesNoFalseClaim) {
  const Mesh mesh = Load(std::string("meshes/pulse-") + GetParam() + ".json");
  EXPECT_THAT(MapInShards(WithRuntime(mesh, Runtime::kTasks), 30 * kMinute).Edges("depends"), Not(IsEmpty()));
  EXPECT_THAT(MapInShards(mesh, 30 * kMinute, {.physics = {.cloud = true}}).Edges("depends"), Not(IsEmpty()));
}

INSTANTIATE_TEST_SUITE_P(Depends, DeceptiveAnywhere,
                         testing::Values("traps-commits", "traps-mends", "traps-lockstep", "traps-steps",
                                         "traps-flows"));

TEST(Depends, IsNotClaimedOfAJobThatGetsAheadInAQueue) {
  EXPECT_GE(MapInShards(Load("meshes/wait-traps.json"), 30 * kMinute).score.gains.Recall(0).value(), 0.5);
}

// The width is for hosts that don't stall. With stalls it depends on how long the seed makes them rest.
TEST(Depends, ProvesAChainWithItsGains) {
  for (const bool stalls : {false, true}) {
    const Outcome outcome =
        MapInShards(Load("tests/engine/chain.json"), 30 * kMinute, {.realism = {.stalls = stalls}});
    const GainScore& gains = outcome.score.gains;
    EXPECT_EQ(gains.indirect[0].whole, 3);
    EXPECT_EQ(gains.Recall(0).value(), 1);
    EXPECT_EQ(gains.covered.value(), 1);
    EXPECT_LT(gains.median_error, 0.15);
    EXPECT_TRUE(stalls || gains.median_width < 1) << gains.median_width;
  }
}

TEST(Depends, FollowsHeldRepliesUpASlowChainAndAcrossShards) {
  Mesh mesh = Load("tests/engine/chain.json");
  mesh.services[3].endpoints[0].steps = {WorkStep{60, 0.8}};
  mesh.clients[0].rate = 6;
  EXPECT_EQ(MapInShards(mesh, 15 * kMinute, {}, 3).score.gains.Recall(0).value(), 1);
  EXPECT_THAT(MapInShards(mesh, 15 * kMinute, {.placebo = true}).Edges("depends"), IsEmpty());
}

Mesh LoopWithHandshake(uint32_t turns) {
  Mesh mesh = Load("tests/engine/loop.json");
  std::get<CallsStep>(mesh.services[0].endpoints[0].steps[0]).calls[0].count = 1;
  mesh.services[0].handshake_turns = turns;
  mesh.services[1].endpoints[0].steps = {WorkStep{8, 0.6}};
  mesh.clients[0].rate = 60;
  return mesh;
}

// No connection lasts long enough for a pause to show that its second message is a request.
TEST(Depends, IsProvedWithItsWaitWhereClientsShakeHandsBeforeEachRequest) {
  for (const bool placebo : {false, true}) {
    const Outcome outcome = MapInShards(LoopWithHandshake(1), 5 * kMinute, {.placebo = placebo});
    EXPECT_EQ(outcome.Edges("depends").size(), placebo ? 0 : 1);
    EXPECT_EQ(std::ranges::count_if(outcome.map.edges(), &pb::Edge::has_waits), placebo ? 0 : 1);
  }
}

TEST(Depends, IsProvedBehindAHandshakeOnConnectionsThatAreKept) {
  Mesh mesh = LoopWithHandshake(1);
  std::get<CallsStep>(mesh.clients[0].steps[0]).calls[0].reuse = 1;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const Outcome outcome = MapInShards(mesh, 5 * kMinute, {.seed = seed});
    EXPECT_THAT(outcome.Edges("depends"), Not(IsEmpty())) << seed;
    EXPECT_TRUE(std::ranges::any_of(outcome.map.edges(), &pb::Edge::has_waits)) << seed;
  }
}

TEST(Depends, IsNotClaimedFromFlowRecords) {
  const Mesh mesh = WithSensor(Load("tests/engine/fading.json"), ripplemap::Sensor::kConnections);
  const pb::Map map = MapInShards(mesh, 30 * kMinute).map;
  EXPECT_THAT(map.edges(), IsEmpty());
  ASSERT_THAT(map.untested(), Not(IsEmpty()));
  EXPECT_THAT(map.untested(0).reason(), testing::HasSubstr("what it depends on is unknown"));
}

TEST(Depends, IsNotClaimedUnderAPlacebo) {
  EXPECT_THAT(MapInShards(Load("tests/engine/chain.json"), 30 * kMinute, {.placebo = true}).Edges("depends"),
              IsEmpty());
}

TEST(Depends, IsTheSameOnSeveralShardsAndThreads) {
  const Mesh mesh = Load("tests/engine/chain.json");
  const Outcome alone = MapInShards(mesh, 30 * kMinute);
  EXPECT_EQ(MapInShards(mesh, 30 * kMinute, {}, 3).Edges("depends"), alone.Edges("depends"));
  const Outcome threaded = MapInShards(mesh, 30 * kMinute, {.threads = 3});
  ASSERT_NE(Find(threaded, "front depends disk"), nullptr);
  EXPECT_EQ(Find(threaded, "front depends disk")->DebugString(),
            Find(alone, "front depends disk")->DebugString());
}

Mesh OnlyScenes(const std::string& file, const std::vector<std::string>& scenes) {
  Mesh mesh = Load(file);
  std::erase_if(mesh.clients, [&](const Client& client) {
    return std::ranges::none_of(scenes,
                                [&](const std::string& scene) { return client.name.starts_with(scene); });
  });
  return mesh;
}

TEST(Depends, IsNotClaimedOfANeighboursCallWhereOwnersAreUnknown) {
  const Mesh mesh = WithSensor(OnlyScenes("meshes/pulse-traps-flows.json", {"neighbour-page"}),
                               ripplemap::Sensor::kRequests);
  for (uint64_t seed = 1; seed <= 12; ++seed)
    EXPECT_THAT(MapInShards(mesh, 15 * kMinute, {.seed = seed}).Edges("depends"),
                Not(Contains("neighbour-page-a depends neighbour-page-d")));
}

void ExpectIntervalsToHold(const Mesh& mesh, const Outcome& outcome) {
  for (const GainScore::Pair& pair : outcome.score.gains.pairs) {
    if (!pair.published) continue;
    const auto [low, estimate, high] = *pair.published;
    EXPECT_TRUE(low <= pair.gain && pair.gain <= high)
        << mesh.services[pair.from].name << " on " << mesh.services[pair.to].name << ": " << low << " to "
        << high;
  }
}

TEST(Depends, HasIntervalsThatHoldOnScenesAgainstThem) {
  for (const std::string file : {"intervals", "gains"}) {
    Mesh mesh = WithSensor(Load("meshes/pulse-traps-" + file + ".json"), ripplemap::Sensor::kOwners);
    const Outcome outcome = MapInShards(mesh, 30 * kMinute);
    ExpectIntervalsToHold(mesh, outcome);
    EXPECT_GE(outcome.score.gains.covered.whole, 15);
    // Each turn of a handshake may be a query, so its interval must be wide.
    EXPECT_LT(outcome.score.gains.median_width, 1.15);
    for (Service& service : mesh.services) service.handshake_turns = 0;
    EXPECT_LT(MapInShards(mesh, 30 * kMinute).score.gains.median_width, 1.1);
  }
}

std::vector<std::string> Ignored(const pb::Map& map) {
  std::vector<std::string> callees;
  for (const pb::Trace& trace : map.traces()) {
    if (trace.ignored()) callees.push_back(trace.to());
  }
  return callees;
}

TEST(Depends, NoDelayPassesACallThatIsNotWaitedFor) {
  Mesh mesh = Snapshot(Load("tests/engine/fading.json"), kAfterAllChanges);
  std::get<CallsStep>(mesh.services[0].endpoints[0].steps.back()).calls.at(0).from_s = 0;
  EXPECT_THAT(Ignored(MapInShards(mesh, 60 * kMinute).map), testing::ElementsAre("audit"));
}

TEST(Depends, NoCallIsIgnoredIfSlowRequestsWaitForIt) {
  const Mesh mesh = OnlyScenes("meshes/pulse-traps-bounds.json", {"slow-fifth"});
  EXPECT_THAT(Ignored(MapInShards(mesh, 120 * kMinute).map), IsEmpty());
}

// The commit swallows every hold, though each request waits for the store.
TEST(Depends, NoCallIsIgnoredInLoopsInStepWithACommit) {
  const Mesh mesh = OnlyScenes("meshes/pulse-traps-traces.json", {"loop-writes"});
  EXPECT_THAT(Ignored(MapInShards(mesh, 120 * kMinute).map), IsEmpty());
}

TEST(Depends, StaysWhileOnlySlowRequestsWait) {
  Mesh mesh = OnlyScenes("meshes/pulse-traps-bounds.json", {"only-reports-wait"});
  // Held replies prove a wait only if the answer follows promptly, so such requests come too, at first.
  auto& endpoints = std::ranges::find(mesh.services, "only-reports-wait-a", &Service::name)->endpoints;
  endpoints.push_back(endpoints.at(0));
  endpoints.back().name = "prompt";
  endpoints.back().steps.pop_back();
  mesh.clients.push_back(mesh.clients.at(0));
  Call& call = std::get<CallsStep>(mesh.clients.back().steps.at(0)).calls.at(0);
  call.endpoint = endpoints.size() - 1;
  call.until_s = 5 * kMinute;
  EXPECT_THAT(MapInShards(mesh, 21 * 60 * kMinute).Edges("depends"), Not(IsEmpty()));
}

TEST(Depends, RestsOnNoOtherTestAndStoresEachStep) {
  const Outcome outcome =
      MapInShards(OnlyScenes("meshes/pulse-traps-intervals.json", {"long-chain"}), 30 * kMinute);
  EXPECT_THAT(outcome.Edges("depends"), Contains("long-chain-a depends long-chain-x"));
  for (const auto& [experiment, test] : outcome.tests) EXPECT_THAT(test.rests_on(), IsEmpty());

  const Outcome chain = MapInShards(Load("tests/engine/chain.json"), 30 * kMinute);
  ASSERT_NE(Find(chain, "front depends disk"), nullptr);
  const pb::TestRecord& test = chain.tests.at(Find(chain, "front depends disk")->experiment());
  EXPECT_EQ(test.through_size(), 2);
  ASSERT_EQ(test.parts_size(), 3);
  for (const pb::TestRecord::Part& step : test.parts()) EXPECT_GE(step.statistic(), test.threshold());
}

TEST(Depends, GoesADayAfterItsCallsHaveEnded) {
  const Mesh mesh = OnlyScenes("meshes/pulse-traps-changes.json", {"ends", "triples"});
  const Outcome outcome = MapInShards(mesh, 27 * 60 * kMinute);
  EXPECT_THAT(outcome.Edges("depends"),
              testing::ElementsAre("ends-below-a depends ends-below-x", "triples-a depends triples-d"));
  EXPECT_EQ(std::ranges::count(outcome.map.removed(), "depends", &pb::Removal::kind), 3);
  ExpectIntervalsToHold(mesh, outcome);
}

TEST(Depends, FollowsAChangingGainAndGoesByARecordedTest) {
  const Outcome outcome = MapInShards(Load("tests/engine/fading.json"), 20 * 60 * kMinute);
  const pb::Edge* halved = Find(outcome, "front depends store");
  ASSERT_NE(halved, nullptr);
  EXPECT_NEAR(halved->gain(), 1, 0.15);
  EXPECT_GT(halved->last_confirmed().seconds(), halved->first_confirmed().seconds() + 12 * 3600);

  EXPECT_EQ(Find(outcome, "front depends audit"), nullptr);
  ASSERT_EQ(outcome.map.removed_size(), 2);
  const pb::Removal& wait = outcome.map.removed(0);
  EXPECT_EQ(wait.kind() + " " + wait.to() + " " + wait.grounds(), "waits audit unawaited");
  const pb::TestRecord& test = outcome.tests.at(outcome.map.removed(1).experiment());
  EXPECT_EQ(test.to(), "audit");
  EXPECT_EQ(test.outcome(), "removed");
  EXPECT_EQ(test.grounds(), "unawaited");
  EXPECT_LT(test.gain().estimate(), 0.01);
}

}  // namespace
}  // namespace ripplemesh

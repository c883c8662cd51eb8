// Gains that change, end or pass through a queue, in the closed loop.
#include "tests/engine/closed_loop.h"
#include "tests/engine/sharded_method.h"

namespace ripplemesh {
namespace {

constexpr double kHour = 60 * kMinute;
constexpr uint32_t kFront = 0;
constexpr uint32_t kStore = 1;
constexpr uint32_t kAudit = 2;

Mesh FrontThatCalls(const std::vector<std::vector<Call>>& steps) {
  Mesh mesh = Load("tests/engine/fading.json");
  std::vector<Step>& page = mesh.services[kFront].endpoints[0].steps;
  page.clear();
  for (const std::vector<Call>& calls : steps) page.emplace_back(CallsStep{calls});
  return mesh;
}

Outcome MapOnOneShard(const Mesh& mesh, double seconds) {
  ShardedMethod method(std::make_shared<const ripplemap::Catalog>(MeshCatalog(mesh)), 1);
  return MapTruthfully(mesh, method, seconds, {});
}

// Empty if the map has no such edge.
pb::Edge DependencyOn(const std::string& callee, const Mesh& mesh, double seconds) {
  const Outcome outcome = MapOnOneShard(mesh, seconds);
  for (const pb::Edge& edge : outcome.map.edges()) {
    if (Describe(edge) == "front depends " + callee) return edge;
  }
  return {};
}

// After two hours it stops waiting for its audit, and begins to call its store.
Mesh FrontThatStopsWaiting() {
  Mesh mesh = FrontThatCalls(
      {{{.service = kAudit, .until_s = 2 * kHour}, {.service = kAudit, .wait = false, .from_s = 2 * kHour}},
       {{.service = kStore, .from_s = 2 * kHour}}});
  mesh.clients[0].rate = 2;
  return mesh;
}

TEST(Gains, AnEndedDependencyLeavesHoweverNoisyTheOtherCallsAre) {
  Mesh mesh = FrontThatStopsWaiting();
  const auto removals = [&] {
    return std::ranges::count(MapOnOneShard(mesh, 48 * kHour).map.removed(), "depends", &pb::Removal::kind);
  };
  EXPECT_EQ(removals(), 1) << "with steady times";
  mesh.services[kStore].endpoints[0].steps = {WorkStep{100, 1}};
  EXPECT_EQ(removals(), 1);
}

// After two hours, all requests go to an endpoint where uneven work follows the audit.
pb::Edge AuditBeforeUnevenWork(bool waits, bool ticks = false) {
  Mesh mesh = FrontThatCalls({{{.service = kAudit}}});
  mesh.clients[0].rate = 2;
  std::get<CallsStep>(mesh.clients[0].steps[0]).calls = {
      {.service = kFront, .until_s = 2 * kHour}, {.service = kFront, .endpoint = 1, .from_s = 2 * kHour}};
  mesh.services[kFront].endpoints.push_back(
      {.name = "report", .steps = {CallsStep{{{.service = kAudit, .wait = waits}}}, WorkStep{100, 1}}});
  if (ticks) {
    mesh.services[kFront].runtime = Runtime::kLoop;
    mesh.services[kFront].endpoints.back().steps.emplace_back(BatchStep{20});
  }
  return DependencyOn("audit", mesh, 48 * kHour);
}

// No links lead through the tick of an event loop.
TEST(Gains, ADependencyThatNoTestCanShowAnyMoreStaysAndIsStale) {
  EXPECT_TRUE(AuditBeforeUnevenWork(true, /*ticks=*/true).stale());
}

TEST(Gains, AnEndedDependencyLeavesThoughUnevenWorkFollowsItsCall) {
  EXPECT_EQ(AuditBeforeUnevenWork(false).to(), "");
}

TEST(Gains, FallWhileTheirCallsGoOn) {
  std::vector<Call> calls = {{.service = kStore, .until_s = 4 * kHour},
                             {.service = kStore, .probability = 0.25, .from_s = 4 * kHour}};
  ASSERT_NEAR(DependencyOn("store", FrontThatCalls({calls}), 8 * kHour).gain(), 0.25, 0.05)
      << "with fewer calls";
  calls.push_back({.service = kStore, .probability = 0.75, .wait = false, .from_s = 4 * kHour});
  const pb::Edge edge = DependencyOn("store", FrontThatCalls({calls}), 8 * kHour);
  EXPECT_LE(edge.gain_low(), 0.25);
  EXPECT_NEAR(edge.gain(), 0.25, 0.1);
}

TEST(Gains, FollowAChangeInTheLastStepOfAChain) {
  const auto after_change_to = [](uint32_t calls) {
    Mesh mesh = FrontThatCalls({{{.service = kStore}}});
    mesh.clients[0].rate = 60;
    CallsStep step{{{.service = kAudit, .until_s = 3 * kMinute}}};
    if (calls > 0) step.calls.push_back({.service = kAudit, .count = calls, .from_s = 3 * kMinute});
    mesh.services[kStore].endpoints[0].steps = {WorkStep{10, 1}, step};
    return DependencyOn("audit", mesh, 7 * kMinute);
  };
  EXPECT_GE(after_change_to(3).gain_high(), 3);
  const pb::Edge ended = after_change_to(0);
  ASSERT_TRUE(ended.has_gain());
  EXPECT_LT(ended.gain(), 0.1);
}

// One worker serves random arrivals, each for the call's time S. The mean latency is then
// S + rate * S^2 / (2 * (1 - rate * S)), and the gain is its slope in S.
std::pair<pb::Edge, double> BehindOneWorker(double rate) {
  constexpr double kCallMs = 40;
  Mesh mesh = FrontThatCalls({{{.service = kStore}}});
  mesh.services[kFront].workers = 1;
  mesh.services[kStore].endpoints[0].steps = {WorkStep{kCallMs, 0}};
  mesh.clients[0].rate = rate;
  const double busy = rate * kCallMs / 1000;
  return {DependencyOn("store", mesh, 30 * kMinute), 1 + busy * (2 - busy) / (2 * (1 - busy) * (1 - busy))};
}

TEST(Gains, HaveIntervalsThatAllowForTheWaitInAQueue) {
  for (const double rate : {4, 12, 18}) {
    const auto [edge, gain] = BehindOneWorker(rate);
    EXPECT_GE(edge.gain_high(), gain);
    EXPECT_LT(edge.gain_high(), 5 * gain);
  }
}

// Each client asks again at once, so each request waits for the calls of all.
pb::Edge BehindFullQueue(uint32_t users, double for_seconds) {
  Mesh mesh = FrontThatCalls({{{.service = kStore}}});
  mesh.services[kFront].workers = 1;
  mesh.services[kStore].endpoints[0].steps = {WorkStep{10, 0.05}};
  mesh.clients[0].steps = {CallsStep{{{.service = kFront, .until_s = 10 * kMinute}}}};
  mesh.clients.push_back({.name = "batch",
                          .hosts = mesh.clients[0].hosts,
                          .steps = {CallsStep{{{.service = kFront, .from_s = 10 * kMinute}}}, WorkStep{2, 0}},
                          .arrivals = Client::Arrivals::kClosed,
                          .users = users});
  return DependencyOn("store", mesh, 10 * kMinute + for_seconds);
}

TEST(Gains, HaveIntervalsThatAllowForAQueueThatIsAlwaysFull) {
  for (const uint32_t users : {6, 48}) EXPECT_GE(BehindFullQueue(users, 30 * kMinute).gain_high(), users);
}

TEST(Gains, HaveNoUpperEndWhileRequestsOutlastTheirSpans) {
  const pb::Edge edge = BehindFullQueue(300, 10 * kMinute);
  ASSERT_TRUE(edge.has_gain());
  EXPECT_FALSE(edge.has_gain_high()) << edge.gain_high();
}

// On the wire, a login and a query are the same as two queries.
TEST(Gains, HaveIntervalsThatAllowForTwoQueriesOnANewConnection) {
  Mesh mesh = FrontThatCalls({{{.service = kStore}}});
  EXPECT_LT(DependencyOn("store", mesh, 30 * kMinute).gain_high(), 1.2);
  mesh.services[kStore].handshake_turns = 1;
  const pb::Edge edge = DependencyOn("store", mesh, 30 * kMinute);
  EXPECT_GE(edge.gain_high(), 2);
  EXPECT_LT(edge.gain_high(), 2.4);
  EXPECT_NEAR(edge.gain(), 1, 0.1);
}

// Each write but the first comes a fixed time after a commit, so a short hold may cost nothing or a period.
TEST(Gains, HaveIntervalsThatAllowForALoopOnAGroupCommit) {
  constexpr double kPeriodMs = 5;
  const CallsStep write{{{.service = kAudit, .reuse = 1}}};
  for (const uint32_t writer : {kFront, kStore}) {
    for (const WorkStep work : {WorkStep{0.2 * kPeriodMs, 0}, WorkStep{0.9 * kPeriodMs, 0}}) {
      Mesh mesh = FrontThatCalls({{{.service = kStore}}});
      mesh.services[writer].endpoints[0].steps = {write, work, write, work, write};
      mesh.services[kAudit].endpoints[0].steps = {BatchStep{kPeriodMs}};
      EXPECT_GE(DependencyOn("audit", mesh, 2 * kHour).gain_high(), 3);
    }
  }
}

// Three hours after it has stopped waiting for three calls in ten.
pb::Edge AfterASmallFall(double rate) {
  Mesh mesh = FrontThatCalls({{{.service = kStore, .until_s = 6 * kHour},
                               {.service = kStore, .probability = 0.7, .from_s = 6 * kHour},
                               {.service = kStore, .probability = 0.3, .wait = false, .from_s = 6 * kHour}}});
  mesh.clients[0].rate = rate;
  return DependencyOn("store", mesh, 9 * kHour);
}

TEST(Gains, FollowASmallFall) {
  for (const double rate : {2, 12}) {
    const pb::Edge edge = AfterASmallFall(rate);
    EXPECT_LE(edge.gain_low(), 0.7);
    EXPECT_NEAR(edge.gain(), 0.7, 0.1);
  }
}

TEST(Gains, HaveNoEstimateWhereAQueueIsMeasured) {
  const pb::Edge queued = BehindOneWorker(12).first;
  EXPECT_FALSE(queued.has_gain()) << queued.gain();
  EXPECT_THAT(queued.why_no_gain(), testing::HasSubstr("queue"));
  const auto [light, gain] = BehindOneWorker(2);
  EXPECT_NEAR(light.gain() / gain, 1, 0.25);
}

}  // namespace
}  // namespace ripplemesh

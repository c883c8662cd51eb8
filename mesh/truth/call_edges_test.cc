#include "mesh/truth/call_edges.h"

#include <gmock/gmock.h>

#include <cmath>

namespace ripplemesh {
namespace {

constexpr double kHundredAMinute = 100.0 / 60;

// Users in the east call service 0, which calls service 1.
class CallEdgesTest : public ::testing::Test {
 protected:
  std::vector<CallEdge> Edges() const {
    const Timing timing(mesh_);
    return CallEdges(mesh_, Traffic(mesh_, timing), timing);
  }
  std::vector<Step>& steps(uint32_t service) { return mesh_.services[service].endpoints[0].steps; }
  Call& call() { return std::get<CallsStep>(steps(0).back()).calls[0]; }
  Client& users() { return mesh_.clients[0]; }

  Mesh mesh_{.local_round_trip_ms = 0,
             .sites = {"east", "west"},
             .hosts = {{.site = 0}, {.site = 0}, {.site = 1}},
             .services = {{.hosts = {0}, .endpoints = {{.steps = {CallsStep{{{.service = 1}}}}}}},
                          {.hosts = {1}, .endpoints = {{}}},
                          {.hosts = {1}, .endpoints = {{}}}},
             .clients = {{.hosts = {0}, .steps = {CallsStep{{{.service = 0}}}}, .rate = kHundredAMinute}}};
};

TEST_F(CallEdgesTest, DueAtExactlyAHundredAMinute) {
  EXPECT_TRUE(Edges().at(0).due);
  users().rate *= 0.999;
  EXPECT_FALSE(Edges().at(0).markable);
}

TEST_F(CallEdgesTest, MarkableGoesByTheBusiestInstance) {
  mesh_.services[0].hosts = {0, 2};
  EXPECT_TRUE(Edges().at(0).markable);
  mesh_.services[0].prefer_local_site = false;
  EXPECT_FALSE(Edges().at(0).markable);
  EXPECT_DOUBLE_EQ(Edges().at(0).connections, kHundredAMinute);
}

TEST_F(CallEdgesTest, PooledCallsCount) {
  users().rate = 100;
  call() = {.service = 1, .probability = 0.5, .count = 3, .reuse = 0.99};
  const CallEdge edge = Edges().at(0);
  EXPECT_DOUBLE_EQ(edge.calls_per_request, 1.5);
  EXPECT_NEAR(edge.connections, 1.5, 1e-9);
  EXPECT_TRUE(edge.due);
  call().probability = 0.005;
  EXPECT_FALSE(Edges().at(0).due);
}

TEST_F(CallEdgesTest, BurstsCountTowardsTheRate) {
  mesh_.signals = {{.shape = Signal::Bursts{.mean_on_s = 1, .mean_off_s = 3, .gain = 5}}};
  users().signal = 0;
  EXPECT_DOUBLE_EQ(Edges().at(0).connections, 2 * kHundredAMinute);
}

TEST_F(CallEdgesTest, ClosedClientsGoAsFastAsTheirWorkersAllow) {
  users() = {.hosts = {0}, .steps = users().steps, .arrivals = Client::Arrivals::kClosed, .users = 4};
  steps(1) = {WorkStep{.median_ms = 10}, ReplyStep{}, WorkStep{.median_ms = 10}};
  EXPECT_NEAR(Edges().at(0).connections, 400, 0.01);
  mesh_.services[1].workers = 1;
  EXPECT_NEAR(Edges().at(0).connections, 50, 0.01);
}

TEST_F(CallEdgesTest, LaterCallsInheritTheirPredecessorsJitter) {
  steps(2) = {BatchStep{.period_ms = 40}};
  steps(0).insert(steps(0).begin(), {CallsStep{{{.service = 2, .reuse = 0.5}}}, WorkStep{.median_ms = 1}});
  const CallEdge edge = Edges().at(0);
  EXPECT_EQ(edge.place.position, 2);
  EXPECT_THAT(edge.place.predecessors, ::testing::ElementsAre(2));
  EXPECT_EQ(edge.place.own_work_ms, 1);
  EXPECT_NEAR(edge.lag.median_ms, 21, 3);
  EXPECT_NEAR(edge.lag.spread_ms, 40 / std::sqrt(12), 1);
}

}  // namespace
}  // namespace ripplemesh

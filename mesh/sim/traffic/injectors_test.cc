#include <gtest/gtest.h>

#include <set>

#include "engine/budget/trial.h"
#include "mesh/sim/traffic/test_support.h"

namespace ripplemesh::sim {
namespace {

using ripplemap::Connection;
using ripplemap::HostSpan;

constexpr uint32_t kHoldUs = kHoldMaxUs;

// a answers after 1 ms, and then calls b.
Mesh ReplyThenCall(double rate) {
  return TestMesh(OneEndpoint('a', "h1", R"({"work": {"median_ms": 1}}, {"reply": true},
                                            {"calls": [{"to": "b/e"}]})") +
                      "," + OneEndpoint('b', "h2", ""),
                  CallsA(rate));
}

std::vector<HostSpan> RecordTrials(const Mesh& mesh, double start_odds, double reply_odds, int spans = 4,
                                   const TrafficOptions& options = IdealMachines()) {
  Network network(mesh, options);
  PlanTrials(mesh, network, start_odds, reply_odds);
  return Record(mesh, network, spans);
}

size_t Marks(const auto& records) {
  return std::ranges::count_if(records, [](const auto& record) { return record.coin.marked; });
}

TEST(Injectors, AHeldStartDelaysTheRequestAndItsCallsButNotItsRecordedStart) {
  const auto hosts = RecordTrials(ReplyThenCall(100), 0.5, 0);
  EXPECT_GT(Marks(hosts[1].inbound), 30);
  EXPECT_EQ(Marks(hosts[0].outbound), 0);
  for (size_t i = 0; i < hosts[1].inbound.size(); ++i) {
    const Connection& request = hosts[1].inbound[i];
    const uint32_t hold = request.coin.marked ? kHoldUs : 0;
    ASSERT_EQ(request.start, hosts[0].outbound[i].start + 100);
    ASSERT_EQ(request.duration_us, 1400 + hold);
    ASSERT_EQ(hosts[1].outbound[i].start, request.start + 1200 + hold);
    ASSERT_EQ(request.coin.hold_us, request.coin.flipped() ? kHoldUs : 0);
  }
}

TEST(Injectors, AHeldReplyDelaysOnlyWhatTheClientSees) {
  const auto hosts = RecordTrials(ReplyThenCall(100), 0, 0.5);
  EXPECT_GT(Marks(hosts[0].reply_trials), 30);
  EXPECT_TRUE(hosts[1].reply_trials.empty());
  for (const ripplemap::ReplyTrial& trial : hosts[0].reply_trials) {
    const size_t i = trial.start / 10'000;
    ASSERT_EQ(trial.start, hosts[1].inbound[i].start);
    ASSERT_EQ(trial.client_port, hosts[0].outbound[i].client_port);
    ASSERT_EQ(trial.server, 1);
    ASSERT_EQ(trial.reply_after_us, 1200);
    ASSERT_EQ(hosts[0].outbound[i].duration_us, 1400 + (trial.coin.marked ? kReplyHoldMaxUs : 0));
    ASSERT_EQ(hosts[1].inbound[i].duration_us, hosts[0].outbound[i].duration_us);
    ASSERT_EQ(hosts[1].outbound[i].start, trial.start + 1200);
  }
}

// A held request falls between two others, so any longer use of the worker would make one of them wait.
TEST(Injectors, NeitherHoldTakesAWorker) {
  const Mesh mesh = TestMesh(OneEndpoint('a', "h1", R"({"work": {"median_ms": 0.4}})", R"("workers": 1,)"),
                             CallsA(1000.0 / 1.6));
  const auto hosts = RecordTrials(mesh, 0.01, 0.01);
  std::set<uint32_t> durations;
  for (const Connection& request : hosts[0].outbound) durations.insert(request.duration_us);
  EXPECT_EQ(durations, (std::set<uint32_t>{800, 800 + kReplyHoldMaxUs, 800 + kHoldUs}));
}

TEST(Injectors, BothKindsShareTheBudgetAndNeverMeetOnOneRequest) {
  const auto hosts = RecordTrials(ReplyThenCall(100), 0.5, 0.5, 12);
  std::vector<int> holds;
  for (const Connection& request : hosts[1].inbound) holds.push_back(request.coin.marked ? 1 : 0);
  for (const auto& trial : hosts[0].reply_trials) {
    ASSERT_FALSE(hosts[1].inbound[trial.start / 10'000].coin.marked);
    holds[trial.start / 10'000] += trial.coin.marked ? 1 : 0;
  }
  size_t held = 0;
  for (size_t seen = 1; seen <= holds.size(); ++seen) ASSERT_LE(50 * (held += holds[seen - 1]), seen);
  EXPECT_GT(held, 110);
}

TEST(Injectors, LanesLimitAHostToThirtyTwoHoldsInTwelveMilliseconds) {
  const auto hosts = RecordTrials(TestMesh(OneEndpoint('a', "h1", ""), CallsA(200'000)), 0.5, 0, 1);
  std::vector<ripplemap::Micros> holds;
  for (const Connection& request : hosts[1].inbound) {
    if (request.coin.marked) holds.push_back(request.start);
  }
  ASSERT_GT(holds.size(), 12'000);
  for (size_t i = 32; i < holds.size(); ++i) ASSERT_GE(holds[i] - holds[i - 32], 12'000);
}

TEST(Injectors, StartsOutsideTheShareEarnBudgetToo) {
  const Mesh mesh = TestMesh(OneEndpoint('a', "h1", ""), CallsA(2000));
  Network network(mesh, IdealMachines());
  ripplemap::pb::HostPlan plan;
  plan.set_host(1);
  ripplemap::pb::InstancePlan& instance = *plan.add_instances();
  instance.set_budget_ppm(kBudgetMaxPpm);
  instance.mutable_start()->set_share(kTrialChanceScale / 8);
  instance.mutable_start()->set_odds(kTrialMaxOdds);
  network.Apply(plan);
  const std::vector<Connection> requests = Record(mesh, network, 4)[1].inbound;
  size_t holds = 0;
  for (size_t seen = 1; seen <= requests.size(); ++seen) {
    holds += requests[seen - 1].coin.marked ? 1 : 0;
    ASSERT_LE(holds * 50, seen);
  }
  EXPECT_GT(holds * 50, requests.size() * 95 / 100);
}

TEST(Injectors, HoldsEndLateButWithinThePromise) {
  TrafficOptions options = IdealMachines();
  options.physics.release = Physics().release;
  options.physics.stall = Physics().stall;
  options.physics.stall_chance = Physics().stall_chance;
  const auto hosts = RecordTrials(TestMesh(OneEndpoint('a', "h1", ""), CallsA(10'000)), 0.5, 0, 4, options);
  std::vector<uint32_t> holds;
  for (const Connection& request : hosts[1].inbound) {
    if (request.coin.marked) holds.push_back(request.duration_us - 400);
  }
  std::ranges::sort(holds);
  EXPECT_NEAR(holds[holds.size() / 2], 4065, 5);
  EXPECT_GT(holds.back(), 4300);
  EXPECT_LT(holds.back(), 5000);
}

TEST(Injectors, APlaceboLogsMarksAndLeavesTheTrafficAsItWas) {
  const Mesh mesh = ReplyThenCall(100);
  const auto plain = Record(mesh, 4, {});
  const auto placebo = RecordTrials(mesh, 0.02, 0.02, 4, {.placebo = true});
  EXPECT_GT(Marks(placebo[1].inbound), 5);
  EXPECT_GT(Marks(placebo[0].reply_trials), 5);
  for (size_t i = 0; i < plain[0].outbound.size(); ++i) {
    ASSERT_EQ(placebo[0].outbound[i].duration_us, plain[0].outbound[i].duration_us);
  }
}

TEST(Injectors, ANewPlanReplacesEveryRule) {
  const Mesh mesh = ReplyThenCall(1000);
  Network network(mesh, IdealMachines());
  PlanTrials(mesh, network, 0.01, 0.01);
  network.AdvanceTo(FromSeconds(2));
  ripplemap::pb::HostPlan empty;
  empty.set_host(1);
  network.Apply(empty);
  const auto hosts = Record(mesh, network, 1);
  EXPECT_LT(hosts[0].reply_trials.back().start, 2'000'000);
  for (const Connection& request : hosts[1].inbound)
    ASSERT_TRUE(request.start < 2'000'000 || !request.coin.flipped());
}

TEST(Injectors, AScheduleHoldsAllInItsWindowsWithinTheBudget) {
  struct LastOfEachSecond : HoldSchedule {
    bool WantsHold(ripplemap::ServiceId, ripplemap::HostId, ripplemap::Micros now) const override {
      return now % ripplemap::kSecond >= 990'000;
    }
  } schedule;
  TrafficOptions options = IdealMachines();
  options.hold_schedule = &schedule;
  const auto hosts = Record(ReplyThenCall(1000), 1, options);
  for (const Connection& request : hosts[1].inbound) {
    ASSERT_EQ(request.coin.marked, request.start % ripplemap::kSecond >= 990'000);
  }
}

}  // namespace
}  // namespace ripplemesh::sim

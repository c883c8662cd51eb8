#include "mesh/sim/loop/simulation.h"

#include <gmock/gmock.h>

#include <stdexcept>

#include "mesh/sim/traffic/test_support.h"

namespace ripplemesh::sim {
namespace {

using ripplemap::kSecond;
using ripplemap::Micros;
using testing::ElementsAre;

// Plans trials on h1 in its first round, stops them in its third, and makes a map in every other round.
class ScriptedMethod : public Method {
 public:
  void Analyze(ripplemap::HostSpan span) override {
    for (const ripplemap::Channel& channel : span.channels) {
      for (const ripplemap::Trial& trial : channel.trials)
        trials.push_back(ripplemap::SpanStart(span.span) + trial.at - kSimulationEpoch);
    }
  }

  ripplemap::RoundResult Round(Micros now) override {
    rounds.push_back(now - kSimulationEpoch);
    if (rounds.size() == failing_round) throw std::runtime_error("failed");
    ripplemap::RoundResult result;
    if (rounds.size() % 2 == 1) result.map.emplace();
    if (rounds.size() == 1 || rounds.size() == 3) result.plans.emplace_back().set_host(1);
    if (rounds.size() == 1) {
      ripplemap::pb::InstancePlan& instance = *result.plans[0].add_instances();
      instance.set_budget_ppm(20'000);
      instance.mutable_on_requests()->set_share(65'536);
      instance.mutable_on_requests()->set_odds(200);
      instance.mutable_on_requests()->set_longest_hold_us(1750);
    }
    return result;
  }

  size_t failing_round = 0;
  std::vector<Micros> trials;
  std::vector<Micros> rounds;
};

const Mesh& OneService() {
  static const Mesh mesh = TestMesh(OneEndpoint('a', "h1", ""), CallsA(1000, "poisson"));
  return mesh;
}

TEST(Simulation, RoundsAndVersionsComeAfterTheClustersDelays) {
  ScriptedMethod method;
  std::vector<std::pair<double, uint32_t>> versions;
  const SimulationResult result =
      Simulate(OneService(), method, {.seconds = 29}, [&](const Publication& round) {
        if (round.map) versions.emplace_back(round.seconds, round.map->version());
      });
  EXPECT_THAT(method.rounds, ElementsAre(9 * kSecond, 14 * kSecond, 19 * kSecond, 24 * kSecond));
  EXPECT_THAT(versions, ElementsAre(testing::Pair(10, 1), testing::Pair(20, 2)));
  EXPECT_NEAR(result.counters.connections, 29'000, 700);
}

TEST(Simulation, PlansTakeEffectAfterTheirDelayEvenIfSeveralRoundsAreInFlight) {
  for (const Micros effect : {kSecond, 12 * kSecond}) {
    ScriptedMethod method;
    Simulate(OneService(), method, {.seconds = 60, .delays = {.plans = effect}}, [](const Publication&) {});
    ASSERT_GT(method.trials.size(), 9000);
    EXPECT_NEAR(std::ranges::min(method.trials), 9 * kSecond + effect, 20'000);
    EXPECT_NEAR(std::ranges::max(method.trials), 19 * kSecond + effect, 20'000);
  }
}

TEST(Simulation, ThreadsChangeNothing) {
  Mesh mesh =
      TestMesh(OneEndpoint('a', "h1", R"({"work": {"median_ms": 0.1, "sigma": 1}})", R"("workers": 3,)"),
               CallsA(5000, "poisson"));
  mesh.clients.push_back(mesh.clients[0]);
  mesh.clients[1].hosts = {4};
  const auto run = [&](unsigned threads) {
    ScriptedMethod method;
    const SimulationResult result =
        Simulate(mesh, method, {.seconds = 25, .traffic = {.threads = threads}}, [](const Publication&) {});
    return std::pair(result.counters.marks, method.trials);
  };
  EXPECT_TRUE(run(1) == run(4));
}

TEST(Simulation, PassesOnFailures) {
  ScriptedMethod failing;
  failing.failing_round = 2;
  EXPECT_THROW(Simulate(OneService(), failing, {.seconds = 60}, [](const Publication&) {}),
               std::runtime_error);
  ScriptedMethod method;
  EXPECT_THROW(Simulate(OneService(), method, {.seconds = 10},
                        [](const Publication&) { throw std::runtime_error("disk full"); }),
               std::runtime_error);
}

}  // namespace
}  // namespace ripplemesh::sim

// Where the budget goes, in the closed loop.
#include "tests/engine/closed_loop.h"
#include "tests/engine/sharded_method.h"

namespace ripplemesh {
namespace {

// Notes the odds of the last host's service in each round.
class WatchedMethod : public ShardedMethod {
 public:
  explicit WatchedMethod(const Mesh& mesh)
      : ShardedMethod(std::make_shared<const ripplemap::Catalog>(MeshCatalog(mesh)), 2, 1) {}

  ripplemap::RoundResult Round(ripplemap::Micros now) override {
    ripplemap::RoundResult result = ShardedMethod::Round(now);
    uint32_t& odds = odds_.emplace_back();
    for (const pb::PulseOrder& order : result.plans.back().instances().rbegin()->pulses())
      odds = order.odds();
    return result;
  }

  double ChanceAt(double seconds) const { return odds_.at(static_cast<size_t>(seconds / 5)) / 65536.0; }

 private:
  std::vector<uint32_t> odds_;
};

Mesh Loop(uint32_t calls) {
  Mesh mesh = Load("tests/engine/loop.json");
  std::get<CallsStep>(mesh.services[0].endpoints[0].steps[0]).calls[0].count = calls;
  return mesh;
}

TEST(Schedule, RestsOnceAllIsSettledAndWakesForTheRetest) {
  const Mesh mesh = Loop(1);
  WatchedMethod method(mesh);
  const Outcome outcome = MapTruthfully(mesh, method, 20 * 60 * kMinute, {});
  EXPECT_GT(method.ChanceAt(5 * kMinute), 0.01);
  int pulsed_minutes = 0;
  for (int minute = 7 * 60; minute < 8 * 60; ++minute)
    pulsed_minutes += method.ChanceAt(minute * kMinute) > 0 ? 1 : 0;
  EXPECT_NEAR(pulsed_minutes, 10, 1) << "only to check the gain";
  const auto edge = std::ranges::find(outcome.map.edges(), "depends", &pb::Edge::kind);
  ASSERT_NE(edge, outcome.map.edges().end());
  EXPECT_GT(edge->last_confirmed().seconds(), edge->first_confirmed().seconds() + 12 * 3600);
}

TEST(Schedule, LowersTheOddsOfAServiceThatIsCalledInALongLoop) {
  const Mesh mesh = Loop(60);
  WatchedMethod method(mesh);
  MapTruthfully(mesh, method, 3 * kMinute, {});
  EXPECT_GT(method.ChanceAt(2 * kMinute), 0);
  EXPECT_LT(method.ChanceAt(2 * kMinute), 0.006);
}

}  // namespace
}  // namespace ripplemesh

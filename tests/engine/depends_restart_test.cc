// What becomes of the tests of `depends` when shards start again, or the catalog changes.
#include "tests/engine/closed_loop.h"

#include "tests/engine/sharded_method.h"

namespace ripplemesh {
namespace {

using testing::Contains;

constexpr int kRoundsInMinute = 12;

// Calls `meddle` before each round.
class MeddledMethod : public ShardedMethod {
 public:
  using Meddle = std::function<void(int round, ShardedMethod&)>;
  MeddledMethod(const Mesh& mesh, Meddle meddle)
      : ShardedMethod(std::make_shared<const ripplemap::Catalog>(MeshCatalog(mesh)), 2),
        meddle_(std::move(meddle)) {}

  ripplemap::RoundResult Round(ripplemap::Micros now) override {
    meddle_(++rounds_, *this);
    return ShardedMethod::Round(now);
  }

 private:
  Meddle meddle_;
  int rounds_ = 0;
};

TEST(DependsRestart, OpenTestsOutliveRestartsAndNewSplits) {
  constexpr int kRoundsBetween = 4;
  const Mesh mesh = Load("tests/engine/chain.json");
  MeddledMethod method(mesh, [](int round, ShardedMethod& shards) {
    if (round % kRoundsBetween == 0) shards.Restart(1 + round / kRoundsBetween / 2 % 3);
  });
  const Outcome outcome = MapTruthfully(mesh, method, 60 * kMinute, {});
  EXPECT_THAT(outcome.Edges("depends"), Contains("front depends disk"));
  int64_t longest_s = 0;
  for (const pb::Edge& edge : outcome.map.edges()) {
    if (edge.kind() != "depends") continue;
    EXPECT_EQ(edge.last_confirmed().seconds(), edge.first_confirmed().seconds()) << "its proof was lost";
    const pb::TestRecord& test = outcome.tests.at(edge.experiment());
    longest_s = std::max(longest_s, edge.first_confirmed().seconds() - test.opened().seconds());
  }
  EXPECT_GT(longest_s * ripplemap::kSecond, 2 * kRoundsBetween * ripplemap::kSpanLength);
}

constexpr int kCorrectedAt = 30 * kRoundsInMinute;

// From then on the host's records are read as before, so the new test can bear the edges out.
Outcome MapWithACorrection(double seconds, const sim::TrafficOptions& traffic) {
  const Mesh mesh = Load("tests/engine/chain.json");
  MeddledMethod method(mesh, [&](int round, ShardedMethod& shards) {
    if (round != kCorrectedAt) return;
    pb::Catalog catalog = MeshCatalog(mesh);
    catalog.set_version(catalog.version() + 1);
    catalog.mutable_services(3)->set_port(9004);
    shards.TellMappers(std::make_shared<const ripplemap::Catalog>(catalog));
  });
  return MapTruthfully(mesh, method, seconds, traffic);
}

TEST(DependsRestart, AnEdgeInDoubtOutlastsTheRestsOfItsChainsHosts) {
  EXPECT_THAT(MapWithACorrection(110 * kMinute, {}).Edges("depends"), Contains("front depends disk"));
}

// Hosts that stall may rest for longer than this test lasts.
TEST(DependsRestart, ACorrectedEntryIsProvedAgain) {
  const Outcome outcome = MapWithACorrection(60 * kMinute, {.realism = {.stalls = false}});
  ASSERT_THAT(outcome.Edges("depends"), Contains("store depends disk"));
  const int64_t corrected = (kSimulationEpoch + kCorrectedAt * ripplemap::kSpanLength) / ripplemap::kSecond;
  for (const pb::Edge& edge : outcome.map.edges()) {
    if (edge.kind() != "depends") continue;
    EXPECT_EQ(edge.last_confirmed().seconds() > corrected, edge.to() == "disk") << Describe(edge);
    EXPECT_FALSE(edge.stale()) << Describe(edge);
  }
}

}  // namespace
}  // namespace ripplemesh

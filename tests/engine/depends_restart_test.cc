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
      : ShardedMethod(std::make_shared<const ripplemap::Catalog>(MeshCatalog(mesh)), 2, 1),
        meddle_(std::move(meddle)) {}

  ripplemap::RoundResult Round(ripplemap::Micros now) override {
    meddle_(++rounds_, *this);
    return ShardedMethod::Round(now);
  }

 private:
  Meddle meddle_;
  int rounds_ = 0;
};

// No proof is so quick that it would fit between two of these restarts.
TEST(DependsRestart, OpenTestsOutliveRestartsAndNewSplits) {
  const Mesh mesh = Load("tests/engine/chain.json");
  MeddledMethod method(mesh, [](int round, ShardedMethod& shards) {
    if (round % 6 == 0) shards.Restart(1 + round / 12 % 3);
  });
  EXPECT_THAT(MapTruthfully(mesh, method, 60 * kMinute, {}).Edges("depends"), Contains("front depends disk"));
}

// From then on the host's records are read as before, so the new test bears the edge out.
TEST(DependsRestart, ACorrectedEntryIsProvedAgain) {
  constexpr int kCorrectedAt = 30 * kRoundsInMinute;
  const Mesh mesh = Load("tests/engine/chain.json");
  MeddledMethod method(mesh, [&](int round, ShardedMethod& shards) {
    if (round != kCorrectedAt) return;
    pb::Catalog catalog = MeshCatalog(mesh);
    catalog.set_version(catalog.version() + 1);
    catalog.mutable_services(3)->set_port(9004);
    shards.TellMappers(std::make_shared<const ripplemap::Catalog>(catalog));
  });
  const Outcome outcome = MapTruthfully(mesh, method, 60 * kMinute, {});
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

// `depends` on a whole cluster, with real processes and agents.
#include <gmock/gmock.h>

#include <set>

#include "mesh/deploy/map_watcher.h"
#include "mesh/lab/sandbox.h"
#include "mesh/model/mesh_file.h"
#include "mesh/run/live_mesh.h"
#include "questions/verify/verify.h"
#include "tests/main/progress.h"
#include "tests/main/run_folder.h"

namespace ripplemesh {
namespace {

constexpr double kPatienceSeconds = 600;

class Depends : public testing::Test {
 protected:
  void Start() {
    EnterLab(folder_.path());
    live_ = std::make_unique<LiveMesh>(mesh_, 1, folder_.path());
    watcher_ = std::make_unique<MapWatcher>(live_->control(), mesh_, folder_.path(), std::vector<uint32_t>());
  }

  std::set<std::string> Edges() const {
    std::set<std::string> edges;
    for (const ripplemap::pb::Edge& edge : watcher_->map().edges()) {
      if (edge.kind() == "depends") edges.insert(edge.from() + " on " + edge.to());
    }
    return edges;
  }

  // `meddle` is called after each look at the map.
  void ExpectTheChain(const std::function<void()>& meddle = [] {}) {
    const std::set<std::string> chain = {"front on orders", "front on store", "orders on store"};
    watcher_->Follow(live_->StartTraffic(kPatienceSeconds), kPatienceSeconds, [&](double, const auto&) {
      meddle();
      return !std::ranges::includes(Edges(), chain) && !Interrupted();
    });
    EXPECT_THAT(Edges(), testing::IsSubsetOf(chain));
    if (!std::ranges::includes(Edges(), chain))
      ripplemap::BlameStallsOrFail("the chain, beyond " + testing::PrintToString(Edges()),
                                   folder_.path() / "logs");
    for (const ripplemap::pb::Edge& edge : watcher_->map().edges()) {
      if (edge.kind() != "depends") continue;
      EXPECT_LT(edge.gain_low(), 1) << edge.DebugString();
      EXPECT_GT(edge.gain_high(), 1) << edge.DebugString();
    }
    for (const Json& version : watcher_->history()["versions"]) EXPECT_EQ(version["false_claims"], 0);
    EXPECT_EQ(ripplemap::Verify(live_->control(), watcher_->map(), {}).failed(), 0);
  }

  Mesh mesh_ = LoadMesh(SOURCE_DIR "/tests/depends/mesh.json");
  ripplemap::RunFolder folder_;
  std::unique_ptr<LiveMesh> live_;
  std::unique_ptr<MapWatcher> watcher_;
};

TEST_F(Depends, ProveAChainButNoCallThatIsNotWaitedFor) {
  Start();
  ExpectTheChain();
}

// The chain is usually proved within this time.
TEST_F(Depends, ProveNothingIfNothingIsReallyHeld) {
  constexpr double kSeconds = 100;
  Start();
  live_->NeutralizeInjectors();
  watcher_->Follow(live_->StartTraffic(kSeconds), kSeconds,
                   [](double, const auto&) { return !Interrupted(); });
  EXPECT_THAT(Edges(), testing::IsEmpty());
  const double holds = live_->Finish(kSeconds)["roles"]["agent"]["counters"]["ripplemap_agent_holds_total"];
  if (holds <= 100)
    ripplemap::BlameStallsOrFail(fmt::format("over 100 holds, beyond {}", holds), folder_.path() / "logs");
}

// The first proved call comes while the tests of `depends` are open.
TEST_F(Depends, GoOnWhenADetectorAndTheLeaderAreKilled) {
  Start();
  bool killed = false;
  ExpectTheChain([&] {
    if (watcher_->map().edges().empty() || std::exchange(killed, true)) return;
    const ripplemap::pb::ClusterStatus status = live_->control().GetStatus();
    const auto busiest =
        std::ranges::max_element(status.detectors(), {}, &ripplemap::pb::ClusterStatus::Detector::hosts);
    live_->crew().Find(busiest->name()).program.Kill();
    live_->crew().Find(status.leader()).program.Kill();
  });
}

}  // namespace
}  // namespace ripplemesh

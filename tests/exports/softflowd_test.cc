// Maps a mesh of real processes from softflowd's IPFIX records.
#include <gmock/gmock.h>

#include <set>

#include "mesh/deploy/map_watcher.h"
#include "mesh/lab/sandbox.h"
#include "mesh/model/mesh_file.h"
#include "mesh/model/semantics.h"
#include "mesh/run/live_mesh.h"
#include "tests/main/progress.h"
#include "tests/main/run_folder.h"

namespace ripplemesh {
namespace {
namespace fs = std::filesystem;
namespace pb = ripplemap::pb;

constexpr double kPatienceSeconds = 300;

// Each as "host to service".
std::set<std::string> SeenCalls(const pb::Map& map) {
  std::set<std::string> calls;
  for (const pb::Unexplained& call : map.unexplained()) {
    if (!call.to().empty()) calls.insert(call.host() + " to " + call.to());
  }
  return calls;
}

std::set<std::string> Edges(const pb::Map& map, const std::string& kind) {
  std::set<std::string> edges;
  for (const pb::Edge& edge : map.edges()) {
    if (edge.kind() == kind) edges.insert(edge.from() + " " + edge.to());
  }
  return edges;
}

// Runs until the map has the `edges` of that kind and the `seen` calls. It fails if the map has a false
// claim, or lacks one of those edges though the hosts could hold.
pb::Map MapOf(const Mesh& mesh, const std::string& kind, const std::set<std::string>& edges,
              const std::set<std::string>& seen = {}) {
  const ripplemap::RunFolder folder;
  const fs::path& out = folder.path();
  EnterLab(out);
  LiveMesh live(mesh, 1, out);
  MapWatcher watcher(live.control(), mesh, out, {});
  const auto is_proved = [&] { return std::ranges::includes(Edges(watcher.map(), kind), edges); };
  watcher.Follow(live.StartTraffic(kPatienceSeconds), kPatienceSeconds, [&](double, const auto&) {
    return !(is_proved() && std::ranges::includes(SeenCalls(watcher.map()), seen)) && !Interrupted();
  });
  EXPECT_EQ(watcher.score().FalseClaims(), 0);
  if (!is_proved())
    ripplemap::BlameStallsOrFail(kind + ", beyond " + testing::PrintToString(Edges(watcher.map(), kind)),
                                 out / "logs");
  return watcher.map();
}

TEST(Softflowd, ItsRecordsListEveryCallAndProveDrivesButNameNoCaller) {
  Mesh mesh = LoadMesh(SOURCE_DIR "/tests/exports/mesh.json");
  ExportAll(mesh);
  const std::set<std::string> calls = {"app to auth", "app to reports", "app to users",
                                       "db to auth",  "db to front",    "edge to orders"};
  const std::set<std::string> drives = {"front orders", "orders auth", "auth users"};
  const pb::Map map = MapOf(mesh, "drives", drives, calls);
  EXPECT_EQ(SeenCalls(map), calls);
  EXPECT_THAT(Edges(map, "calls"), testing::IsEmpty());
}

TEST(Softflowd, CallersHoldForAHostWithNoAgentAndItsDedicationMakesACall) {
  Mesh mesh = LoadMesh(SOURCE_DIR "/tests/exports/mesh.json");
  Host& edge = mesh.hosts.at(0);
  Export(edge);
  edge.dedicated = true;
  edge.agent = false;
  const pb::Map map = MapOf(mesh, "calls", {"front orders"});
  EXPECT_THAT(Edges(map, "drives"), testing::IsSubsetOf({"front orders"}));
  EXPECT_TRUE(!Edges(map, "calls").contains("front orders") || !Edges(map, "drives").empty());
}

}  // namespace
}  // namespace ripplemesh

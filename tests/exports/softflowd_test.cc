// Maps a mesh of real processes from softflowd's IPFIX records.
#include <gmock/gmock.h>

#include <set>

#include "mesh/deploy/map_watcher.h"
#include "mesh/lab/sandbox.h"
#include "mesh/model/mesh_file.h"
#include "mesh/model/semantics.h"
#include "mesh/run/live_mesh.h"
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

// Runs until the map is `done`, and fails if it has a false claim.
pb::Map MapOf(const Mesh& mesh, const std::function<bool(const pb::Map&)>& done) {
  const ripplemap::RunFolder folder;
  const fs::path& out = folder.path();
  EnterLab(out);
  LiveMesh live(mesh, 1, out);
  MapWatcher watcher(live.control(), mesh, out, {});
  watcher.Follow(live.StartTraffic(kPatienceSeconds), kPatienceSeconds,
                 [&](double, const auto&) { return !done(watcher.map()) && !Interrupted(); });
  EXPECT_EQ(watcher.score().FalseClaims(), 0);
  return watcher.map();
}

TEST(Softflowd, ItsRecordsListEveryCallAndProveDrivesButNameNoCaller) {
  Mesh mesh = LoadMesh(SOURCE_DIR "/tests/exports/mesh.json");
  ExportAll(mesh);
  const std::set<std::string> calls = {"app to auth", "app to reports", "app to users",
                                       "db to auth",  "db to front",    "edge to orders"};
  const std::set<std::string> drives = {"front orders", "orders auth", "auth users"};
  const pb::Map map = MapOf(mesh, [&](const pb::Map& now) {
    return std::ranges::includes(SeenCalls(now), calls) &&
           std::ranges::includes(Edges(now, "drives"), drives);
  });
  EXPECT_EQ(SeenCalls(map), calls);
  EXPECT_THAT(Edges(map, "drives"), testing::IsSupersetOf(drives));
  EXPECT_THAT(Edges(map, "calls"), testing::IsEmpty());
}

TEST(Softflowd, CallersHoldForAHostWithNoAgentAndItsDedicationMakesACall) {
  Mesh mesh = LoadMesh(SOURCE_DIR "/tests/exports/mesh.json");
  Host& edge = mesh.hosts.at(0);
  Export(edge);
  edge.dedicated = true;
  edge.agent = false;
  const pb::Map map =
      MapOf(mesh, [](const pb::Map& now) { return Edges(now, "calls").contains("front orders"); });
  EXPECT_THAT(Edges(map, "drives"), testing::ElementsAre("front orders"));
  EXPECT_THAT(Edges(map, "calls"), testing::Contains("front orders"));
}

}  // namespace
}  // namespace ripplemesh

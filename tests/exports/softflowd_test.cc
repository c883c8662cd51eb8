// Maps a mesh of real processes from softflowd's IPFIX records, with no agents.
#include <gmock/gmock.h>

#include <set>

#include "mesh/deploy/map_watcher.h"
#include "mesh/lab/sandbox.h"
#include "mesh/model/mesh_file.h"
#include "mesh/run/flow_exporters.h"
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

TEST(Softflowd, ItsRecordsListEveryCallAndNameNoCaller) {
  const Mesh mesh = LoadMesh(SOURCE_DIR "/tests/exports/mesh.json");
  const ripplemap::RunFolder folder;
  const fs::path& out = folder.path();
  EnterLab(out);
  LiveMesh live(mesh, 1, out);
  const std::vector<ripplemap::Process> exporters = RecordWithSoftflowd(live, out);

  MapWatcher watcher(live.control(), mesh, out, {});
  const std::set<std::string> calls = {"app to auth", "app to reports", "app to users",
                                       "db to auth",  "db to front",    "edge to orders"};
  watcher.Follow(live.StartTraffic(kPatienceSeconds), kPatienceSeconds, [&](double, const auto&) {
    return !std::ranges::includes(SeenCalls(watcher.map()), calls) && !Interrupted();
  });
  EXPECT_EQ(SeenCalls(watcher.map()), calls);
  EXPECT_EQ(watcher.score().kinds[kCalls].recall.part, 0);
  EXPECT_EQ(watcher.score().FalseClaims(), 0);
}

}  // namespace
}  // namespace ripplemesh

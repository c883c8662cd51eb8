// `ripplemesh run`, from the outside, with a whole cluster.
#include <gmock/gmock.h>

#include <csignal>
#include <list>

#include "formats/mapfile/map_json.h"
#include "mesh/deploy/report.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/process.h"
#include "tests/main/progress.h"
#include "tests/main/run_folder.h"

namespace ripplemesh {
namespace {

namespace fs = std::filesystem;
using ripplemap::kMillisecond;
using ripplemap::kMinute;
using ripplemap::Micros;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::IsSubsetOf;

constexpr const char* kProgram = BIN_DIR "/ripplemesh";
constexpr const char* kMesh = SOURCE_DIR "/tests/run/mesh.json";
constexpr Micros kPatience = 4 * kMinute;
constexpr Micros kPollPeriod = 100 * kMillisecond;

bool Eventually(const std::function<bool()>& condition) {
  for (Micros waited = 0; waited < kPatience; waited += kPollPeriod) {
    if (condition()) return true;
    ripplemap::SleepFor(kPollPeriod);
  }
  return false;
}

std::vector<std::string> ClaimsIn(const fs::path& map) {
  std::vector<std::string> claims;
  const ripplemap::pb::Map content = ripplemap::ReadMapFile(map);
  for (const auto& edge : content.edges())
    claims.push_back(edge.from() + " " + edge.kind() + " " + edge.to());
  return claims;
}

class MeshRun {
 public:
  explicit MeshRun(std::vector<std::string> options) {
    options.insert(options.begin(), {kProgram, "run", kMesh, "--out", out()});
    process_.emplace(ripplemap::Process::Options{.arguments = options});
  }

  ripplemap::Process& process() { return *process_; }
  fs::path out() const { return folder_.path(); }
  Json Report() const { return Json::parse(ripplemap::ReadFile(out() / "report.json")); }

  std::vector<std::string> Claims(const std::string& map) const { return ClaimsIn(out() / map); }

  void AwaitTheCall() const {
    const bool is_proved = Eventually([&] {
      return fs::exists(out() / "map.json") &&
             std::ranges::count(Claims("map.json"), "orders calls ledger") > 0;
    });
    if (!is_proved) ripplemap::BlameStallsOrFail("orders calls ledger", out() / "logs", kPatience);
  }

  bool AwaitServices() const {
    return Eventually([&] {
      return fs::exists(out() / "map.json") &&
             ripplemap::RunProgram({kProgram, "exec", out(), "db", "--", "ss", "-ltn"}).find(":8004") !=
                 std::string::npos;
    });
  }

  // The PID namespace that holds all of the run's programs.
  fs::path Sandbox() const {
    return fs::read_symlink("/proc/" + ripplemap::ReadFile(out() / "lab.pid") + "/ns/pid");
  }

 private:
  ripplemap::RunFolder folder_;
  std::optional<ripplemap::Process> process_;
};

// Counts only the living: an orphan that has ended may wait long to be collected.
int ProcessesIn(const fs::path& sandbox) {
  int count = 0;
  for (const auto& process : fs::directory_iterator("/proc")) {
    std::error_code gone;
    if (fs::read_symlink(process.path() / "ns/pid", gone) == sandbox &&
        fs::exists(process.path() / "cwd", gone))
      ++count;
  }
  return count;
}

TEST(RunTest, FindsTheCallAndNothingFalseWhileAPlaceboBesideItFindsNothing) {
  MeshRun real({"--seconds", "600", "--snapshots", "1"});
  MeshRun placebo({"--seconds", "45", "--placebo"});
  ASSERT_EQ(placebo.process().Wait(kPatience), 0);
  if (placebo.Report()["roles"]["agent"]["counters"]["ripplemap_agent_holds_total"] == 0)
    ripplemap::BlameStallsOrFail("a hold by the placebo", placebo.out() / "logs");
  EXPECT_NO_THROW(real.AwaitTheCall());
  real.process().Signal(SIGINT);
  ASSERT_EQ(real.process().Wait(kPatience), 128 + SIGINT);

  EXPECT_THAT(real.Claims("map-1.json"), IsEmpty());
  Json report = real.Report();
  EXPECT_NO_THROW(ripplemap::RunProgram({BIN_DIR "/ripplemap", "verify", "--map", real.out() / "map.json"}));
  EXPECT_EQ(report["map"]["went_back"], 0);
  for (const Json& version : report["map"]["versions"]) EXPECT_EQ(version["false_claims"], 0);
  EXPECT_EQ(report["traffic"]["failed"], 0);

  EXPECT_THAT(placebo.Claims("map.json"), IsEmpty());
  report = placebo.Report();
  EXPECT_EQ(report["records"]["stored_connections"], report["traffic"]["connections"]);
  EXPECT_EQ(report["records"]["incomplete_spans"], 0);
}

TEST(RunTest, FindsTheCallInCgroupsAndInContainers) {
  std::list<MeshRun> runs;
  const std::vector<std::string> options = {"--isolate=cgroups", "--isolate=containers"};
  for (const std::string& option : options)
    runs.emplace_back(std::vector<std::string>{"--seconds", "600", option});
  auto option = options.begin();
  for (MeshRun& run : runs) {
    SCOPED_TRACE(*option++);
    EXPECT_NO_THROW(run.AwaitTheCall());
    run.process().Signal(SIGINT);
    ASSERT_EQ(run.process().Wait(kPatience), 128 + SIGINT);
    const Json report = run.Report();
    for (const Json& version : report["map"]["versions"]) EXPECT_EQ(version["false_claims"], 0);
    EXPECT_EQ(report["map"]["went_back"], 0);
    EXPECT_EQ(report["traffic"]["failed"], 0);
  }
}

TEST(RunTest, WithoutOwnersTheCallIsOnlySeen) {
  MeshRun run({"--seconds", "45", "--sensor=requests"});
  ASSERT_EQ(run.process().Wait(kPatience), 0);
  const ripplemap::pb::Map map = ripplemap::ReadMapFile(run.out() / "map.json");
  EXPECT_THAT(map.unexplained(), Contains(testing::Property(&ripplemap::pb::Unexplained::to, "ledger")));
  EXPECT_THAT(run.Claims("map.json"), testing::Not(Contains("orders calls ledger")));
  EXPECT_EQ(run.Report()["traffic"]["failed"], 0);
}

// How soon a real run finds it depends on the machine, so the limit is set in simulated time.
TEST(RunTest, TheCallIsFoundWithin45SimulatedSeconds) {
  const ripplemap::RunFolder out;
  ripplemap::RunProgram({kProgram, "simulate", kMesh, "--seconds", "45", "--out", out.path()});
  EXPECT_THAT(ClaimsIn(out.path() / "map.json"), Contains("orders calls ledger"));
}

TEST(RunTest, ASimulationAllowsNoFalseRateThatAClusterRefuses) {
  const ripplemap::RunFolder out;
  const auto simulate = [&](const char* rate) {
    ripplemap::RunProgram(
        {kProgram, "simulate", kMesh, "--seconds", "1", "--out", out.path(), "--false-rate", rate});
  };
  EXPECT_THAT([&] { simulate("0.11"); },
              testing::ThrowsMessage<ripplemap::Error>(testing::HasSubstr("--false-rate")));
  simulate("0.1");
}

// Returns the names in the run's folder, once Ctrl-C has ended the run and all of its processes.
std::set<std::string> LeftAfterCtrlC(MeshRun& run) {
  const fs::path sandbox = run.Sandbox();
  run.process().Signal(SIGINT);
  EXPECT_EQ(run.process().Wait(kPatience), 128 + SIGINT);
  EXPECT_EQ(ProcessesIn(sandbox), 0);
  std::set<std::string> left;
  for (const auto& entry : fs::directory_iterator(run.out())) left.insert(entry.path().filename());
  return left;
}

TEST(RunTest, LeavesItsResultsAndNothingElseAfterCtrlC) {
  MeshRun run({"--seconds", "600", "--snapshots", "2"});
  ASSERT_TRUE(Eventually([&] { return fs::exists(run.out() / "map-2.json"); }));
  ASSERT_THAT(LeftAfterCtrlC(run), ElementsAre("logs", "map-2.json", "map.json", "report.json"));
  EXPECT_GT(run.Report()["traffic"]["connections"], 0);
}

// There is a report only if the start-up ends before the signal arrives.
TEST(RunTest, CleansUpAfterCtrlCDuringTheStartUp) {
  MeshRun run({"--seconds", "600"});
  ASSERT_TRUE(Eventually([&] { return fs::exists(run.out() / "logs"); }));
  const std::set<std::string> left = LeftAfterCtrlC(run);
  EXPECT_THAT(left, Contains("logs"));
  EXPECT_THAT(left, IsSubsetOf({"logs", "map.json", "report.json"}));
}

TEST(RunTest, LeavesNoProcessAfterAKill) {
  MeshRun run({"--seconds", "600"});
  ASSERT_TRUE(run.AwaitServices());
  const fs::path sandbox = run.Sandbox();
  EXPECT_GT(ProcessesIn(sandbox), 0);
  run.process().Signal(SIGKILL);
  EXPECT_TRUE(Eventually([&] { return ProcessesIn(sandbox) == 0; }));
}

}  // namespace
}  // namespace ripplemesh

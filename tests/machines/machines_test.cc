// The three steps of a run on real machines, with a network namespace for each machine.
#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <list>

#include "mesh/deploy/report.h"
#include "mesh/lab/network.h"
#include "mesh/lab/sandbox.h"
#include "mesh/model/mesh_file.h"
#include "mesh/model/semantics.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/process.h"
#include "tests/main/run_folder.h"

namespace ripplemesh {
namespace {

namespace fs = std::filesystem;
using ripplemap::kSecond;
using ripplemap::ReadFile;
using ripplemap::RunProgram;
using ripplemap::SystemClock;
using testing::ContainsRegex;

constexpr const char* kProgram = BIN_DIR "/ripplemesh";
constexpr const char* kMesh = SOURCE_DIR "/tests/run/mesh.json";
constexpr int kLeadSeconds = 20;
constexpr int kTrafficSeconds = 20;
constexpr ripplemap::Micros kPatience = 2 * ripplemap::kMinute;

void KillChild(pid_t parent, const std::string& name) {
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", parent));
  for (pid_t child = 0; children >> child;) {
    if (ReadFile(fmt::format("/proc/{}/cmdline", child)).find(name) != std::string::npos)
      kill(child, SIGKILL);
  }
}

TEST(Machines, RunUnattendedWithTheCheckerAndRestartANodeThatDies) {
  EnterSandbox(testing::TempDir() + "machines-" + std::to_string(getpid()));
  setenv("TMPDIR", "/run", 1);  // in memory: the run keeps a timetable, and would not wait for a busy disk
  const ripplemap::RunFolder scratch;
  const fs::path plan = scratch.path() / "plan";
  const fs::path shares = scratch.path() / "shares";
  const fs::path out = scratch.path() / "out";
  const std::vector<Network::Node> machines = {{"edge"}, {"app"}, {"db"}, {"appliance"}, {"watcher"}};
  const Network network(machines, {});
  // The appliance has no agent, and softflowd records it.
  Mesh mesh = LoadMesh(kMesh);
  Export(mesh.hosts.emplace_back(Host{.name = "appliance", .agent = false}));
  mesh.services.at(1).hosts = {3};
  ripplemap::WriteFile(scratch.path() / "mesh.json", FormatMesh(mesh));
  std::vector<std::string> hosts;
  for (const Host& host : mesh.hosts) hosts.push_back(network.AddressOf(host.name));
  RunProgram({kProgram, "machines", "prepare", scratch.path() / "mesh.json", "--out", plan, "--hosts",
              absl::StrJoin(hosts, ","), "--watcher", network.AddressOf("watcher"), "--interface", "eth0"});

  const int64_t start = SystemClock().Now() / kSecond + kLeadSeconds;
  std::list<ripplemap::Process> running;
  for (const Network::Node& machine : machines) {
    const std::vector<std::string> command = {kProgram,    "machines",
                                              "start",     plan,
                                              "--address", network.AddressOf(machine.name),
                                              "--at",      std::to_string(start),
                                              "--seconds", std::to_string(kTrafficSeconds),
                                              "--data",    scratch.path() / machine.name,
                                              "--out",     shares / machine.name};
    running.emplace_back(ripplemap::Process::Options{.arguments = CommandInNode(machine.name, command)});
  }
  ripplemap::SleepFor((start + kTrafficSeconds / 2) * kSecond - SystemClock().Now());
  KillChild(running.front().pid(), "rm-collector-1");

  const ripplemap::Micros limit = SystemClock().Steady() + kPatience;
  for (const Network::Node& machine : machines) {
    while (!fs::exists(shares / machine.name / "share.tar.zst") && SystemClock().Steady() < limit) {
      ripplemap::SleepFor(kSecond);
    }
  }
  // It throws, quoting the verdict, unless every promise held.
  const std::string printed = RunProgram({kProgram, "machines", "gather", plan, shares, "--out", out});
  std::cout << printed;
  EXPECT_THAT(printed, ContainsRegex("acknowledged records: [1-9]"));
  EXPECT_THAT(printed, ContainsRegex("connections matched to the wire: [1-9]"));
  const Json report = Json::parse(ReadFile(out / "report.json"));
  EXPECT_EQ(report["silent_machines"].size(), 0);
  EXPECT_EQ(report["crashed"].size(), 0);
  EXPECT_EQ(report["roles"]["exporter"]["processes"], 1);
  EXPECT_GT(report["roles"]["collector"]["counters"]["ripplemap_export_flows_total"], 0);
  EXPECT_EQ(report["restarted"].dump(), R"({"rm-collector-1":[137]})");
  EXPECT_GT(report["traffic"]["connections"], 0);
  EXPECT_EQ(report["records"]["stored_connections"], report["traffic"]["connections"]);
}

TEST(Machines, TheEstatesBenchmarkReadsBackWhatItsPortionsSent) {
  EnterSandbox(testing::TempDir() + "estate-" + std::to_string(getpid()));
  setenv("TMPDIR", "/run", 1);
  RunProgram({"ip", "link", "set", "lo", "up"});
  const ripplemap::RunFolder run;
  const fs::path plan = run.path() / "plan";
  const std::string servers = "127.0.0.1,127.0.0.2,127.0.0.3";
  RunProgram({kProgram, "bench", "estate", "prepare", kMesh, "--out", plan, "--seconds=10", "--portions=3",
              "--senders=127.0.0.4", "--collectors=" + servers, "--detectors=" + servers,
              "--controllers=" + servers});
  RunProgram({kProgram, "bench", "estate", "start", plan, "--data", run.path() / "data", "--out",
              run.path() / "shares", fmt::format("--at={}", SystemClock().Now() / kSecond + kLeadSeconds)});
  // It throws if a node crashed or a record was lost.
  Json figures =
      Json::parse(RunProgram({kProgram, "bench", "estate", "gather", plan, run.path() / "shares"}));
  EXPECT_GT(figures["records_verified"], 0);
  EXPECT_GT(figures["warm"]["collector"]["cores"], 0);
}

}  // namespace
}  // namespace ripplemesh

#include <unistd.h>

#include <iostream>

#include "mesh/cli/isolation_option.h"
#include "mesh/cli/sensor_option.h"
#include "mesh/deploy/map_watcher.h"
#include "mesh/lab/sandbox.h"
#include "mesh/run/live_mesh.h"
#include "mesh/run/progress.h"
#include "mesh/run/rolling_upgrade.h"
#include "mesh/score/report.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/command_line.h"
#include "plumbing/base/file.h"

namespace ripplemesh {
namespace {

using ripplemap::Micros;

constexpr int kInterruptedExitCode = 130;
constexpr double kShareBeforeUpgrade = 0.25;

struct RunOptions {
  std::string mesh;
  uint32_t seconds = 0;
  std::string out;
  uint64_t seed = 1;
  std::vector<uint32_t> snapshots;
  bool placebo = false;
  bool softflowd = false;
  std::string sensor;
  LabOptions lab;
};

void Run(const RunOptions& options) {
  Mesh mesh = LoadMeshWithSensor(options.mesh, options.sensor);
  if (options.softflowd) ExportAll(mesh);
  const std::filesystem::path out = options.out;
  EnterLab(out);
  std::cout << fmt::format("Starting a cluster, and {} services on {} hosts. Logs are in {}\n",
                           mesh.services.size(), mesh.hosts.size(), (out / "logs").string())
            << std::flush;
  LiveMesh live(mesh, options.seed, out, {}, options.lab);
  if (options.placebo) live.NeutralizeInjectors();
  MapWatcher watcher(live.control(), mesh, out, options.snapshots);
  const Micros start = live.StartTraffic(options.seconds);

  std::optional<RollingUpgrade> upgrade;
  if (!options.lab.older_program.empty()) upgrade.emplace(live.crew(), options.seconds * kShareBeforeUpgrade);
  std::optional<Progress> progress(std::in_place, std::cout, isatty(STDOUT_FILENO) != 0, options.seconds);
  const double ran_s = watcher.Follow(start, options.seconds, [&](double now_s, const auto& added) {
    progress->Show(now_s, added, watcher.score());
    if (upgrade) upgrade->Step(now_s, watcher.map());
    return !Interrupted();
  });
  progress.reset();

  Json report = live.Finish(ran_s);
  watcher.SaveEvidence();
  report["map"] = watcher.history();
  if (upgrade) report["upgrade"] = upgrade->Report(watcher.map());
  ripplemap::WriteFile(out / "report.json", report.dump(1) + "\n");
  std::cout << FormatSummary(report) << '\n' << FormatScore(watcher.score());
  live.crew().RequireNoCrash();
  if (report["map"]["went_back"] != 0) throw ripplemap::Error("the map's version went back");
}

// An interruption during the start-up comes out of Run as an error, and a later one does not.
void RunUnlessInterrupted(const RunOptions& options) {
  try {
    Run(options);
  } catch (const ripplemap::Error&) {
    if (!Interrupted()) throw;
  }
  if (Interrupted()) throw CLI::RuntimeError(kInterruptedExitCode);
}

}  // namespace

void AddRunCommand(CLI::App& app) {
  const auto options = std::make_shared<RunOptions>();
  CLI::App* command =
      app.add_subcommand("run", "Map a mesh of real processes with a whole cluster (needs root)");
  command->add_option("MESH", options->mesh, "The mesh file")->required();
  command->add_option("--seconds", options->seconds, "How long the traffic lasts")
      ->required()
      ->check(CLI::PositiveNumber);
  command->add_option("--out", options->out, "The folder for maps, logs and the report")->required();
  command->add_option("--seed", options->seed, "Seeds the traffic; the agents' coins stay secret");
  command->add_option("--snapshots", options->snapshots, "Also save the map at these seconds")
      ->delimiter(',');
  command->add_flag("--softflowd", options->softflowd,
                    "Record with softflowd, and let the agents only inject");
  command->add_flag("--placebo", options->placebo, "Let the agents log marks, but hold nothing");
  command
      ->add_option("--upgrade-from", options->lab.older_program,
                   "Start with this older ripplemap, and upgrade node by node")
      ->check(CLI::ExistingFile);
  AddSensorOption(*command, options->sensor);
  AddIsolationOption(*command, options->lab.isolation);
  command->callback([options] { RunUnlessInterrupted(*options); });
}

}  // namespace ripplemesh

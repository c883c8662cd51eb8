#include <iostream>

#include "mesh/cli/isolation_option.h"
#include "mesh/faults/trial/trial.h"
#include "mesh/faults/trial/workload.h"
#include "mesh/model/mesh_file.h"
#include "plumbing/base/command_line.h"
#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "plumbing/base/stop_signal.h"

namespace ripplemesh {
namespace {

namespace fs = std::filesystem;

void Conclude(const Verdict& verdict) {
  std::cout << verdict.ToString() << std::flush;
  if (!verdict.Kept()) throw CLI::RuntimeError(verdict.KeptButForStalls() ? 3 : 1);
}

void AddCheck(CLI::App& faults) {
  const auto folders = std::make_shared<std::vector<fs::path>>();
  CLI::App* command = faults.add_subcommand("check", "Check recorded runs, and pool their figures");
  command->add_option("DIR", *folders, "A run's folder, with mesh.json and .history files")
      ->required()
      ->check(CLI::ExistingDirectory);
  command->callback([folders] {
    Verdict verdict;
    for (const fs::path& folder : *folders) verdict.Add(CheckFolder(folder));
    Conclude(verdict);
  });
}

// For real machines.
void AddRecorders(CLI::App& faults) {
  struct Options {
    fs::path plan;
    std::string address;
    std::string interface;
    fs::path out;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* watch = faults.add_subcommand("watch", "Be the clients of real machines' cluster, until SIGTERM");
  CLI::App* tap =
      faults.add_subcommand("tap", "Capture the wire on one real host, until SIGTERM (needs root)");
  for (CLI::App* command : {watch, tap}) {
    command->add_option("PLAN", options->plan, "The folder from `machines prepare`")->required();
    command->add_option("--out", options->out, "The folder for the history")->required();
  }
  tap->add_option("--address", options->address, "This machine's address in the plan")->required();
  tap->add_option("--interface", options->interface, "The one that leads to the other hosts")->required();
  watch->callback([options] { WatchCluster(options->plan, options->out, ripplemap::StopOnSignal()); });
  tap->callback([options] {
    TapHost(options->plan, options->address, options->interface, options->out, ripplemap::StopOnSignal());
  });
}

}  // namespace

void AddFaultsCommand(CLI::App& app) {
  struct Options : TrialOptions {
    fs::path mesh;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* faults =
      app.add_subcommand("faults", "Check every promise under load and random faults (needs root)");
  faults->add_option("--seconds", options->seconds, "No new round of faults begins after this long")
      ->check(CLI::PositiveNumber);
  faults->add_option("--seed", options->seed, "Seeds the faults and the traffic");
  faults->add_option("--out", options->out, "The folder for the history, the logs and verdict.txt");
  faults->add_option("--mesh", options->mesh, "A mesh file to run instead of the built-in one");
  faults
      ->add_option("--retention-minutes", options->retention_minutes, "How long the collectors keep records")
      ->check(CLI::PositiveNumber);
  faults->add_option("--drills", options->drills, "Faults to play first, each by itself, such as pause")
      ->delimiter(',');
  faults
      ->add_option("--upgrade-from", options->older_program,
                   "Start with this older ripplemap, and upgrade under faults")
      ->check(CLI::ExistingFile);
  faults->add_option("--message-minutes", options->message_minutes, "How soon the collectors thin records")
      ->check(CLI::PositiveNumber)
      ->excludes("--upgrade-from");
  faults
      ->add_option("--no-agent", options->no_agent,
                   "Have the catalog say in turn that this host has no agent, and that it has one")
      ->excludes("--upgrade-from");
  faults->add_option("--holder-seconds", options->holder_seconds, "How long each of those turns lasts")
      ->check(CLI::PositiveNumber);
  faults->add_option("--removal-seconds", options->removal_seconds,
                     "The silence after which an edge may go, for a build in which that is not a day");
  AddIsolationOption(*faults, options->isolation);
  AddCheck(*faults);
  AddRecorders(*faults);
  faults->callback([faults, options] {
    if (!faults->get_subcommands().empty()) return;
    if (options->seconds == 0 || options->out.empty())
      throw ripplemap::Error("--seconds and --out are required");
    const Mesh mesh = options->mesh.empty() ? FaultWorkload(options->seconds) : LoadMesh(options->mesh);
    if (options->mesh.empty()) options->udp_services = UdpServicesOfWorkload();
    RunUnderFaults(mesh, *options);
    const Verdict verdict = CheckFolder(options->out);
    ripplemap::WriteFile(options->out / "verdict.txt", verdict.ToString());
    Conclude(verdict);
  });
}

}  // namespace ripplemesh

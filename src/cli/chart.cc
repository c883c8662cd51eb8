// The command that the Helm chart's hooks run. It is not for people, so --help leaves it out.
#include <CLI/App.hpp>

#include "plumbing/base/file.h"
#include "roles/chart/hooks.h"
#include "roles/cluster/setup.h"

namespace ripplemap {
namespace {

struct HookOptions {
  std::string hook;
  std::string name_space;
  std::filesystem::path files;
  chart::LocalVolumes volumes;
};

void RunHook(const HookOptions& options) {
  chart::Release release(kubernetes::AccessFromPod(), options.name_space);
  if (options.hook == "prepare")
    return Prepare(release, LoadCluster(ClusterFile(options.files)), options.volumes);
  if (options.hook == "restore") return Restore(release);
  if (options.hook == "roll") return Roll(release);
  if (options.hook == "save") return Save(release);
  if (options.hook == "clear")
    return Clear(release, ReadFile(options.files / "sweeper.yaml"),
                 ReadFile(options.files / "data-sweeper.yaml"));
  throw Error("the chart has no hook {:?}", options.hook);
}

}  // namespace

void AddChartCommand(CLI::App& app) {
  auto options = std::make_shared<HookOptions>();
  CLI::App* command = app.add_subcommand("chart-hook", "Run one of the Helm chart's hooks")->group("");
  command->add_option("hook", options->hook, "prepare, restore, roll, save or clear")->required();
  command->add_option("--namespace", options->name_space, "The release's")->required();
  command->add_option("--files", options->files, "The folder with the chart's ConfigMap")->required();
  command->add_option("--node-folder", options->volumes.folder, "Where nodes keep the servers' data");
  command->add_option("--node-selector", options->volumes.node_selector, "Which nodes may have servers");
  command->callback([options] { RunHook(*options); });
}

}  // namespace ripplemap

// The command that the Helm chart's hooks run. It is not for people, so --help leaves it out.
#include <CLI/App.hpp>

#include "plumbing/base/file.h"
#include "roles/chart/hooks.h"
#include "roles/chart/packs.h"
#include "roles/cluster/setup.h"

namespace ripplemap {
namespace {

struct HookOptions {
  std::string hook;
  std::string name_space;
  std::filesystem::path files;
  chart::LocalVolumes volumes;
  size_t server = 0;
  size_t pack_bytes = 0;
  bool delete_data = false;
};

void RunHook(const HookOptions& options) {
  chart::Release release(kubernetes::AccessFromPod(), options.name_space);
  if (options.hook == "pack") return Pack(release, options.server, options.files, options.pack_bytes);
  if (options.hook == "unpack") return Unpack(release, options.server, options.files);
  if (options.hook == "roll") return Roll(release);
  const chart::Manifests manifests = {ReadFile(options.files / "mover.yaml"),
                                      ReadFile(options.files / "sweeper.yaml"),
                                      ReadFile(options.files / "data-sweeper.yaml")};
  if (options.hook == "prepare")
    return Prepare(release, LoadCluster(ClusterFile(options.files)), options.volumes, manifests);
  const chart::Parting unless_deleted =
      options.pack_bytes > 0 ? chart::Parting::kPack : chart::Parting::kKeep;
  if (options.hook == "clear")
    return Clear(release, options.delete_data ? chart::Parting::kDelete : unless_deleted, manifests);
  throw Error("the chart has no hook {:?}", options.hook);
}

}  // namespace

void AddChartCommand(CLI::App& app) {
  auto options = std::make_shared<HookOptions>();
  CLI::App* command = app.add_subcommand("chart-hook", "Run one of the Helm chart's hooks")->group("");
  command->add_option("hook", options->hook, "prepare, roll or clear; or pack or unpack, on a server's node")
      ->required();
  command->add_option("--namespace", options->name_space, "The release's")->required();
  command
      ->add_option("--files", options->files,
                   "The folder with the chart's ConfigMap, or with the server's data")
      ->required();
  command->add_option("--node-folder", options->volumes.folder, "Where nodes keep the servers' data");
  command->add_option("--node-selector", options->volumes.node_selector, "Which nodes may have servers");
  command->add_option("--server", options->server, "The server's number");
  command->add_option("--pack-bytes", options->pack_bytes,
                      "The most that an uninstall packs for each server");
  command->add_flag("--delete-data", options->delete_data, "Have an uninstall delete the servers' data");
  command->callback([options] { RunHook(*options); });
}

}  // namespace ripplemap

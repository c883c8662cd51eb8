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
  chart::Values values;
  size_t server = 0;
};

void RunHook(const HookOptions& options) {
  const std::unique_ptr<chart::Api> api = chart::ApiOfPod();
  chart::Release release(*api, options.name_space);
  if (options.hook == "unpack") return Unpack(release, options.server, options.files);
  chart::Values values = options.values;
  if (std::filesystem::exists(ClusterFile(options.files)))
    values.cluster = LoadCluster(ClusterFile(options.files));
  values.unpacker = ReadFile(options.files / "unpacker.yaml");
  values.eraser = ReadFile(options.files / "eraser.yaml");
  values.sweeper = ReadFile(options.files / "sweeper.yaml");
  if (options.hook == "prepare") return Prepare(release, values);
  if (options.hook == "keep") return KeepVolumes(release, values);
  if (options.hook == "roll") return Roll(release, values);
  if (options.hook == "clear") return Clear(release, values);
  throw Error("the chart has no hook {:?}", options.hook);
}

}  // namespace

void AddChartCommand(CLI::App& app) {
  auto options = std::make_shared<HookOptions>();
  CLI::App* command = app.add_subcommand("chart-hook", "Run one of the Helm chart's hooks")->group("");
  command->add_option("hook", options->hook, "prepare, keep, roll or clear; or unpack, on a server's node")
      ->required();
  command->add_option("--namespace", options->name_space, "The release's")->required();
  command
      ->add_option("--files", options->files,
                   "The folder with the chart's ConfigMap, or with the server's data")
      ->required();
  command->add_option("--node-folder", options->values.node_folder, "Where nodes keep new servers' data");
  command->add_option("--storage-class", options->values.storage_class, "That of the servers' volumes");
  command->add_option("--storage-size", options->values.storage_size, "What each server's claim asks for");
  command->add_option("--node-selector", options->values.node_selector, "Which nodes may have servers");
  command->add_option("--tolerations", options->values.tolerations, "The servers', as JSON");
  command->add_option("--digest", options->values.digest, "What the pods of up-to-date servers have noted");
  command->add_flag("--accept-deleting-class", options->values.accept_deleting_class,
                    "Accept a storage class that deletes a volume with its claim");
  command->add_option("--server", options->server, "The server's number");
  command->add_flag("--delete-data", options->values.delete_data,
                    "Have an uninstall delete the servers' data");
  command->callback([options] { RunHook(*options); });
}

}  // namespace ripplemap

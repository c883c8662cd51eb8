#include <CLI/App.hpp>
#include <memory>
#include <utility>

#include "formats/catalog_file/catalog_file.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/stop_signal.h"
#include "plumbing/config/config.h"
#include "roles/cluster/layout.h"
#include "roles/cluster/local.h"
#include "roles/cluster/setup.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

constexpr Micros kStartTimeout = kMinute;
constexpr Micros kNoticePeriod = 10 * kSecond;

struct UpOptions {
  std::string catalog;
  std::string folder = kDefaultClusterFolder;
  std::string agent;
};

pb::Cluster Prepare(const UpOptions& options) {
  const fs::path saved = ClusterFile(options.folder);
  pb::Catalog catalog;
  if (!options.catalog.empty()) {
    catalog = LoadCatalogFile(options.catalog);
  } else if (fs::exists(saved)) {
    return LoadCluster(saved);
  }
  WriteCluster(fs::exists(saved) ? LoadCluster(saved) : LocalCluster(catalog), catalog, options.folder);
  return LoadCluster(saved);
}

void PrintCommands(const fs::path& folder) {
  fmt::print("  commands  export RIPPLEMAP_CONFIG={}\n",
             fs::absolute(ClientConfigFile(folder, "operator")).native());
}

// A cluster that has lost data waits for a command, which needs its nodes running.
void WaitForMending(LocalNodes& nodes, const fs::path& folder, const std::stop_token& stop) {
  for (std::string told;;) {
    const std::string problem = nodes.AwaitHealth(kNoticePeriod, stop);
    if (problem.empty()) return;
    if (std::exchange(told, problem) == problem) continue;
    fmt::print("The cluster is waiting, since {}\n", problem);
    PrintCommands(folder);
    std::fflush(stdout);
  }
}

void Announce(const pb::Cluster& cluster, const fs::path& folder) {
  const pb::Config client = LoadConfig(fs::absolute(ClientConfigFile(folder, "operator")));
  fmt::print("The cluster is up, with {} nodes. Ctrl-C stops it.\n", cluster.nodes_size());
  if (IsTrial(cluster)) fmt::print("{}\n", kTrialWarning);
  PrintCommands(folder);
  fmt::print("  web page  https://{}/ (the token is in {})\n", client.controllers(0).http_address(),
             client.client().token());
  fmt::print("  logs      {}\n", (folder / "nodes/*/node.log").native());
  std::fflush(stdout);
}

void Up(const UpOptions& options) {
  const std::stop_token stop = StopOnSignal();
  const Descriptor lock = LockFolder(options.folder);
  const bool is_new = !fs::exists(ClusterFile(options.folder));
  if (!options.catalog.empty() && !is_new) {
    fmt::print(
        "This cluster keeps the catalog that it has. To change that, run `ripplemap catalog apply {}`.\n",
        options.catalog);
  }
  const pb::Cluster cluster = Prepare(options);
  if (!options.agent.empty() && !fs::exists(AgentConfigFile(options.folder, options.agent))) {
    throw Error("--agent: the catalog has no host {:?}", options.agent);
  }
  LocalNodes nodes(OwnProgram());
  for (const pb::Cluster::Node& node : cluster.nodes())
    nodes.Start(NodeConfigFile(options.folder, node.name()));
  is_new ? nodes.WaitUntilHealthy(kStartTimeout, stop) : WaitForMending(nodes, options.folder, stop);
  if (stop.stop_requested()) return;
  if (!options.agent.empty()) nodes.Start(AgentConfigFile(options.folder, options.agent));
  Announce(cluster, options.folder);
  while (SleepFor(kSecond, stop)) nodes.ReportEnded();
}

}  // namespace

void AddUpCommand(CLI::App& app) {
  auto options = std::make_shared<UpOptions>();
  CLI::App* command =
      app.add_subcommand("up", "Run a whole cluster on this machine's loopback, until Ctrl-C");
  command->add_option("--catalog", options->catalog, "The hosts and services to start with");
  command->add_option("--dir", options->folder, "Where its configs and data are kept")->capture_default_str();
  command->add_option("--agent", options->agent, "Also run this host's agent, here (needs root)")
      ->type_name("HOST");
  command->callback([options] { Up(*options); });
}

}  // namespace ripplemap

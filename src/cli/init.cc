#include <CLI/App.hpp>
#include <algorithm>
#include <memory>

#include "formats/catalog_file/catalog_file.h"
#include "plumbing/base/error.h"
#include "plumbing/config/config.h"
#include "roles/cluster/layout.h"
#include "roles/cluster/setup.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

struct InitOptions {
  std::string catalog;
  std::string cluster;
  std::string folder = kDefaultClusterFolder;
  std::string metrics_address;
  int joining = 0;  // above 0 for --joining, and below for --no-joining
  std::set<std::string> new_keys;
  std::set<std::string> moving;
  std::set<std::string> removed;
  std::set<std::string> removed_sites;
  std::vector<std::string> machines;                       // ADDRESS=HOST
  std::map<std::string, std::vector<std::string>> places;  // SITE=ADDRESS, by role
};

void AddNode(const std::string& role, const std::string& place, pb::Cluster& cluster) {
  const size_t equals = place.rfind('=');
  if (equals == std::string::npos) throw Error("--{}: expected SITE=ADDRESS, not {:?}", role, place);
  pb::Cluster::Node node;
  node.set_role(role);
  node.set_site(place.substr(0, equals));
  node.set_address(place.substr(equals + 1));
  const auto neighbour = std::ranges::find(cluster.nodes(), node.address(), &pb::Cluster::Node::address);
  if (neighbour != cluster.nodes().end()) node.set_machine(neighbour->machine());
  *cluster.add_nodes() = node;
}

// Naming a node that the cluster already has adds nothing, so a command can be run twice.
void AddNodes(const InitOptions& options, pb::Cluster& cluster) {
  std::multiset<std::pair<std::string, std::string>> known;
  for (const pb::Cluster::Node& node : cluster.nodes())
    known.emplace(node.role(), node.site() + "=" + node.address());
  for (const auto& [role, places] : options.places) {
    for (const std::string& place : places) {
      if (!known.extract({role, place})) AddNode(role, place, cluster);
    }
  }
}

void NameMachines(const InitOptions& options, pb::Cluster& cluster) {
  for (const std::string& machine : options.machines) {
    const size_t equals = machine.find('=');
    if (equals == std::string::npos || equals + 1 == machine.size())
      throw Error("--machine: expected ADDRESS=HOST, not {:?}", machine);
    NameMachine(machine.substr(0, equals), machine.substr(equals + 1), cluster);
  }
}

// Returns the names of the nodes that have gone.
std::vector<std::string> RemoveNodes(const InitOptions& options, pb::Cluster& cluster, pb::Catalog& catalog) {
  const pb::Cluster before = cluster;
  for (const std::string& name : options.removed) RemoveNode(name, cluster);
  for (const std::string& site : options.removed_sites) RemoveSite(site, cluster, catalog);
  std::vector<std::string> gone;
  for (const pb::Cluster::Node& node : before.nodes()) {
    if (std::ranges::count(cluster.nodes(), node.name(), &pb::Cluster::Node::name) == 0)
      gone.push_back(node.name());
  }
  return gone;
}

// A node that runs on this machine has its data in there, so nothing is deleted.
void SetAside(const std::string& name, const fs::path& folder) {
  const fs::path from = NodeConfigFile(folder, name).parent_path();
  if (!fs::exists(from)) return;
  fs::create_directories(folder / "removed");
  fs::path to = folder / "removed" / name;
  for (int number = 2; fs::exists(to); ++number) to.replace_filename(fmt::format("{}.{}", name, number));
  fs::rename(from, to);
  fmt::print("Removed {}. Its folder is now {}. Its keys end once this change is rolled out.\n", name,
             to.native());
}

void Init(const InitOptions& options) {
  const bool removes = !options.removed.empty() || !options.removed_sites.empty();
  if (removes && !options.cluster.empty())
    throw Error("--remove and --remove-site can't be used with --cluster");
  const fs::path saved = ClusterFile(options.folder);
  pb::Catalog catalog;
  if (!options.catalog.empty() || fs::exists(saved))
    catalog =
        LoadCatalogFile(options.catalog.empty() ? CatalogCopy(options.folder) : fs::path(options.catalog));
  const fs::path description =
      options.cluster.empty() && fs::exists(saved) ? saved : fs::path(options.cluster);
  pb::Cluster cluster = description.empty() ? pb::Cluster() : LoadCluster(description);
  // An existing cluster's authority goes to its controllers only when that is asked for.
  cluster.set_joining(options.joining != 0
                          ? options.joining > 0
                          : cluster.joining() || !fs::exists(saved) || LoadCluster(saved).joining());
  const std::vector<std::string> gone = RemoveNodes(options, cluster, catalog);
  AddNodes(options, cluster);
  NameMachines(options, cluster);
  if (!options.metrics_address.empty()) cluster.set_metrics_address(options.metrics_address);
  try {
    CompleteCluster(cluster, catalog);
  } catch (const Error& error) {
    throw Error("{}: {}", description.empty() ? "the command line" : description.native(), error.what());
  }

  const std::vector<fs::path> changed =
      WriteCluster(cluster, catalog, options.folder, {options.moving, {gone.begin(), gone.end()}}, [&] {
        for (const std::string& name : options.new_keys) DiscardKeys(options.folder, name);
        for (const std::string& name : gone) SetAside(name, options.folder);
      });
  if (IsTrial(cluster)) fmt::print("{}\n", kTrialWarning);
  if (changed.empty()) return fmt::print("{} is up to date.\n", options.folder);
  fmt::print(
      "Wrote {} folders. Copy each to its machine, and run `ripplemap serve FOLDER/config.yaml` there.\n",
      changed.size());
  for (const fs::path& folder : changed) fmt::print("  {}\n", folder.native());
  fmt::print("Keep {} private: it can make any certificate.\n",
             (fs::path(options.folder) / "authority").native());
}

}  // namespace

void AddInitCommand(CLI::App& app) {
  auto options = std::make_shared<InitOptions>();
  CLI::App* command = app.add_subcommand(
      "init", "Make every node's certificate and config, or add nodes and hosts to a cluster");
  command->add_option("--catalog", options->catalog,
                      "Hosts and services to start with; each host gets an agent's folder");
  command->add_option("--cluster", options->cluster, "A YAML or JSON file that says where the nodes live");
  command->add_option("--out", options->folder, "The cluster's folder")->capture_default_str();
  for (const std::string role : {"etcd", "collector", "detector", "controller"}) {
    command->add_option("--" + role, options->places[role], "Add " + role + " nodes")
        ->type_name("SITE=ADDRESS")
        ->delimiter(',');
  }
  command
      ->add_option("--move", options->moving,
                   "Nodes that have a new address or port in the cluster's description")
      ->type_name("NAME")
      ->delimiter(',');
  command->add_option("--remove", options->removed, "Nodes that are stopped, or gone for good")
      ->type_name("NAME")
      ->delimiter(',');
  command
      ->add_option("--remove-site", options->removed_sites,
                   "A site that is gone for good, with all its nodes")
      ->type_name("SITE")
      ->delimiter(',');
  command
      ->add_option("--machine", options->machines,
                   "The physical host, or the zone, of the virtual machine at an address")
      ->type_name("ADDRESS=HOST")
      ->delimiter(',');
  command->add_flag(
      "--joining,!--no-joining", options->joining,
      "Whether controllers let agents join, and renew certificates (default: yes for a new cluster)");
  command
      ->add_option("--new-key", options->new_keys, "Nodes, agents or clients whose keys are to be replaced")
      ->type_name("NAME")
      ->delimiter(',');
  command->add_option("--metrics-address", options->metrics_address,
                      "Where new nodes serve /metrics and /healthz (default: 127.0.0.1)");
  command->callback([options] { Init(*options); });
}

}  // namespace ripplemap

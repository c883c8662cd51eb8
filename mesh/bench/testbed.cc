#include "mesh/bench/testbed.h"

#include <absl/time/time.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <fstream>
#include <set>

#include "formats/catalog_file/catalog_file.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/config/config.h"
#include "plumbing/config/yaml.h"
#include "plumbing/metrics/scrape.h"
#include "questions/client/control_client.h"
#include "roles/cluster/layout.h"
#include "roles/cluster/setup.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

constexpr double kKibPerMib = 1024;

// The usual local cluster, with that many collectors in each site, and that many controllers.
pb::Cluster Layout(const pb::Catalog& catalog, const Testbed::Options& options) {
  const pb::Cluster usual = LocalCluster(catalog);
  pb::Cluster cluster;
  std::set<std::string> sites;
  std::vector<pb::Cluster::Node> controllers;
  for (const pb::Cluster::Node& node : usual.nodes()) {
    int copies = 1;
    if (node.role() == "collector") copies = sites.insert(node.site()).second ? options.collectors : 0;
    if (node.role() == "controller") {
      controllers.push_back(node);
      continue;
    }
    for (int i = 0; i < copies; ++i) *cluster.add_nodes() = node;
  }
  for (int i = 0; i < options.controllers; ++i) *cluster.add_nodes() = controllers[i % controllers.size()];
  cluster.mutable_controller()->set_shards(options.shards);
  const std::vector<uint16_t> ports = FreePorts(size_t{kPortsPerNode} * cluster.nodes_size());
  for (int i = 0; i < cluster.nodes_size(); ++i) cluster.mutable_nodes(i)->set_port(ports[i * kPortsPerNode]);
  return cluster;
}

// Simulated agents need no folders, and writing each one costs several syncs.
pb::Catalog OneHostEachSite(const pb::Catalog& catalog) {
  pb::Catalog few;
  std::set<std::string> sites;
  for (const pb::Catalog::Host& host : catalog.hosts()) {
    if (sites.insert(host.site()).second) *few.add_hosts() = host;
  }
  return few;
}

// An etcd member is a child of its supervisor.
std::vector<pid_t> WithChildren(pid_t process) {
  std::vector<pid_t> all = {process};
  for (const auto& thread : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process))) {
    std::ifstream children(thread.path() / "children");
    for (pid_t child = 0; children >> child;) all.push_back(child);
  }
  return all;
}

Testbed::Usage UsageWithChildren(pid_t process) {
  Testbed::Usage usage;
  for (const pid_t one : WithChildren(process)) usage += UsageOf(one);
  return usage;
}

}  // namespace

void WriteClusterForSimulatedAgents(const pb::Cluster& layout, const pb::Catalog& catalog,
                                    const std::filesystem::path& folder) {
  WriteCluster(layout, OneHostEachSite(catalog), folder);
  const std::string text = FormatCatalog(catalog, CatalogFormat::kJson);
  const pb::Cluster cluster = LoadCluster(ClusterFile(folder));
  for (const pb::Cluster::Node& node : cluster.nodes()) {
    if (node.role() == "controller")
      WriteFile(LoadConfig(NodeConfigFile(folder, node.name())).controller().catalog(), text);
    if (node.role() != "collector") continue;
    // Every message is read back, however long the run is.
    const std::filesystem::path file = NodeConfigFile(folder, node.name());
    pb::Config config;
    ParseYaml(ReadFile(file), file, config);
    config.mutable_collector()->set_message_retention_minutes(kDay / kMinute);
    WriteFile(file, ToYaml(config));
  }
}

Testbed::Usage UsageOf(pid_t process) {
  const std::string status = ReadFile(fmt::format("/proc/{}/status", process));
  const size_t peak = status.find("VmHWM:");
  clockid_t clock = 0;
  timespec used{};
  if (peak == std::string::npos || clock_getcpuclockid(process, &clock) != 0 ||
      clock_gettime(clock, &used) != 0) {
    throw Error("process {} has ended", process);
  }
  return {absl::ToDoubleSeconds(absl::DurationFromTimespec(used)),
          std::stod(status.substr(status.find(':', peak) + 1)) / kKibPerMib};
}

Testbed::Testbed(const Options& options, const Catalog& catalog, const Cores& cores)
    : folder_(options.folder.empty() ? scratch_.path() : std::filesystem::path(options.folder)),
      nodes_(OwnProgram().parent_path() / "ripplemap", options.wrap) {
  if (options.folder.empty()) cores.ForCluster([&] { Start(options, catalog); });
  client_ = LoadConfig(ClientConfigFile(folder_, "operator"));
  authority_.emplace(ReadFile(folder_ / "authority/ripplemap.pem"),
                     ReadFile(folder_ / "authority/ripplemap.key"));
  if (!options.folder.empty()) AssignSites(catalog);
}

void Testbed::Start(const Options& options, const Catalog& catalog) {
  pb::Catalog data = catalog.data();
  std::set<std::string> sites;
  for (pb::Catalog::Host& host : *data.mutable_hosts()) {
    if (std::ssize(sites) < options.sites) sites.insert(host.site());
    if (!sites.contains(host.site())) host.set_site(*sites.rbegin());
  }
  for (const pb::Catalog::Host& host : data.hosts()) site_of_.push_back(host.site());
  WriteClusterForSimulatedAgents(Layout(OneHostEachSite(data), options), data, folder_);
  const pb::Cluster cluster = LoadCluster(ClusterFile(folder_));
  for (const pb::Cluster::Node& node : cluster.nodes()) {
    if (!options.roles.contains(node.role())) continue;
    nodes_.Start(NodeConfigFile(folder_, node.name()));
    started_.push_back(node);
  }
  nodes_.WaitUntilHealthy(kMinute);
}

// A host whose own site the cluster lacks goes to the site of a collector picked in turn.
void Testbed::AssignSites(const Catalog& catalog) {
  const auto& collectors = client_.collectors();
  if (collectors.empty()) throw Error("{}: the cluster has no collectors", folder_.native());
  for (const pb::Catalog::Host& host : catalog.data().hosts()) {
    const bool known = std::ranges::count(collectors, host.site(), &pb::Peer::site) > 0;
    site_of_.push_back(known ? host.site() : collectors[site_of_.size() % collectors.size()].site());
  }
}

void Testbed::Signal(const std::string& role, int signal) {
  const auto node = std::ranges::find(started_, role, &pb::Cluster::Node::role);
  if (node == started_.end()) throw Error("the benchmark started no {} to signal", role);
  UsageByRole();
  Process& process = nodes_.process(NodeConfigFile(folder_, node->name()));
  process.Signal(signal);
  if (signal == SIGKILL) process.Wait(kMinute);
}

void Testbed::SignalMachine(const std::string& node, int signal) {
  for (const pid_t process : WithChildren(nodes_.process(NodeConfigFile(folder_, node)).pid()))
    kill(process, signal);
}

void Testbed::Revive(const std::vector<std::string>& nodes) {
  for (const std::string& node : nodes) {
    const std::filesystem::path file = NodeConfigFile(folder_, node);
    if (nodes_.process(file).Wait()) {
      nodes_.Start(file);
    } else {
      SignalMachine(node, SIGCONT);
    }
  }
  nodes_.WaitUntilHealthy(kMinute);
}

std::map<std::string, Testbed::Usage> Testbed::UsageByRole() {
  std::map<std::string, Usage> roles;
  for (const pb::Cluster::Node& node : started_) {
    Process& process = nodes_.process(NodeConfigFile(folder_, node.name()));
    if (!process.Wait()) usage_by_node_[node.name()] = UsageWithChildren(process.pid());
    roles[node.role()] += usage_by_node_[node.name()];
  }
  return roles;
}

const std::map<std::string, Testbed::Usage>& Testbed::UsageByNode() {
  UsageByRole();
  return usage_by_node_;
}

std::map<std::string, double> Testbed::MetricsOf(const std::string& role) const {
  std::map<std::string, double> sums;
  for (const pb::Cluster::Node& node : started_) {
    if (node.role() != role) continue;
    const pb::Config config = LoadConfig(NodeConfigFile(folder_, node.name()));
    for (const auto& [name, value] : ScrapeMetrics(config.metrics_listen())) sums[name] += value;
  }
  return sums;
}

std::unique_ptr<Control> Testbed::Connect() const {
  return ConnectToControllers(client_, Issue({Role::kOperator, "bench"}), {.patience = kMinute});
}

}  // namespace ripplemesh::bench

#include "mesh/deploy/deployment.h"

#include <functional>
#include <nlohmann/json.hpp>
#include <set>

#include "formats/catalog_file/catalog_file.h"
#include "mesh/model/mesh_catalog.h"
#include "mesh/model/semantics.h"
#include "plumbing/base/file.h"
#include "plumbing/base/process.h"
#include "plumbing/config/yaml.h"
#include "proto/config.pb.h"
#include "roles/cluster/setup.h"

namespace ripplemesh {
namespace {

namespace fs = std::filesystem;

constexpr int kEtcdMembers = 3;
constexpr uint32_t kExportDelaySeconds = 10;

std::string DescribeCluster(const Deployment& deployment) {
  nlohmann::json nodes;
  for (const ClusterNode& node : deployment.nodes) {
    nodes.push_back({{"name", node.name},
                     {"role", node.role},
                     {"site", deployment.mesh.sites[node.site]},
                     {"address", node.address},
                     {"machine", node.address}});  // each virtual machine stands for a real one
  }
  return nlohmann::json{{"nodes", nodes}, {"agent", {{"ignored_interfaces", deployment.ignored_interfaces}}}}
      .dump();
}

void ChangeConfig(const fs::path& file, const std::function<void(ripplemap::pb::Config&)>& change) {
  ripplemap::pb::Config config;
  ripplemap::ParseYaml(ripplemap::ReadFile(file), file, config);
  change(config);
  ripplemap::WriteFile(file, ripplemap::ToYaml(config));
}

void SetSensor(const Host& host, const fs::path& cluster) {
  ChangeConfig(ripplemap::AgentConfigFile(cluster, host.name), [&](ripplemap::pb::Config& config) {
    config.mutable_agent()->set_sensor(std::string(SensorName(host.sensor)));
    config.mutable_agent()->set_inject_only(host.exported);
  });
}

void AddExporter(const std::string& address, const ClusterNode& collector, const fs::path& cluster) {
  ChangeConfig(ripplemap::NodeConfigFile(cluster, collector.name), [&](ripplemap::pb::Config& config) {
    ripplemap::pb::FlowExports& exports = *config.mutable_collector()->mutable_flow_exports();
    exports.set_listen(fmt::format("{}:{}", collector.address, kExportPort));
    ripplemap::pb::FlowExports::Exporter& exporter = *exports.add_exporters();
    exporter.set_address(address);
    exporter.set_delay_seconds(kExportDelaySeconds);
  });
}

}  // namespace

std::vector<ClusterNode> ClusterFor(const Mesh& mesh, const ClusterShape& shape) {
  std::set<uint32_t> used;
  for (const Host& host : mesh.hosts) used.insert(host.site);
  const std::vector<uint32_t> sites(used.begin(), used.end());

  std::vector<ClusterNode> nodes;
  std::map<std::string, int> counts;
  const auto add = [&](const std::string& role, uint32_t site) {
    // The prefix keeps clear of the names of the mesh's hosts.
    nodes.push_back({fmt::format("rm-{}-{}", role, ++counts[role]), role, site});
  };
  for (const uint32_t site : sites) {
    for (int i = 0; i < shape.collectors; ++i) add("collector", site);
    for (int i = 0; i < shape.detectors; ++i) add("detector", site);
  }
  for (int i = 0; i < shape.controllers; ++i) add("controller", sites[i % sites.size()]);
  for (int i = 0; i < kEtcdMembers; ++i) add("etcd", sites[i % sites.size()]);
  return nodes;
}

fs::path Deployment::FirstProgram() const {
  return older_program.empty() ? SiblingFile("ripplemap") : older_program;
}

const ClusterNode& Deployment::CollectorOf(size_t host) const {
  std::vector<const ClusterNode*> collectors;
  for (const ClusterNode& node : nodes) {
    if (node.role == "collector" && node.site == mesh.hosts[host].site) collectors.push_back(&node);
  }
  return *collectors.at(host % collectors.size());
}

void InitCluster(const Deployment& deployment, const fs::path& folder) {
  const auto address_of = [&](uint32_t host) { return std::vector{deployment.host_addresses[host]}; };
  const ripplemap::TemporaryFolder inputs;
  const fs::path catalog = inputs.path() / "catalog.json";
  const fs::path cluster = inputs.path() / "cluster.json";
  ripplemap::pb::Catalog listed = MeshCatalog(deployment.mesh, address_of);
  for (ripplemap::pb::Catalog::Host& host : *listed.mutable_hosts()) {
    if (host.name() == deployment.disowned_agent) host.set_agentless(true);
  }
  ripplemap::WriteFile(catalog, ripplemap::FormatCatalog(listed, ripplemap::CatalogFormat::kJson));
  ripplemap::WriteFile(cluster, DescribeCluster(deployment));
  ripplemap::RunProgram(
      {deployment.FirstProgram(), "init", "--cluster", cluster, "--catalog", catalog, "--out", folder});
  for (size_t i = 0; i < deployment.mesh.hosts.size(); ++i) {
    const Host& host = deployment.mesh.hosts[i];
    if (host.agent && host.sensor != Host().sensor) SetSensor(host, folder);
    if (host.exported) AddExporter(deployment.host_addresses[i], deployment.CollectorOf(i), folder);
  }
}

fs::path SiblingFile(const std::string& name) {
  fs::path file = ripplemap::OwnProgram().parent_path() / name;
  if (!fs::exists(file)) throw ripplemap::Error("{} is missing; scripts/build makes it", file.string());
  return file;
}

}  // namespace ripplemesh

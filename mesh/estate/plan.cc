#include "mesh/estate/plan.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>

#include "mesh/bench/testbed.h"
#include "mesh/machines/plan.h"
#include "mesh/model/mesh_catalog.h"
#include "mesh/model/mesh_file.h"
#include "roles/cluster/layout.h"
#include "roles/cluster/setup.h"

namespace ripplemesh::estate {
namespace {

namespace fs = std::filesystem;
using namespace ripplemap;

constexpr const char* kPlanFile = "estate.json";
constexpr const char* kMeshFile = "mesh.json";
constexpr size_t kEtcdMembers = 3;
constexpr uint32_t kFirstPort = 7410;

// No two nodes share a port, so that one machine can stand for all.
pb::Cluster Layout(const Plan& plan) {
  pb::Cluster cluster;
  for (const ClusterNode& node : plan.nodes) {
    const uint32_t port = kFirstPort + kPortsPerNode * cluster.nodes_size();
    pb::Cluster::Node& entry = *cluster.add_nodes();
    entry.set_name(node.name);
    entry.set_role(node.role);
    entry.set_site(plan.sites[node.site]);
    entry.set_address(node.address);
    entry.set_machine(node.address);
    entry.set_port(port);
  }
  return cluster;
}

}  // namespace

std::vector<ClusterNode> PlaceNodes(const Addresses& addresses, size_t sites) {
  std::vector<ClusterNode> nodes;
  const auto place = [&](const std::string& role, std::span<const std::string> list) {
    for (size_t i = 0; i < list.size(); ++i)
      nodes.push_back(
          {fmt::format("rm-{}-{}", role, i + 1), role, static_cast<uint32_t>(i % sites), list[i]});
  };
  place("etcd", std::span(addresses.controllers).first(std::min(kEtcdMembers, addresses.controllers.size())));
  place("collector", addresses.collectors);
  place("detector", addresses.detectors);
  place("controller", addresses.controllers);
  return nodes;
}

void WritePlan(const Plan& plan, const Mesh& mesh, const fs::path& folder) {
  if (fs::exists(PlanCluster(folder))) throw Error("{} has a plan already", folder.native());
  fs::create_directories(folder);
  bench::WriteClusterForSimulatedAgents(Layout(plan), MeshCatalog(mesh), PlanCluster(folder));
  const nlohmann::json file = {{"seed", plan.seed},
                               {"calm", plan.times.calm},
                               {"faults", plan.times.faults},
                               {"senders", plan.senders}};
  WriteFile(folder / kPlanFile, file.dump());
  WriteFile(folder / kMeshFile, FormatMesh(mesh));
}

Plan ReadPlan(const fs::path& folder) {
  Plan plan;
  try {
    const auto file = nlohmann::json::parse(ReadFile(folder / kPlanFile));
    plan = {.seed = file.at("seed"),
            .times = {file.at("calm"), file.at("faults")},
            .senders = file.at("senders")};
  } catch (const nlohmann::json::exception& error) {
    throw Error("{}: {}", (folder / kPlanFile).native(), error.what());
  }
  const pb::Cluster cluster = LoadCluster(ClusterFile(PlanCluster(folder)));
  for (const pb::Cluster::Node& node : cluster.nodes()) {
    const auto site = static_cast<uint32_t>(std::ranges::find(plan.sites, node.site()) - plan.sites.begin());
    if (site == plan.sites.size()) plan.sites.push_back(node.site());
    plan.nodes.push_back({node.name(), node.role(), site, node.address()});
  }
  return plan;
}

Mesh ReadMesh(const fs::path& folder) { return LoadMesh(folder / kMeshFile); }

}  // namespace ripplemesh::estate

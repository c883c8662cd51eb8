#include "mesh/machines/plan.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "mesh/model/mesh_file.h"
#include "plumbing/base/address.h"
#include "plumbing/base/file.h"

namespace ripplemesh {
namespace {

namespace fs = std::filesystem;
using ripplemap::Error;
using AddressesBySite = std::vector<std::vector<std::string>>;

constexpr int kPlanFormat = 1;

AddressesBySite ParseServers(const Mesh& mesh, const std::vector<std::string>& servers) {
  AddressesBySite by_site(mesh.sites.size());
  for (const std::string& server : servers) {
    const size_t equals = server.rfind('=');
    const auto site = std::ranges::find(mesh.sites, server.substr(0, equals));
    if (equals == std::string::npos || site == mesh.sites.end()) {
      throw Error("--servers: \"{}\" is not SITE=ADDRESS; the sites are {}", server,
                  fmt::join(mesh.sites, ", "));
    }
    by_site[site - mesh.sites.begin()].push_back(server.substr(equals + 1));
  }
  return by_site;
}

void CheckAddresses(const std::vector<std::string>& addresses) {
  std::set<std::string> seen;
  for (const std::string& text : addresses) {
    const auto address = ripplemap::Address::Parse(text);
    if (!address || !address->IsV4()) throw Error("\"{}\" is not an IPv4 address", text);
    if (!seen.insert(text).second) throw Error("the address {} is given twice", text);
  }
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterNode, name, role, site, address)

Deployment PlaceOnMachines(Mesh mesh, std::vector<std::string> hosts, const std::vector<std::string>& servers,
                           const ClusterShape& shape) {
  if (hosts.size() != mesh.hosts.size()) {
    throw Error("--hosts: the mesh has {} hosts, but {} addresses are given", mesh.hosts.size(),
                hosts.size());
  }
  const AddressesBySite dedicated = ParseServers(mesh, servers);
  std::vector<std::string> all = hosts;
  for (const auto& addresses : dedicated) all.insert(all.end(), addresses.begin(), addresses.end());
  CheckAddresses(all);

  AddressesBySite machines = dedicated;
  for (size_t i = 0; i < hosts.size(); ++i) {
    const uint32_t site = mesh.hosts[i].site;
    if (std::ssize(dedicated[site]) < shape.collectors) machines[site].push_back(hosts[i]);
  }
  std::vector<ClusterNode> nodes = ClusterFor(mesh, shape);
  std::vector<size_t> dealt(mesh.sites.size());
  for (ClusterNode& node : nodes) {
    if (std::ssize(machines[node.site]) < shape.collectors) {
      throw Error("site {} needs {} machines for its collectors, and has {}", mesh.sites[node.site],
                  shape.collectors, machines[node.site].size());
    }
    const bool anywhere = node.role == "collector" || dedicated[node.site].empty();
    const std::vector<std::string>& choices = (anywhere ? machines : dedicated)[node.site];
    node.address = choices[dealt[node.site]++ % choices.size()];
  }
  return {.mesh = std::move(mesh), .host_addresses = std::move(hosts), .nodes = std::move(nodes)};
}

std::set<std::string> MachinesOf(const Deployment& deployment) {
  std::set<std::string> machines(deployment.host_addresses.begin(), deployment.host_addresses.end());
  for (const ClusterNode& node : deployment.nodes) machines.insert(node.address);
  if (!deployment.watcher.empty()) machines.insert(deployment.watcher);
  return machines;
}

void AddWatcher(const std::string& address, const std::string& interface, Deployment& deployment) {
  CheckAddresses({address});
  if (MachinesOf(deployment).contains(address)) {
    throw Error("--watcher: {} has another job, but the watcher must outlast every fault", address);
  }
  deployment.watcher = address;
  deployment.tapped_interface = interface;
}

void WritePlan(const Deployment& deployment, const fs::path& folder) {
  fs::create_directories(folder);
  InitCluster(deployment, PlanCluster(folder));
  const nlohmann::json places = {{"format", kPlanFormat},
                                 {"seed", deployment.seed},
                                 {"hosts", deployment.host_addresses},
                                 {"nodes", deployment.nodes},
                                 {"watcher", deployment.watcher},
                                 {"tapped_interface", deployment.tapped_interface},
                                 {"audited_hosts", deployment.audited_hosts}};
  ripplemap::WriteFile(folder / "places.json", places.dump(1) + "\n");
  ripplemap::WriteFile(folder / "mesh.json", FormatMesh(deployment.mesh));
}

Deployment ReadPlan(const fs::path& folder) {
  const fs::path file = folder / "places.json";
  try {
    const nlohmann::json places = nlohmann::json::parse(ripplemap::ReadFile(file));
    if (places.at("format") != kPlanFormat) throw Error("{}: format must be {}", file.string(), kPlanFormat);
    Deployment deployment{LoadMesh(folder / "mesh.json"), places.at("hosts"), places.at("nodes"),
                          places.at("seed")};
    deployment.watcher = places.value("watcher", "");
    deployment.tapped_interface = places.value("tapped_interface", "");
    deployment.audited_hosts = places.value("audited_hosts", deployment.audited_hosts);
    if (deployment.host_addresses.size() != deployment.mesh.hosts.size()) {
      throw Error("{}: hosts must have an address for each host in mesh.json", file.string());
    }
    return deployment;
  } catch (const nlohmann::json::exception& error) {
    throw Error("{}: {}", file.string(), error.what());
  }
}

fs::path PlanCluster(const fs::path& folder) { return folder / "cluster"; }

}  // namespace ripplemesh

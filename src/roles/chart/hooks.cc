#include "roles/chart/hooks.h"

#include <algorithm>

#include "plumbing/base/log.h"
#include "plumbing/config/yaml.h"
#include "roles/chart/errands.h"
#include "roles/chart/inheritance.h"
#include "roles/chart/keys.h"
#include "roles/chart/packs.h"
#include "roles/chart/restarts.h"

namespace ripplemap::chart {
namespace {

constexpr const char* kAgentSettings =
    "ripplemap-agent-settings";  // a Secret with those that the agents have

Layout LayoutOf(const pb::Cluster& cluster) {
  const auto count = [&](std::string_view role) -> size_t {
    return std::ranges::count(cluster.nodes(), role, &pb::Cluster::Node::role);
  };
  return {{count("collector"), count("controller")},
          cluster.nodes(0).site(),
          OwnClusterName(cluster.controller())};
}

std::vector<Volume> OwnVolumes(Release& release) {
  std::vector<Volume> volumes = ListVolumes(release, ConfiguredLayout(release));
  std::erase_if(volumes, [&](const Volume& volume) {
    return volume.name_space != release.name_space() ||
           (volume.node.empty() && !volume.claimed && !volume.erasing);
  });
  return volumes;
}

// Has those that a storage class has made outlast their claims. Returns how many of the servers have one.
size_t KeepNewVolumes(Release& release, const Size& size) {
  size_t kept = 0;
  for (const Volume& volume : OwnVolumes(release)) {
    if (!volume.claimed || volume.server > size.servers) continue;
    Keep(release, volume, volume.holding);
    ++kept;
  }
  return kept;
}

// Each server's folder, in order. It gives each of the cluster's nodes its machine.
std::vector<Folder> PlaceFolders(const std::map<size_t, Volume>& volumes, const std::vector<Candidate>& nodes,
                                 const std::string& node_folder, pb::Cluster& cluster) {
  const Layout layout = LayoutOf(cluster);
  std::vector<std::string> before;
  for (size_t server = 1; server <= layout.servers; ++server)
    before.push_back(volumes.contains(server) ? volumes.at(server).node : "");
  const std::vector<Seat> seats = PlaceServers(nodes, before, layout.controllers);
  std::map<std::string, size_t> seat_at;  // by address
  for (pb::Cluster::Node& node : *cluster.mutable_nodes())
    node.set_machine(seats.at(seat_at.emplace(node.address(), seat_at.size()).first->second).machine);

  std::vector<Folder> folders;
  for (size_t server = 1; server <= layout.servers; ++server) {
    Folder folder = {server, seats[server - 1].node, node_folder + "/" + ServerName(server)};
    if (folder.node == before[server - 1] && folder.path != volumes.at(server).path) {
      folder.path = volumes.at(server).path;
      LogWarning("a server keeps its folder, whatever servers.nodeFolder says", {{"folder", folder.path}});
    }
    folders.push_back(folder);
  }
  return folders;
}

void UnpackServers(Release& release, const Values& values, const std::vector<Folder>& folders) {
  const size_t packs = CountPacks(release);
  if (packs == 0) return;
  const Layout wanted = LayoutOf(values.cluster);
  const Layout before = ConfiguredLayout(release).value_or(wanted);
  const auto cluster_name = before.cluster_name ? before.cluster_name : wanted.cluster_name;
  if (packs > folders.size() || before.controllers > wanted.controllers || before.site != wanted.site ||
      cluster_name != wanted.cluster_name) {
    throw Error(
        "an uninstall has packed the servers' data: install with servers.count={}, servers.controllers={}, "
        "site={:?}, clusterName={:?} and no storage class, or give it up with {}",
        std::max(packs, before.controllers), before.controllers, before.site, cluster_name.value_or(""),
        GivingUpPacks(release));
  }
  if (const std::optional<std::string> pod = AwaitEnd(release, "server")) {
    throw Error(
        "an uninstall has packed the servers' data, but {} has not ended: try again once it has, or give up "
        "the packs with {}",
        *pod, GivingUpPacks(release));
  }
  std::vector<Folder> packed = folders;
  packed.resize(packs);
  RunErrands(release, values.unpacker, "unpack", packed);
}

// An agent gets these from a controller when its pod starts.
Files AgentSettings(pb::Cluster cluster) {
  cluster.clear_collector();
  cluster.clear_controller();
  return {{"cluster.yaml", ToYaml(cluster)}};
}

std::string AgentsPath(const Release& release) {
  return release.Path("daemonsets", "ripplemap-agent", "apis/apps/v1");
}

// The chart leaves the strategy's type out, so neither Helm nor Argo CD puts it back.
void SetAgentsStrategy(Release& release, std::string_view type) {
  release.PatchIfFound(AgentsPath(release),
                       fmt::format(R"({{"spec": {{"updateStrategy": {{"type": "{}"}}}}}})", type));
}

void UpdateAgents(Release& release, const pb::Cluster& cluster) {
  if (release.ReadSecret(kAgentSettings) == AgentSettings(cluster)) return;
  if (const std::optional<Json> agents = release.Get(AgentsPath(release))) {
    LogInfo("restarting the agents, for their new settings");
    release.Patch(AgentsPath(release),
                  R"({"spec": {"template": {"metadata": {"annotations": {"ripplemap.io/replaces": ")" +
                      std::to_string((*agents)["metadata"]["generation"].Number()) + R"("}}}}})");
  }
  release.WriteSecret(kAgentSettings, AgentSettings(cluster));
}

// The first server's volume is marked first and deleted last, so that no install takes what is left for the
// whole.
void EraseServers(Release& release, const std::string& eraser) {
  const std::vector<Volume> volumes = OwnVolumes(release);
  if (const ServerPods pods = ListServers(release); !pods.empty()) {
    throw Error("no data is deleted, since {} has not ended. Once it has, install and uninstall again",
                PodName(pods.begin()->first));
  }
  const std::vector<Candidate> nodes = ListCandidates(release);
  std::vector<Folder> folders;
  for (const Volume& volume : volumes) {
    MarkErasing(release, volume);
    if (NodeIsGone(volume, nodes)) {
      LogWarning("a folder's node is gone, so it is not deleted",
                 {{"node", volume.node}, {"folder", volume.path}});
    } else if (!volume.node.empty()) {
      folders.push_back({volume.server, volume.node, volume.path});
    }
  }
  DeletePacks(release);
  RunErrands(release, eraser, "delete", folders);
  for (size_t left = volumes.size(); left > 0; --left) DeleteVolume(release, volumes[left - 1]);
}

}  // namespace

void Prepare(Release& release, const Values& values) {
  EndLeftovers(release, "prepare");
  if (values.cluster.nodes().empty()) return;
  const Layout layout = LayoutOf(values.cluster);
  if (!values.storage_class.empty() && !values.accept_deleting_class)
    RequireRetainingClass(release, values.storage_class);
  const std::vector<Candidate> nodes = ListCandidates(release, values.node_selector, values.tolerations);
  const std::map<size_t, Volume> volumes =
      InheritVolumes(release, layout, {values.storage_class, values.storage_size}, nodes);
  pb::Cluster cluster = values.cluster;
  std::vector<Folder> folders;
  if (values.storage_class.empty()) folders = PlaceFolders(volumes, nodes, values.node_folder, cluster);
  UnpackServers(release, values, folders);  // first, so that a wrong folder gets no volume

  for (const auto& [server, volume] : volumes) {
    Keep(release, volume, std::max(volume.holding, HoldingOf(server, layout)));
    if (!volume.claimed) Offer(release, volume);
  }
  for (const Folder& folder : folders) {
    if (const auto old = volumes.find(folder.server); old != volumes.end()) {
      if (old->second.node == folder.node) continue;
      DeleteVolume(release, old->second);
    }
    CreateVolume(release, folder, layout);
  }
  DeletePacks(release);
  StoreFolders(release, cluster);
  if (!release.Get(AgentsPath(release))) release.WriteSecret(kAgentSettings, AgentSettings(values.cluster));
  SetAgentsStrategy(release, "OnDelete");  // older servers may be unable to read a newer agent's records
}

void KeepVolumes(Release& release, const Values& values) {
  const Layout layout = LayoutOf(values.cluster);
  if (release.WaitUntil(kHookPatience, [&] { return KeepNewVolumes(release, layout) == layout.servers; }))
    return RequireNonePassedOver(release, ListVolumes(release, ConfiguredLayout(release)));
  throw Error(
      "a server has no volume yet: see `kubectl -n {} describe pvc,pods`, and then upgrade. Until then, "
      "deleting the namespace may delete that server's data",
      release.name_space());
}

void Roll(Release& release, const Values& values) {
  const Layout layout = LayoutOf(values.cluster);
  // Helm removes only what its last successful revision had, and so leaves the servers of a failed one.
  for (const auto& [server, pod] : ListServers(release)) {
    if (server > layout.servers) DeleteServer(release, server);
  }
  try {
    RestartServers(release, layout, values.digest);
  } catch (const Error&) {
    KeepNewVolumes(release, layout);
    throw;
  }
  // Only now is it known that the others have copied what a removed server held.
  for (const Volume& volume : OwnVolumes(release)) Keep(release, volume, HoldingOf(volume.server, layout));
  UpdateAgents(release, values.cluster);
  SetAgentsStrategy(release, "RollingUpdate");
}

void Clear(Release& release, const Values& values) {
  const bool has_servers = !values.cluster.nodes().empty();
  if (has_servers && !values.delete_data) {
    for (const Volume& volume : OwnVolumes(release)) {
      Keep(release, volume, volume.holding);
      LogInfo("a server's data stays, for the next install",
              {{"volume", volume.name}, {"node", volume.node}, {"folder", volume.path}});
    }
  }
  EndLeftovers(release, "clear");
  AwaitEnd(release, "server,agent");
  SweepNodes(release, values.sweeper);
  if (has_servers && values.delete_data) EraseServers(release, values.eraser);
}

}  // namespace ripplemap::chart

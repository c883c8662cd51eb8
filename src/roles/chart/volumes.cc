#include "roles/chart/volumes.h"

#include <nlohmann/json.hpp>
#include <set>

#include "clients/kubernetes/follower.h"
#include "clients/kubernetes/objects.h"
#include "plumbing/base/log.h"
#include "roles/chart/placement.h"

namespace ripplemap::chart {
namespace {

constexpr const char* kNodes = "/api/v1/nodes";
constexpr const char* kHostLabel = "kubernetes.io/hostname";
constexpr const char* kNodeAnnotation = "ripplemap.io/node";

std::string ServerName(size_t index) { return fmt::format("ripplemap-server-{}", index + 1); }
std::string VolumePath(size_t index) { return "/api/v1/persistentvolumes/" + ServerName(index); }
std::string ClaimName(size_t index) { return fmt::format("data-{}-0", ServerName(index)); }
std::string HostOf(const Json& node) { return node["metadata"]["labels"][kHostLabel].String(); }

std::vector<Candidate> ListCandidates(Release& release, const std::string& selector) {
  std::set<std::string> selected;
  if (!selector.empty()) {
    kubernetes::ListAll(
        release.api(), kNodes, [&](const Json& node) { selected.insert(HostOf(node)); }, selector);
  }
  std::vector<Candidate> candidates;
  kubernetes::ListAll(release.api(), kNodes, [&](const Json& node) {
    const Json labels = node["metadata"]["labels"];
    const bool tainted = std::ranges::any_of(node["spec"]["taints"].Items(), [](const Json& taint) {
      return taint["effect"].Text() != "PreferNoSchedule";
    });
    candidates.push_back({.name = HostOf(node),
                          .zone = labels["topology.kubernetes.io/zone"].String(),
                          .usable = kubernetes::IsReady(node) && !node["spec"]["unschedulable"].IsTrue() &&
                                    labels["kubernetes.io/os"].Text() == "linux" &&
                                    (selector.empty() ? !tainted : selected.contains(HostOf(node)))});
  });
  return candidates;
}

void CreateVolume(Release& release, size_t index, const std::string& node, const std::string& folder) {
  using nlohmann::json;
  json volume = {{"apiVersion", "v1"}, {"kind", "PersistentVolume"}};
  volume["metadata"] = {{"name", ServerName(index)}, {"annotations", {{kNodeAnnotation, node}}}};
  json& spec = volume["spec"];
  spec["accessModes"] = json::array({"ReadWriteOnce"});
  spec["capacity"]["storage"] = "1Gi";  // nothing enforces it
  spec["claimRef"] = {{"namespace", release.name_space()}, {"name", ClaimName(index)}};
  spec["hostPath"] = {{"path", folder + "/" + ServerName(index)}, {"type", "DirectoryOrCreate"}};
  spec["nodeAffinity"]["required"]["nodeSelectorTerms"][0]["matchExpressions"][0] = {
      {"key", kHostLabel}, {"operator", "In"}, {"values", json::array({node})}};
  release.Apply(VolumePath(index), volume.dump());
  LogInfo("placed a server", {{"server", ServerName(index)}, {"node", node}});
}

void DeleteVolume(Release& release, size_t index) {
  release.Delete(release.Path("persistentvolumeclaims", ClaimName(index)));
  release.Delete(release.Path("pods", ServerName(index) + "-0"));  // its next one makes a new claim
  release.Delete(VolumePath(index));
  if (!WaitUntil(kMinute, [&] { return !release.Get(VolumePath(index)); }))
    throw Error("the volume {} is still in use", ServerName(index));
}

std::optional<std::string> NodeOfVolume(Release& release, size_t index) {
  const std::optional<Json> volume = release.Get(VolumePath(index));
  if (!volume) return std::nullopt;
  if (const std::string_view owner = (*volume)["spec"]["claimRef"]["namespace"].Text();
      owner != release.name_space())
    throw Error("the volume {} belongs to a release in the namespace {}", ServerName(index), owner);
  return (*volume)["metadata"]["annotations"][kNodeAnnotation].String();
}

}  // namespace

void ProvideVolumes(Release& release, const LocalVolumes& volumes, pb::Cluster& cluster) {
  std::map<std::string, size_t> servers;  // by address
  std::vector<std::string> before;
  for (const pb::Cluster::Node& node : cluster.nodes()) {
    if (!servers.emplace(node.address(), before.size()).second) continue;
    before.push_back(NodeOfVolume(release, before.size()).value_or(""));
  }
  const std::vector<Seat> seats =
      PlaceServers(ListCandidates(release, volumes.node_selector), before,
                   std::ranges::count(cluster.nodes(), "controller", &pb::Cluster::Node::role));
  for (size_t i = 0; i < seats.size(); ++i) {
    if (seats[i].node == before[i]) continue;
    if (!before[i].empty()) DeleteVolume(release, i);
    CreateVolume(release, i, seats[i].node, volumes.folder);
  }
  for (pb::Cluster::Node& node : *cluster.mutable_nodes())
    node.set_machine(seats[servers[node.address()]].machine);
}

std::vector<std::string> NodesOfServers(Release& release) {
  std::vector<std::string> nodes;
  while (const std::optional<std::string> node = NodeOfVolume(release, nodes.size())) nodes.push_back(*node);
  return nodes;
}

void DeleteVolumes(Release& release) {
  for (size_t count = NodesOfServers(release).size(); count > 0;) DeleteVolume(release, --count);
}

}  // namespace ripplemap::chart

#include "roles/chart/hooks.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "clients/kubernetes/follower.h"
#include "clients/kubernetes/objects.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/log.h"
#include "roles/chart/keys.h"
#include "roles/chart/packs.h"

namespace ripplemap::chart {
namespace {

constexpr Micros kServerPatience = 4 * kMinute;  // Helm gives a hook five by default
constexpr Micros kNodePatience = 90 * kSecond;   // an uninstall waits three times

struct PodState {
  std::string uid;
  bool ready = false;
};
using Pods = std::map<std::string, PodState>;

Pods ListPods(Release& release, std::string_view components) {
  Pods pods;
  const auto note = [&](const Json& pod) {
    const Json metadata = pod["metadata"];
    pods[metadata["name"].String()] = {metadata["uid"].String(),
                                       kubernetes::IsReady(pod) && !metadata["deletionTimestamp"].Exists()};
  };
  kubernetes::ListAll(
      release.api(), release.Path("pods"), note,
      fmt::format("app.kubernetes.io/name=ripplemap,app.kubernetes.io/component in ({})", components));
  return pods;
}

// Runs `pack` or `unpack` on the nodes of the first servers. Throws Error unless all succeed.
void RunMovers(Release& release, const std::string& manifest, const std::string& hook,
               const std::vector<std::string>& nodes) {
  const auto path = [&](size_t i) { return release.Path("pods", fmt::format("ripplemap-mover-{}", i + 1)); };
  const auto end_all = [&] {
    for (const auto& [name, pod] : ListPods(release, "mover")) release.Delete(release.Path("pods", name));
  };
  end_all();
  if (!WaitUntil(kNodePatience, [&] { return ListPods(release, "server,mover").empty(); }))
    throw Error("some server's pod has not ended");
  for (size_t i = 0; i < nodes.size(); ++i) {
    const std::string number = std::to_string(i + 1);
    release.Apply(path(i), absl::StrReplaceAll(
                               manifest, {{"@NODE@", nodes[i]}, {"@HOOK@", hook}, {"@NUMBER@", number}}));
  }
  std::string failure;
  WaitUntil(kNodePatience, [&] {
    failure.clear();
    bool ended = true;
    for (size_t i = 0; i < nodes.size(); ++i) {
      const std::optional<Json> pod = release.Get(path(i));
      if (!pod) throw Error("the pod that was to {} server {} is gone", hook, i + 1);
      const Json status = (*pod)["status"];
      if (status["phase"].Text() == "Succeeded") continue;
      ended &= status["phase"].Text() == "Failed";
      std::string why;
      for (const Json& container : status["containerStatuses"].Items())
        why = container["state"]["terminated"]["message"].String();
      failure = fmt::format("can't {} server {} on {}: {}", hook, i + 1, nodes[i],
                            why.empty() ? "its pod did not finish" : why);
    }
    return ended;
  });
  end_all();
  if (!failure.empty()) throw Error("{}", failure);
}

// Returns whether the nodes' folders may go.
bool PackServers(Release& release, const std::string& mover) {
  if (CountPacks(release) > 0) return true;  // no server has run since they were made
  const std::vector<std::string> nodes = NodesOfServers(release);
  if (nodes.empty()) return false;
  try {
    RunMovers(release, mover, "pack", nodes);
  } catch (const Error& error) {
    LogWarning("the servers' data stays on their nodes, for the next install", {{"why", error.what()}});
    DeletePacks(release, nodes.size());
    return false;
  }
  CommitPacks(release, nodes.size());
  return true;
}

void UnpackServers(Release& release, const std::string& mover, size_t local_servers) {
  const size_t packs = CountPacks(release);
  if (packs == 0) return;
  if (packs > local_servers) {
    throw Error(
        "an uninstall has packed the data of {0} servers: install with servers.count={0} and no storage "
        "class, "
        "or delete the namespace to discard it",
        packs);
  }
  std::vector<std::string> nodes = NodesOfServers(release);
  nodes.resize(packs);
  RunMovers(release, mover, "unpack", nodes);
  DeletePacks(release, packs);
}

// Replaces some of the pods, and waits until all are ready.
void Replace(Release& release, const Pods& some, const Pods& all) {
  for (const auto& [name, pod] : some) release.Delete(release.Path("pods", name));
  std::string late;
  const bool healthy = WaitUntil(kServerPatience, [&] {
    Pods now = ListPods(release, "server");
    return std::ranges::all_of(all, [&](const auto& old) {
      late = old.first;
      return now[late].ready && (!some.contains(late) || now[late].uid != old.second.uid);
    });
  });
  if (!healthy)
    throw Error("{} is not healthy, so no further server is restarted: see its log and /healthz", late);
}

}  // namespace

void Prepare(Release& release, pb::Cluster cluster, const LocalVolumes& volumes, const Manifests& manifests) {
  const bool local = !volumes.folder.empty();
  if (local) ProvideVolumes(release, volumes, cluster);
  UnpackServers(release, manifests.mover,
                local ? std::ranges::count(cluster.nodes(), "collector", &pb::Cluster::Node::role) : 0);
  StoreFolders(release, cluster);
}

void Roll(Release& release) {
  const Pods servers = ListPods(release, "server");
  Pods unhealthy = servers;  // they go first, since the upgrade may be what mends them
  std::erase_if(unhealthy, [](const auto& server) { return server.second.ready; });
  Replace(release, unhealthy, servers);
  for (const auto& server : servers) {
    if (server.second.ready) Replace(release, {server}, servers);
  }
}

void Clear(Release& release, Parting parting, const Manifests& manifests) {
  const Micros deadline = SystemClock().Steady() + kNodePatience;
  const bool data_goes =
      parting == Parting::kDelete || (parting == Parting::kPack && PackServers(release, manifests.mover));
  WaitUntil(deadline - SystemClock().Steady(), [&] { return ListPods(release, "server,agent").empty(); });
  const std::string path = release.Path("daemonsets", "ripplemap-sweeper", "apis/apps/v1");
  release.Apply(path, data_goes ? manifests.data_sweeper : manifests.sweeper);
  const bool swept = WaitUntil(kNodePatience, [&] {
    const Json status = release.Get(path).value()["status"];
    return status["observedGeneration"].Number() > 0 &&
           status["numberReady"].Number() == status["desiredNumberScheduled"].Number();
  });
  if (!swept) LogWarning("some nodes did not answer, and are not cleaned");
  release.Delete(path);
  if (data_goes) DeleteVolumes(release);
}

}  // namespace ripplemap::chart

#include "roles/chart/hooks.h"

#include <algorithm>

#include "clients/kubernetes/follower.h"
#include "clients/kubernetes/objects.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "plumbing/base/process.h"
#include "roles/chart/keys.h"
#include "roles/chart/stored_backup.h"

namespace ripplemap::chart {
namespace {

constexpr Micros kServerPatience = 4 * kMinute;  // Helm gives a hook five by default
constexpr Micros kSavePatience = 20 * kSecond;
constexpr Micros kNodePatience = 90 * kSecond;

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

// Runs one of this program's commands until the cluster takes it.
void Insist(Micros patience, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), OwnProgram());
  std::string failure;
  const bool done = WaitUntil(patience, [&] {
    try {
      fmt::print("{}", RunProgram(arguments));
      return true;
    } catch (const Error& error) {
      failure = error.what();
      return false;
    }
  });
  if (!done) throw Error("{}", failure);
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

void Prepare(Release& release, pb::Cluster cluster, const LocalVolumes& volumes) {
  if (!volumes.folder.empty()) ProvideVolumes(release, volumes, cluster);
  StoreFolders(release, cluster);
  if (HasStoredBackup(release)) return BarAgents(release);
  AdmitAgents(release);
}

void Restore(Release& release) {
  if (HasStoredBackup(release)) {
    const TemporaryFolder backup;
    FetchBackup(release, backup.path());
    Insist(kServerPatience, {"restore", backup.path()});
    DeleteStoredBackup(release);
  }
  AdmitAgents(release);
}

void Roll(Release& release) {
  const Pods servers = ListPods(release, "server");
  Pods unhealthy = servers;  // they go first, since the upgrade may be what mends them
  std::erase_if(unhealthy, [](const auto& server) { return server.second.ready; });
  Replace(release, unhealthy, servers);
  for (const auto& server : servers) {
    if (server.second.ready) Replace(release, {server}, servers);
  }
  Restore(release);  // in case the install failed at that
}

void Save(Release& release) {
  if (HasStoredBackup(release)) return;  // it was never restored, so it is all that there is
  try {
    const TemporaryFolder backup;
    Insist(kSavePatience, {"backup", backup.path()});
    StoreBackup(release, backup.path());
  } catch (const Error& error) {
    LogWarning("no backup is stored, so the servers' data will stay on their nodes", {{"why", error.what()}});
  }
}

void Clear(Release& release, const std::string& sweeper, const std::string& data_sweeper) {
  const bool saved = HasStoredBackup(release);
  WaitUntil(kNodePatience, [&] { return ListPods(release, "server,agent").empty(); });
  const std::string path = release.Path("daemonsets", "ripplemap-sweeper", "apis/apps/v1");
  release.Apply(path, saved ? data_sweeper : sweeper);
  const bool swept = WaitUntil(kNodePatience, [&] {
    const Json status = release.Get(path).value()["status"];
    return status["observedGeneration"].Number() > 0 &&
           status["numberReady"].Number() == status["desiredNumberScheduled"].Number();
  });
  if (!swept) LogWarning("some nodes did not answer, and are not cleaned");
  release.Delete(path);
  if (saved) DeleteVolumes(release);
}

}  // namespace ripplemap::chart

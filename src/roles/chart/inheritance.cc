#include "roles/chart/inheritance.h"

#include <algorithm>

#include "roles/chart/keys.h"

namespace ripplemap::chart {
namespace {

using Volumes = std::map<size_t, Volume>;

std::string GivingUp(const std::string& names) {
  return fmt::format("`kubectl delete pv --wait=false {}`", names);
}

// A server's volume is the one that its claim has, or else the one that an earlier claim had.
Volumes ChooseVolumes(Release& release, const Size& size, const std::optional<Layout>& configured,
                      const std::vector<Candidate>& nodes) {
  ServerPods pods = ListServers(release);
  Volumes chosen;
  std::vector<Volume> earlier;
  const std::vector<Volume> volumes = ListVolumes(release, configured);
  RequireNonePassedOver(release, volumes);
  for (const Volume& volume : volumes) {
    if (volume.server > size.servers && volume.holding == Holding::kNothing) continue;
    if (volume.server > size.servers && pods.contains(volume.server) &&
        HasNeverRun(volume, pods.at(volume.server))) {
      DeleteServer(release, volume.server);  // first, or it would make another claim
      DeleteVolume(release, volume);
      continue;
    }
    if (volume.given_up && (pods[volume.server].running.empty() || NodeIsGone(volume, nodes))) {
      DeleteVolume(release, volume);
    } else if (volume.claimed && volume.name_space == release.name_space()) {
      chosen[volume.server] = volume;
    } else {
      earlier.push_back(volume);
    }
  }
  std::erase_if(earlier, [&](const Volume& volume) { return chosen.contains(volume.server); });
  for (const Volume& volume : earlier) {
    if (volume.claimed) {
      throw Error(
          "the volume {0} belongs to a release in the namespace {1}: install there, or uninstall that and "
          "run `kubectl delete namespace {1}`, which leaves the data for this one",
          volume.name, volume.name_space);
    }
    if (!chosen.emplace(volume.server, volume).second) {
      throw Error("the volumes {} and {} were both {}'s: give one up with {}", chosen[volume.server].name,
                  volume.name, ServerName(volume.server), GivingUp("NAME"));
    }
  }
  return chosen;
}

void RequireUsable(const Volume& volume, const Layout& layout, const Storage& storage) {
  if (volume.erasing) {
    throw Error(
        "an uninstall began to delete the servers' data, and the volume {} is left. To finish, install in "
        "the namespace {} with servers.deleteData=true, which is refused too, and uninstall",
        volume.name, volume.name_space);
  }
  if (!volume.site.empty() && volume.site != layout.site) {
    throw Error("{}'s records are of another site: set site={:?}, or give its data up with {}",
                ServerName(volume.server), volume.site, GivingUp(volume.name));
  }
  if (volume.cluster_name && volume.cluster_name != layout.cluster_name) {
    throw Error(
        "a cluster keeps its name, since its workloads' budgets and calls go by that: set clusterName={:?}. "
        "One cluster of a map needs no name. To start afresh, upgrade with servers.deleteData=true and "
        "uninstall",
        *volume.cluster_name);
  }
  if (volume.storage_class != storage.storage_class) {
    throw Error(
        "{}'s data is in a volume with another storage class: set servers.storageClass={:?}, or give that "
        "data up with {}",
        ServerName(volume.server), volume.storage_class, GivingUp(volume.name));
  }
  if (!storage.size.empty() && !volume.claimed && !IsLargeEnough(volume, storage.size)) {
    throw Error(
        "{}'s data is in a smaller volume, which its claim would pass over: set servers.storageSize={}, and "
        "enlarge the claims afterwards, or give that data up with {}",
        ServerName(volume.server), volume.capacity, GivingUp(volume.name));
  }
  if (storage.storage_class.empty() && volume.node.empty())
    throw Error("the chart didn't make the volume {}: give it a storage class, and set servers.storageClass",
                volume.name);
}

// Returns 0, or one that is not.
size_t AwaitHealthOfOthers(Release& release, size_t leaving, size_t servers) {
  ServerWatch watch(release);
  size_t late = 0;
  release.WaitUntil(kMinute, [&] {
    watch.Look();
    late = servers;
    while (late > 0 && (late == leaving || watch.IsHealthy(late))) --late;
    return late == 0 || watch.pods().empty();
  });
  return late;
}

// A pod that has no node has not run, but an earlier one may have.
std::string AdviceOnUnplaced(Release& release, const Volumes& volumes, const Size& size) {
  std::vector<std::string> names;
  for (const auto& [server, pod] : ListServers(release)) {
    if (server > size.servers && pod.node.empty() && volumes.contains(server))
      names.push_back(volumes.at(server).name);
  }
  if (names.empty()) return "";
  return ". If the servers that are pending have never run, give their volumes up with " +
         GivingUp(fmt::format("{}", fmt::join(names, " ")));
}

// Everything has two copies while the servers are healthy, so then one volume may be left out.
void RequireEnough(Release& release, const Volumes& volumes, const Size& size,
                   const std::optional<Layout>& configured, const std::vector<Candidate>& nodes) {
  std::vector<std::string> lost;
  std::vector<size_t> leaving;
  Size needed = size;
  for (const auto& [server, volume] : volumes) {
    if (volume.given_up || volume.holding == Holding::kNothing) continue;
    if (NodeIsGone(volume, nodes)) {
      lost.push_back(volume.name);
    } else if (volume.holding > HoldingOf(server, size)) {
      leaving.push_back(server);
      needed.servers = std::max(needed.servers, server);
      if (volume.holding == Holding::kRecordsAndMap) needed.controllers = server;
    }
  }
  if (lost.size() > 1) {
    throw Error(
        "the nodes of {} servers are gone, and may have the only copies of some data: bring them back, or "
        "give that data up with {}",
        lost.size(), GivingUp(fmt::format("{}", fmt::join(lost, " "))));
  }
  if (leaving.empty()) return;
  const auto refuse = [&](std::string_view why) {
    throw Error(
        "the data needs servers.count={} and servers.controllers={}, since {}. Once those are healthy, each "
        "upgrade may lower them by one{}",
        needed.servers, needed.controllers, why, AdviceOnUnplaced(release, volumes, size));
  };
  if (lost.size() + leaving.size() > 1) refuse("two servers may have the only copies of some of it");
  const size_t server = leaving[0];
  // An upgrade that did not finish has already let it go.
  if (configured && HoldingOf(server, *configured) <= HoldingOf(server, size) &&
      (server <= size.servers || !ListServers(release).contains(server))) {
    return;
  }
  if (const size_t late = AwaitHealthOfOthers(release, server, size.servers))
    refuse(PodName(late) + " is away or not healthy");
}

}  // namespace

void RequireNonePassedOver(const Release& release, const std::vector<Volume>& volumes) {
  for (const Volume& offered : volumes) {
    if (offered.name_space != release.name_space() || !offered.claim_uid.empty() || offered.given_up ||
        offered.holding == Holding::kNothing)
      continue;
    for (const Volume& taken : volumes) {
      if (taken.server != offered.server || !taken.claimed || taken.name_space != offered.name_space)
        continue;
      throw Error(
          "{}'s data and settings are in the volume {}, but its claim took {} instead. Uninstall, give one "
          "of "
          "them up with {}, and install with values that fit the other",
          ServerName(taken.server), offered.name, taken.name, GivingUp("NAME"));
    }
  }
}

Volumes InheritVolumes(Release& release, const Layout& layout, const Storage& storage,
                       const std::vector<Candidate>& nodes) {
  AwaitDeletedClaims(release);
  const std::optional<Layout> configured = ConfiguredLayout(release);
  Volumes volumes = ChooseVolumes(release, layout, configured, nodes);
  for (const auto& [server, volume] : volumes) RequireUsable(volume, layout, storage);
  RequireEnough(release, volumes, layout, configured, nodes);
  return volumes;
}

}  // namespace ripplemap::chart

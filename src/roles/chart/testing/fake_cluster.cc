#include "roles/chart/testing/fake_cluster.h"

#include <algorithm>

#include "roles/chart/servers.h"

namespace ripplemap::chart {
namespace {

constexpr const char* kNodes = "/api/v1/nodes/";
constexpr const char* kVolumes = "/api/v1/persistentvolumes/";
constexpr Micros kNodeGrace = 50 * kSecond;

std::string PathIn(const std::string& name_space, const std::string& rest) {
  return "/api/v1/namespaces/" + name_space + "/" + rest;
}
std::string DaemonSetPath(const std::string& name_space, const std::string& name) {
  return "/apis/apps/v1/namespaces/" + name_space + "/daemonsets/ripplemap-" + name;
}
bool IsMarked(const Object& object) { return object["metadata"].contains("deletionTimestamp"); }
void SetReady(Object& object, bool ready) {
  object["status"]["conditions"][0] = {{"type", "Ready"}, {"status", ready ? "True" : "False"}};
}

size_t Known(const Object& pod, const std::string& what) {
  return std::stoul(pod["metadata"]["annotations"].value("ripplemap.io/" + what, ""));
}

void SetStatus(Object& pod, size_t server, bool copied, bool has_leader) {
  const bool crashing = pod.value("crashing", false);
  pod["status"]["podIP"] = std::to_string(server);
  Object& containers = pod["status"]["containerStatuses"] = Object::array();
  const auto add = [&](const char* role, bool runs, bool ready) {
    containers.push_back({{"name", role},
                          {"ready", runs && ready},
                          {"state", {{runs ? "running" : "waiting", Object::object()}}}});
  };
  add("collector", !crashing, copied);
  add("detector", true, has_leader);
  if (server <= Known(pod, "controllers")) add("controller", true, true);
  SetReady(pod, !crashing && copied && has_leader);
}

std::string DigestOf(const Choices& of) {
  return Object::array({of.count, of.controllers, of.folder, of.delete_data, of.unschedulable, of.crashing,
                        of.spool_mib, of.folder_mib, of.image})
      .dump();
}

std::string Errand(const std::string& verb) {
  return R"({"metadata": {"labels": {"app.kubernetes.io/component": "mover"}}, "spec": {"nodeName": "@NODE@"},
             "disk": "@NODE@:@TOP@/@REST@", "does": ")" +
         verb + "\"}";
}

}  // namespace

Values ValuesFor(const Choices& choices) {
  Values values = {
      .storage_class = choices.storage_class,
      .storage_size = choices.storage_class.empty() ? "" : fmt::format("{}Gi", choices.storage_gib),
      .node_folder = choices.folder,
      .digest = DigestOf(choices),
      .accept_deleting_class = choices.accept_deleting_class,
      .delete_data = choices.delete_data,
      .unpacker = Errand("unpack"),
      .eraser = Errand("erase"),
      .sweeper = R"({"status": {"observedGeneration": 1}})"};
  values.cluster.mutable_agent()->set_spool_mib(choices.spool_mib);
  values.cluster.mutable_controller()->add_kubernetes()->set_name(choices.cluster_name);
  for (size_t server = 1; server <= choices.count; ++server) {
    for (const std::string role : {"etcd", "controller", "collector", "detector"}) {
      if ((role == "etcd" && server > 3) || (role == "controller" && server > choices.controllers)) continue;
      pb::Cluster::Node& node = *values.cluster.add_nodes();
      node.set_role(role);
      node.set_name(fmt::format("{}-{}", role, server));
      node.set_site(choices.site);
      node.set_address(ServerName(server));
    }
  }
  return values;
}

FakeCluster::FakeCluster() {
  for (int number = 1; number <= 6; ++number) StartNode("node" + std::to_string(number));
  Put("/apis/storage.k8s.io/v1/storageclasses/fast", {{"reclaimPolicy", "Delete"}});
  Put("/apis/storage.k8s.io/v1/storageclasses/kept", {{"reclaimPolicy", "Retain"}});
}

void FakeCluster::Deploy(const Choices& choices) {
  release_ = choices;
  Release release(*this, choices.name_space);
  Prepare(release, ValuesFor(choices));
  const bool upgrade = applied_.count > 0;
  Scale(choices.count);
  applied_ = choices;
  if (!upgrade) Put(DaemonSetPath(choices.name_space, "agent"), Object::object());
  Pause();
  if (upgrade) return Roll(release, ValuesFor(choices));
  if (!choices.storage_class.empty()) KeepVolumes(release, ValuesFor(choices));
}

void FakeCluster::Scale(size_t count) {
  for (; applied_.count > count; --applied_.count) {
    const std::string pod = PodPath(applied_.count);
    if (count > 0) OnDelete(pod);
    if (Find(pod) != nullptr) Remove(pod);
  }
  if (count == 0) Erase(DaemonSetPath(applied_.name_space, "agent"));
}

void FakeCluster::Uninstall() {
  Scale(0);
  Release release(*this, release_.name_space);
  Clear(release, ValuesFor(release_));
}

void FakeCluster::DeleteNamespace() {
  Scale(0);
  for (const std::string& path : PathsWith("/namespaces/" + release_.name_space + "/")) Erase(path);
  Pause();
}

void FakeCluster::LeaveOldSweeper(const std::string& name_space) {
  Put(DaemonSetPath(name_space, "sweeper"), {{"wipes", true}});
}

void FakeCluster::StopNode(const std::string& node) { down_since_.emplace(node, Steady()); }

void FakeCluster::StartNode(const std::string& node) {
  down_since_.erase(node);
  Put(kNodes + node, kubernetes::SampleNode(node));
  for (const std::string& sweeper : PathsWith("/daemonsets/")) {
    if (Find(sweeper)->contains("wipes"))
      std::erase_if(disks_, [&](const auto& disk) { return disk.first.starts_with(node + ":"); });
  }
}

void FakeCluster::DeleteNode(const std::string& node) {
  StopNode(node);
  Erase(kNodes + node);
}

void FakeCluster::OnDelete(const std::string& path) {
  const auto running = Running();
  for (const auto& [server, disk] : running) {
    if (path == PodPath(server) && running.size() < applied_.count) stopped_too_soon_.push_back(server);
  }
}

void FakeCluster::Reconcile() {
  for (const std::string& path : PathsWith(kNodes)) {
    const std::string node = (*Find(path))["metadata"]["name"];
    if (!down_since_.contains(node)) {
      Put("/apis/coordination.k8s.io/v1/namespaces/kube-node-lease/leases/" + node,
          {{"spec", {{"renewTime", std::to_string(Steady() / (10 * kSecond))}}}});
    } else if (Steady() - down_since_[node] >= kNodeGrace) {
      SetReady(*Find(path), false);
    }
  }
  for (const std::string& pod : PathsWith("/pods/")) ReconcilePod(pod);
  ReconcileVolumes();
  ReconcileHealth();
  for (size_t server = 1; server <= applied_.count; ++server) ReconcileServer(server);
}

void FakeCluster::ReconcilePod(const std::string& path) {
  Object& pod = *Find(path);
  const std::string node = pod["spec"]["nodeName"];
  if (!node.empty() && Find(kNodes + node) == nullptr) return Erase(path);
  if (down_since_.contains(node)) {
    if (Steady() - down_since_[node] >= kNodeGrace) SetReady(pod, false);
    return;
  }
  if (IsMarked(pod)) return Erase(path);
  if (!pod.contains("does") || pod["status"].contains("phase")) return;
  errands_.push_back(pod.value("does", "") + " " + pod.value("disk", ""));
  if (pod["does"] == "erase") disks_.erase(pod.value("disk", ""));
  pod["status"]["phase"] = "Succeeded";
}

void FakeCluster::ReconcileVolumes() {
  for (const std::string& path : PathsWith("/persistentvolumeclaims/")) {
    const Object* pod = Find(Find(path)->at("pod"));
    if (IsMarked(*Find(path)) && (pod == nullptr || !pod->contains("disk"))) Erase(path);
  }
  for (const std::string& path : PathsWith(kVolumes)) {
    Object& volume = *Find(path);
    Object& wanted = volume["spec"]["claimRef"];
    Object* claim = Find(PathIn(wanted["namespace"], "persistentvolumeclaims/" + wanted.value("name", "")));
    const bool fits =
        !volume.contains("misfit") && volume.value("gib", applied_.storage_gib) >= applied_.storage_gib;
    if (claim != nullptr && !wanted.contains("uid") && !claim->contains("volume") && fits) {
      wanted["uid"] = (*claim)["metadata"]["uid"];
      (*claim)["volume"] = path;
    }
    const bool bound = claim != nullptr && wanted.value("uid", "") == (*claim)["metadata"]["uid"];
    const bool released = !bound && wanted.contains("uid");
    volume["status"]["phase"] = bound ? "Bound" : "Available";
    if (released) volume["status"]["phase"] = "Released";
    const bool reclaimed = released && volume["spec"].value("persistentVolumeReclaimPolicy", "") == "Delete";
    if (reclaimed) disks_.erase(path);
    if (reclaimed || (!bound && IsMarked(volume))) Erase(path);
  }
}

void FakeCluster::ReconcileServer(size_t server) {
  const std::string claim_name = "data-" + PodName(server);
  const std::string claim = PathIn(applied_.name_space, "persistentvolumeclaims/" + claim_name);
  if (Find(claim) == nullptr) return Put(claim, {{"pod", PodPath(server)}});
  Object* pod = Find(PodPath(server));
  if (pod == nullptr) {
    Object made = {{"spec", {{"nodeName", ""}}},
                   {"unschedulable", applied_.unschedulable},
                   {"folder_mib", applied_.folder_mib},
                   {"crashing", applied_.crashing}};
    made["metadata"]["labels"] = {{"app.kubernetes.io/component", "server"},
                                  {"ripplemap.io/server", std::to_string(server)}};
    made["metadata"]["annotations"]["ripplemap.io/servers"] = std::to_string(applied_.count);
    made["metadata"]["annotations"]["ripplemap.io/controllers"] = std::to_string(applied_.controllers);
    made["metadata"]["annotations"]["ripplemap.io/values"] = DigestOf(applied_);
    return Put(PodPath(server), made);
  }
  if (pod->contains("disk") || pod->value("unschedulable", false) || IsMarked(*Find(claim))) return;
  const std::string path = Find(claim)->value("volume", "");
  if (path.empty()) {
    if (applied_.storage_class.empty()) return;
    const Object spec = {
        {"storageClassName", applied_.storage_class},
        {"capacity", {{"storage", fmt::format("{}Mi", applied_.storage_gib * 1024)}}},
        {"persistentVolumeReclaimPolicy", applied_.storage_class == "kept" ? "Retain" : "Delete"},
        {"claimRef", {{"namespace", applied_.name_space}, {"name", claim_name}}}};
    return Put(fmt::format("{}pvc-{}", kVolumes, ++numbers_),
               {{"spec", spec}, {"gib", applied_.storage_gib}});
  }
  Object& volume = *Find(path);
  const bool local = volume["spec"].contains("hostPath");
  const std::string node = local ? volume["metadata"]["annotations"].value("ripplemap.io/node", "")
                                 : "node" + std::to_string(server);
  if (down_since_.contains(node)) return;
  (*pod)["spec"]["nodeName"] = node;
  (*pod)["disk"] = local ? node + ":" + volume["spec"]["hostPath"].value("path", "") : path;
  SetStatus(*pod, server, false, false);
}

// The servers are not ready until they have made second copies, which takes 30 s after one is lost. Nor is
// one of which another doesn't know, or one that doesn't know of the leader, which is the last controller.
void FakeCluster::ReconcileHealth() {
  const auto running = Running();
  std::set<std::string> members;
  std::vector<Records*> disks;
  size_t known = applied_.count;
  size_t leader = 0;
  for (const auto& [server, disk] : running) {
    const Object& pod = *Find(PodPath(server));
    known = std::min(known, Known(pod, "servers"));
    if (server <= Known(pod, "controllers")) leader = server;
    if (pod.value("crashing", false) || IsFull(server)) continue;
    members.insert(pod["metadata"].value("uid", ""));
    disks.push_back(disk);
  }
  if (members != members_) copied_at_ = Steady() + (members.size() < applied_.count ? 30 : 6) * kSecond;
  members_ = members;
  const bool copied = Steady() >= copied_at_ && disks.size() >= 2;
  for (const int record : Steady() == copied_at_ ? records_ : Records()) {
    const auto has = [&](const Records* disk) { return disk->contains(record); };
    if (copied && std::ranges::count_if(disks, has) == 1)
      (*std::ranges::find_if_not(disks, has))->insert(record);
  }
  for (const auto& [server, disk] : running) {
    Object& pod = *Find(PodPath(server));
    SetStatus(pod, server, copied && server <= known && !IsFull(server), leader <= Known(pod, "controllers"));
  }
}

bool FakeCluster::IsFull(size_t server) {
  return used_mib_[server] >= Find(PodPath(server))->value("folder_mib", 0);
}

std::string FakeCluster::Health(const std::string& address, int /*port*/) {
  return IsFull(std::stoul(address)) ? "disk: its folder is full\n" : "copies: some are still to be made\n";
}

std::string FakeCluster::PodPath(size_t server) const {
  return PathIn(applied_.name_space, "pods/" + PodName(server));
}

std::map<size_t, FakeCluster::Records*> FakeCluster::Running() {
  std::map<size_t, Records*> running;
  for (size_t server = 1; server <= applied_.count; ++server) {
    const Object* pod = Find(PodPath(server));
    if (pod != nullptr && pod->contains("disk") && !IsMarked(*pod) &&
        !down_since_.contains((*pod)["spec"].value("nodeName", "")))
      running[server] = &disks_[pod->value("disk", "")];
  }
  return running;
}

void FakeCluster::TakeRecords() {
  const auto running = Running();
  for (const auto& [first, first_disk] : running) {
    for (const auto& [second, second_disk] : running) {
      if (first >= second) continue;
      ++numbers_;
      for (Records* place : {&records_, first_disk, second_disk}) place->insert(numbers_);
    }
  }
}

size_t FakeCluster::Destroyed() const {
  return std::ranges::count_if(records_, [&](int record) {
    return std::ranges::none_of(disks_, [&](const auto& disk) { return disk.second.contains(record); });
  });
}

size_t FakeCluster::Unserved() {
  const auto running = Running();
  return std::ranges::count_if(records_, [&](int record) {
    return std::ranges::none_of(running, [&](const auto& server) { return server.second->contains(record); });
  });
}

bool FakeCluster::Serves() {
  const auto running = Running();
  return applied_.count > 0 && running.size() == applied_.count &&
         std::ranges::all_of(running, [&](const auto& server) {
           return (*Find(PodPath(server.first)))["status"]["conditions"][0]["status"] == "True";
         });
}

}  // namespace ripplemap::chart

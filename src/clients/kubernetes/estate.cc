#include "clients/kubernetes/estate.h"

#include <utility>

#include "clients/kubernetes/estate_parts.h"
#include "clients/kubernetes/nodes.h"

namespace ripplemap::kubernetes {

std::string MapName(const pb::KubernetesCluster& cluster, std::string_view name) {
  return fmt::format("{}{}{}", cluster.name(), cluster.name().empty() ? "" : "/", name);
}

Estate::Estate(pb::KubernetesCluster cluster, const pb::Leases& known)
    : cluster_(std::move(cluster)), former_names_(cluster_.name(), known) {
  absl::flat_hash_map<std::string, std::shared_ptr<const pb::Workload>> workloads;
  for (const pb::Workload& workload : known.workloads())
    workloads[workload.name()] = std::make_shared<const pb::Workload>(workload);
  for (const pb::WorkloadInstance& pod : known.instances()) {
    const auto& workload = workloads[pod.workload()];
    // The cluster may have had another name. Only a static pod's UID, a hash, can be in two clusters.
    if (workload &&
        (workload->kubernetes().cluster() == cluster_.name() || workload->kubernetes().kind() != "StaticPod"))
      known_pods_[pod.pod_uid()] = workload;
    if (pod.end_us() == 0 && pod.id().starts_with(pod.pod_uid() + "@")) later_leases_[pod.pod_uid()] = pod;
  }
}

void Estate::Put(std::string_view kind, const Json& object, Micros now) {
  if (kind == "Pod") return PutPod(object, now);
  if (kind == "Node") return PutNode(object);
  if (kind == "Namespace") return PutNamespace(object);
  if (kind == "Service") return routes_.PutService(object);
  if (kind == "EndpointSlice") return routes_.PutSlice(object);
  if (kind == "ReplicaSet" && object["metadata"]["labels"][kRolloutHash].Exists()) return PutRevision(object);
  PutMaker(kind, object);
}

void Estate::Remove(std::string_view kind, const std::string& uid, Micros now) {
  if (kind == "Pod") return RemovePod(uid, now);
  if (kind == "Service" || kind == "EndpointSlice") return routes_.Remove(uid);
  if (const auto revision = revisions_.extract(uid)) return RemoveRevision(revision.mapped(), uid);
  const auto name = names_.extract(uid);
  if (!name) return ended_makers_.push_back({now, uid});
  namespace_limits_.erase(uid);
  if (EraseIfCurrent(uids_, Key("", {std::string(kind), name.mapped()}), uid) && kind == "Node")
    changed_hosts_[MapName(cluster_, name.mapped())].reset();
}

void Estate::NoteName(std::string_view kind, const Json& object) {
  const std::string uid = object["metadata"]["uid"].String();
  names_[uid] = object["metadata"]["name"].String();
  uids_[Key("", {std::string(kind), names_[uid]})] = uid;
}

void Estate::PutNode(const Json& node) {
  NoteName("Node", node);
  const std::string name = MapName(cluster_, node["metadata"]["name"].Text());
  changed_hosts_[name] = HostOf(node, name, cluster_.site());
}

void Estate::PutNamespace(const Json& name_space) {
  NoteName("Namespace", name_space);
  namespace_limits_[name_space["metadata"]["uid"].String()] = LimitsOf(name_space);
  TouchNamespace(name_space["metadata"]["name"].String());
}

void Estate::TouchNamespace(const std::string& name) {
  const std::string prefix = MapName(cluster_, name + "/");
  for (auto in = workloads_.lower_bound(prefix); in != workloads_.end() && in->first.starts_with(prefix);
       ++in)
    changed_workloads_.insert(in->first);
}

pb::SourceReport Estate::TakeChanges(Micros vouched) {
  // Only now, so that even the briefest pod's workload was described.
  for (const std::string& uid : std::exchange(reported_dead_, {})) Leave(pods_.extract(uid).mapped());
  for (auto news = news_.begin(); news != news_.end();)
    news = Settle(news->first, news->second, vouched) ? news_.erase(news) : std::next(news);
  for (; !ended_makers_.empty() && ended_makers_.front().first <= vouched; ended_makers_.pop_front())
    RemoveMaker(ended_makers_.front().second);
  changed_workloads_.merge(routes_.Settle([this](const std::string& uid) {
    const auto pod = pods_.find(uid);
    return pod == pods_.end() ? nullptr : &pod->second.workload->first;
  }));
  for (const std::string& name_space : routes_.TakeChangedNamespaces()) TouchNamespace(name_space);
  for (const std::string& name : std::exchange(changed_workloads_, {})) {
    const auto workload = workloads_.find(name);
    if (workload == workloads_.end()) continue;
    if (workload->second.variants.empty()) workload->second.heritage = {};
    if (workload->second.blueprints.empty() && workload->second.variants.empty()) {
      workloads_.erase(workload);
      report_.add_gone_workloads(name);
    } else {
      *report_.add_workloads() = Describe(name, workload->second);
    }
  }
  for (auto& [name, host] : std::exchange(changed_hosts_, {})) {
    if (host) {
      *report_.add_hosts() = std::move(*host);
    } else {
      report_.add_gone_hosts(name);
    }
  }
  return std::exchange(report_, {});
}

}  // namespace ripplemap::kubernetes

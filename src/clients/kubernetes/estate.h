#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <deque>
#include <list>

#include "clients/kubernetes/former_names.h"
#include "clients/kubernetes/routes.h"
#include "clients/kubernetes/selector.h"
#include "proto/config.pb.h"

namespace ripplemap::kubernetes {

struct Resource {
  std::string_view kind;
  std::string_view path;
  std::string_view label_selector;
};

// The last seven make pods. They tell which CronJob a Job is a run of, and people annotate them.
inline constexpr std::array<Resource, 12> kResources = {{
    {"Node", "/api/v1/nodes"},
    {"Namespace", "/api/v1/namespaces"},
    {"Pod", "/api/v1/pods"},
    {"Service", "/api/v1/services"},
    {"EndpointSlice", "/apis/discovery.k8s.io/v1/endpointslices"},
    {"Deployment", "/apis/apps/v1/deployments"},
    {"StatefulSet", "/apis/apps/v1/statefulsets"},
    {"DaemonSet", "/apis/apps/v1/daemonsets"},
    {"ReplicaSet", "/apis/apps/v1/replicasets", "!pod-template-hash"},
    {"ReplicationController", "/api/v1/replicationcontrollers"},
    {"Job", "/apis/batch/v1/jobs"},
    {"CronJob", "/apis/batch/v1/cronjobs"},
}};

// A pod's address shows in the API up to this long after its first packet.
inline constexpr Micros kKubeletLag = 3 * kSecond;

// The name on the map of one of the cluster's nodes, or of its NAMESPACE/WORKLOAD.
std::string MapName(const pb::KubernetesCluster& cluster, std::string_view name);

// Turns one cluster's objects into hosts, workloads and instances. The kinds may come in any order. The work
// for a change doesn't grow with the cluster. Not thread-safe.
class Estate {
 public:
  // `known` is from earlier watches. It tells the limits of the pods whose makers are gone or have let them
  // go.
  explicit Estate(pb::KubernetesCluster cluster, const pb::Leases& known = {});

  void Put(std::string_view kind, const Json& object, Micros now);
  void Remove(std::string_view kind, const std::string& uid, Micros now);

  // What has changed since the last call. Every kind must have been followed up to `vouched`. A pod that came
  // later is kept back while its maker is unknown, since that may give it another name or an exemption.
  pb::SourceReport TakeChanges(Micros vouched);
  // Whether any pod may be kept back.
  bool AwaitsMakers() const;

 private:
  // A Deployment or the like.
  struct Blueprint {
    std::string kind;  // that of its workload
    Labels labels;
    Selector selector;
    Traits pods;
  };
  struct Variant {
    Traits traits;
    size_t pods = 0;
  };
  // What pods keep of the workloads that they were of.
  struct Heritage {
    Limits limits;
    std::set<std::string> origins;

    void Add(Heritage more);
  };
  struct Workload {
    std::string name_space;
    std::string kind;
    std::map<std::string, Blueprint> blueprints;  // by KIND/NAME
    std::list<Variant> variants;
    Heritage heritage;  // until it has no pods. A new maker also ends the limits

    bool Selects(const Labels& labels) const;
    Limits OfMakers() const;
  };
  using Workloads = std::map<std::string, Workload>;
  struct Pod {
    pb::WorkloadInstance instance;
    Workloads::iterator workload;
    std::list<Variant>::iterator variant;
  };
  // The last state of a pod that has changed.
  struct PodNews {
    Micros first_heard = 0;
    std::string name_space;
    Maker maker;
    Traits traits;
    pb::WorkloadInstance instance;
    bool awaits_sandbox = false;
    bool deleted = false;
  };
  struct MakerEntry {
    std::string name_space;
    Maker own;
    Maker workload;
  };

  void NoteName(std::string_view kind, const Json& object);
  void PutNode(const Json& node);
  void TouchNamespace(const std::string& name);
  void PutNamespace(const Json& name_space);
  void PutPod(const Json& pod, Micros now);
  void PutMaker(std::string_view kind, const Json& object);
  void PutRevision(const Json& replica_set);
  void RemoveRevision(const std::string& workload, const std::string& uid);
  void RemovePod(const std::string& uid, Micros now);
  void RemoveMaker(const std::string& uid);

  std::string NameOf(const std::string& name_space, const Maker& maker) const;
  // Moves the Jobs and CronJobs that have the name of a server which has come or gone.
  void MoveNamesakes(const std::string& name_space, const Maker& server);
  Workloads::iterator Touch(const std::string& name_space, const Maker& maker);
  const Maker& WorkloadOf(const PodNews& news) const;
  bool AwaitsMaker(const PodNews& news) const;
  // Returns false to keep the news back.
  bool Settle(const std::string& uid, PodNews& news, Micros vouched);
  void Continue(const pb::WorkloadInstance& before, pb::WorkloadInstance& after, const PodNews& news);
  void Inherit(const PodNews& news, Workloads::iterator workload);
  void Leave(const Pod& pod);
  pb::Workload Describe(const std::string& name, const Workload& workload) const;
  Limits LimitsIn(const std::string& name_space) const;

  const pb::KubernetesCluster cluster_;
  FormerNames former_names_;
  // The keys of these five are UIDs.
  absl::flat_hash_map<std::string, std::string> names_;  // of nodes and namespaces
  absl::flat_hash_map<std::string, Limits> namespace_limits_;
  absl::flat_hash_map<std::string, MakerEntry> makers_;
  absl::node_hash_map<std::string, Pod> pods_;
  std::map<std::string, PodNews> news_;
  absl::flat_hash_map<std::string, std::string> uids_;  // of nodes, namespaces and makers, by their keys
  // They are kept until the pods have been followed that far, since they name those.
  std::deque<std::pair<Micros, std::string>> ended_makers_;
  std::vector<std::string> reported_dead_;
  Workloads workloads_;
  absl::flat_hash_map<std::string, std::shared_ptr<const pb::Workload>> known_pods_;  // until they are listed
  // The ReplicaSets of Argo's Rollouts: their workloads by UID, and their selectors by workload and UID.
  absl::flat_hash_map<std::string, std::string> revisions_;
  absl::flat_hash_map<std::string, std::map<std::string, Selector>> rollouts_;
  absl::flat_hash_map<std::string, pb::WorkloadInstance>
      later_leases_;  // of those not in their first sandbox
  Routes routes_;
  std::map<std::string, std::optional<pb::SourceHost>> changed_hosts_;
  std::set<std::string> changed_workloads_;
  pb::SourceReport report_;
};

}  // namespace ripplemap::kubernetes

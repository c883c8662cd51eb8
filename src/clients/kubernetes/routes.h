#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <set>
#include <utility>

#include "clients/kubernetes/objects.h"
#include "proto/lease.pb.h"

namespace ripplemap::kubernetes {

// Which cluster IPs, external addresses and NodePorts lead to which workloads, by the Services and their
// EndpointSlices. One with no endpoints goes by its selector, since its clients' refusals are that
// workload's. Not thread-safe.
class Routes {
 public:
  // A pod's workload by its UID, or null while that is unknown.
  using WorkloadOfPod = std::function<const std::string*(const std::string& uid)>;

  void PutService(const Json& service);
  void PutSlice(const Json& slice);
  // Of either kind.
  void Remove(const std::string& uid);

  // Brings the routes up to date, and returns the workloads whose routes may have changed.
  std::set<std::string> Settle(const WorkloadOfPod& workload_of);
  // Those in which any workload's routes may have changed too.
  std::set<std::string> TakeChangedNamespaces() { return std::exchange(changed_namespaces_, {}); }
  // Fills in `shared`, and adds the ports that those sockets lead to.
  void Describe(const std::string& name_space, const Labels& pod_labels, pb::Workload& workload,
                std::set<Port>& ports) const;

 private:
  struct Front {
    std::string port_name;
    std::string address;  // empty for a NodePort
    Port port;
    uint32_t target = 0;  // 0 if it has only a name
    friend bool operator==(const Front&, const Front&) = default;
  };
  struct Service {
    std::string uid;  // empty while only its slices are known
    std::vector<Front> fronts;
    Labels selector;
    std::set<std::string> slices;
  };
  struct Slice {
    std::string service;
    std::map<std::string, uint32_t> ports;  // by name
    std::vector<std::string> unsettled_pods;
    std::set<std::string> workloads;
  };

  void Touch(const Service& service);
  void NoteWhetherVacant(const std::string& name);
  void Unlink(const std::string& uid, Slice& slice);

  absl::flat_hash_map<std::string, Service> services_;           // by NAMESPACE/NAME
  absl::flat_hash_map<std::string, std::string> service_names_;  // by UID
  absl::flat_hash_map<std::string, Slice> slices_;               // by UID
  absl::flat_hash_map<std::string, std::set<std::string>> slices_of_workload_;
  std::set<std::string> unsettled_slices_;
  std::map<std::string, std::pair<Labels, std::vector<Front>>> vacant_;  // the Services with no endpoints
  std::set<std::string> changed_services_;
  std::set<std::string> changed_workloads_;
  std::set<std::string> changed_namespaces_;
};

}  // namespace ripplemap::kubernetes

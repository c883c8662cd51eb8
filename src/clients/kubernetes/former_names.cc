#include "clients/kubernetes/former_names.h"

#include <algorithm>
#include <utility>

namespace ripplemap::kubernetes {
namespace {

struct NameParts {
  std::string cluster;
  std::string workload;
};

NameParts Split(const std::string& name) {
  if (std::ranges::count(name, '/') < 2) return {"", name};
  return {name.substr(0, name.find('/')), name.substr(name.find('/') + 1)};
}

}  // namespace

FormerNames::FormerNames(std::string cluster, const pb::Leases& known) : cluster_(std::move(cluster)) {
  for (const pb::Workload& workload : known.workloads()) {
    const NameParts parts = Split(workload.name());
    ByWorkload& names = parts.cluster == cluster_ ? own_ : other_clusters_[parts.cluster];
    const auto add = [&](const std::string& name) {
      if (Split(name).cluster != cluster_) names[parts.workload].insert(name);
    };
    add(workload.name());
    std::ranges::for_each(workload.origins(), add);
  }
}

bool FormerNames::AddCluster(const std::string& former) {
  const auto cluster = other_clusters_.extract(former);
  if (!cluster) return false;
  for (auto& [workload, names] : cluster.mapped()) own_[workload].merge(names);
  return true;
}

std::set<std::string> FormerNames::Of(const std::string& workload) const {
  const auto found = own_.find(Split(workload).workload);
  return found == own_.end() ? std::set<std::string>() : found->second;
}

}  // namespace ripplemap::kubernetes

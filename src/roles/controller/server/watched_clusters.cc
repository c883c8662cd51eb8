#include "roles/controller/server/watched_clusters.h"

#include "clients/kubernetes/cluster_watch.h"
#include "clients/kubernetes/node_tokens.h"
#include "engine/catalog/pods.h"
#include "questions/source/control.h"

namespace ripplemap::controller {
namespace {

class AgreedClock final : public Clock {
 public:
  explicit AgreedClock(const SourceSink& sink) : sink_(sink) {}
  Micros Now() const override { return sink_.Now(); }
  Micros Steady() const override { return SystemClock().Steady(); }

 private:
  const SourceSink& sink_;
};

pb::Leases RunningPods(const Catalog& catalog) {
  pb::Leases leases;
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    if (!RunsInPods(catalog, id)) continue;
    *leases.add_workloads() = *catalog.WorkloadOf(id);
    for (const auto& lease : catalog.InstancesOf(id)) {
      if (lease->term.open()) *leases.add_instances() = lease->data;
    }
  }
  return leases;
}

}  // namespace

std::vector<LeaseSource> KubernetesSources(const pb::Config& config) {
  std::vector<LeaseSource> sources;
  for (const pb::KubernetesCluster& cluster : kubernetes::ClustersOf(config)) {
    sources.emplace_back([cluster](SourceSink& sink, const std::stop_token& stop) {
      kubernetes::WatchCluster(cluster, RunningPods(*sink.catalog()), AgreedClock(sink),
                               std::bind_front(&SourceSink::Report, &sink), stop);
    });
  }
  return sources;
}

VouchedHost ReviewKubernetesToken(const pb::Config& config, const std::string& token) {
  try {
    const kubernetes::TokenHolder node = kubernetes::ReviewNodeToken(kubernetes::ClustersOf(config), token);
    return {node.name, node.site};
  } catch (const kubernetes::TokenRefused&) {
    throw;
  } catch (const Error& error) {
    throw Unavailable("{}", error.what());
  }
}

}  // namespace ripplemap::controller

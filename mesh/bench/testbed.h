#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "clients/collector/collector_set.h"
#include "engine/catalog/catalog.h"
#include "mesh/bench/cores.h"
#include "plumbing/base/file.h"
#include "plumbing/pki/authority.h"
#include "proto/cluster.pb.h"
#include "questions/source/control.h"
#include "roles/cluster/local.h"

namespace ripplemesh::bench {

// The cluster under test: either one that it starts on loopback, and stops and deletes at the end, or one
// that is already running elsewhere.
class Testbed {
 public:
  struct Options {
    std::string folder;  // of a running cluster, from `ripplemap init`; empty to start one
    int sites = 3;       // with fewer than the catalog's, the last takes the hosts of the rest
    int collectors = 3;  // in each site
    std::set<std::string> roles = {"collector"};  // to start
    int controllers = 3;
    uint32_t shards = 0;  // 0 for the default
    ripplemap::LocalNodes::Wrapper wrap;
  };

  // What one role's processes have used. Only for a cluster that it started.
  struct Usage {
    double cpu_seconds = 0;
    double peak_mib = 0;

    void operator+=(const Usage& other) {
      cpu_seconds += other.cpu_seconds;
      peak_mib += other.peak_mib;
    }
  };

  Testbed(const Options& options, const ripplemap::Catalog& catalog, const Cores& cores);

  const std::filesystem::path& folder() const { return folder_; }
  const ripplemap::pb::Config& client_config() const { return client_; }
  ripplemap::Credentials Issue(const ripplemap::Identity& identity) const {
    return authority_->Issue(identity);
  }
  // To the controllers, as an operator.
  std::unique_ptr<ripplemap::Control> Connect() const;
  // The site whose collectors a host of the catalog reports to.
  const std::string& SiteOf(ripplemap::HostId host) const { return site_of_[host]; }

  // Signals the first node with that role.
  void Signal(const std::string& role, int signal);
  const std::vector<ripplemap::pb::Cluster::Node>& started() const { return started_; }
  // Signals a node and the processes that it started.
  void SignalMachine(const std::string& node, int signal);
  // Wakes or restarts the nodes, and returns once all are healthy.
  void Revive(const std::vector<std::string>& nodes);
  // By role, with the processes that the nodes started. A process that has been killed counts as it was when
  // last seen.
  std::map<std::string, Usage> UsageByRole();
  // The same by node.
  const std::map<std::string, Usage>& UsageByNode();
  // Summed over the nodes with that role.
  std::map<std::string, double> MetricsOf(const std::string& role) const;

 private:
  void Start(const Options& options, const ripplemap::Catalog& catalog);
  void AssignSites(const ripplemap::Catalog& catalog);

  ripplemap::TemporaryFolder scratch_;
  std::filesystem::path folder_;
  std::vector<ripplemap::pb::Cluster::Node> started_;
  std::map<std::string, Usage> usage_by_node_;
  ripplemap::LocalNodes nodes_;
  ripplemap::pb::Config client_;
  std::optional<ripplemap::Authority> authority_;
  std::vector<std::string> site_of_;
};

// As WriteCluster(), but with a folder for only one agent in each site.
void WriteClusterForSimulatedAgents(const ripplemap::pb::Cluster& layout,
                                    const ripplemap::pb::Catalog& catalog,
                                    const std::filesystem::path& folder);

// A process's CPU time and its highest resident size. Throws Error if it is gone.
Testbed::Usage UsageOf(pid_t process);

}  // namespace ripplemesh::bench

#pragma once

#include <filesystem>
#include <memory>

#include "mesh/deploy/crew.h"
#include "mesh/deploy/report.h"
#include "mesh/lab/network.h"
#include "mesh/run/isolation.h"
#include "questions/source/control.h"

namespace ripplemesh {

struct LabOptions {
  Isolation isolation = Isolation::kNone;
  // As in Deployment.
  std::filesystem::path older_program;
  std::filesystem::path request_logs;
  std::set<std::string> udp_services;
  std::string disowned_agent;
};

// A mesh and a whole cluster on this machine, each host and each node in a network namespace of its own.
// Call EnterLab first, and use it from the main thread. Methods throw Error.
class LiveMesh {
 public:
  // Called once the cluster's folder is written, before anything starts.
  using Prepare = std::function<void(const Deployment&, const std::filesystem::path& cluster)>;

  // Returns once a controller leads and every agent reports. Keeps its cluster/ and logs/ in `out`.
  // Destroying it stops every program, and deletes cluster/.
  LiveMesh(Mesh mesh, uint64_t seed, const std::filesystem::path& out, const Prepare& prepare = {},
           const LabOptions& options = {});

  // Takes the delay out of the agents' delay lines, without their knowledge, until they restart.
  void NeutralizeInjectors();
  // Returns, at the start of the traffic, that Unix time.
  ripplemap::Micros StartTraffic(double seconds);
  // Stops the traffic, audits the records unless interrupted, and returns what Summarize does, with the count
  // of retransmitted segments.
  Json Finish(double seconds);

  const Deployment& deployment() const { return deployment_; }
  // The folder that InitCluster wrote.
  const std::filesystem::path& cluster() const { return cluster_; }
  std::filesystem::path OperatorConfig() const;
  Network& network() { return *network_; }
  Crew& crew() { return *crew_; }
  // An operator's client, which no cut affects.
  ripplemap::Control& control() { return *control_; }

 private:
  struct RemoveFolder {
    void operator()(const std::filesystem::path* folder) const;
  };

  void BuildNetwork();
  void AwaitCluster();

  Deployment deployment_;
  std::filesystem::path cluster_;
  std::unique_ptr<const std::filesystem::path, RemoveFolder> cluster_remover_;
  std::optional<Network> network_;
  std::optional<Isolator> isolator_;
  std::optional<Crew> crew_;
  std::unique_ptr<ripplemap::Control> control_;
  ripplemap::Micros start_ = 0;
};

// Creates `out`, makes it this run's alone, and enters a sandbox: see EnterSandbox.
void EnterLab(const std::filesystem::path& out);

// `command`, changed to run in a host or node of the mesh that is running with `out` as its folder.
Crew::Command CommandInLab(const std::filesystem::path& out, const std::string& node, Crew::Command command);

}  // namespace ripplemesh

// Where each host of a mesh and each node of its cluster is, in a lab or on real machines.
#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "mesh/model/mesh.h"

namespace ripplemesh {

struct ClusterNode {
  std::string name;
  std::string role;  // etcd, collector, detector or controller
  uint32_t site = 0;
  std::string address;
};

inline constexpr uint16_t kExportPort = 7999;  // of collectors

struct ClusterShape {
  int collectors = 3;  // in each site that has hosts
  int detectors = 2;   // likewise
  int controllers = 3;
};

// The cluster for a mesh, without addresses. The controllers and 3 etcd members are dealt out among the sites
// that have hosts.
std::vector<ClusterNode> ClusterFor(const Mesh& mesh, const ClusterShape& shape = {});

struct Deployment {
  Mesh mesh;
  std::vector<std::string> host_addresses;  // by position in the mesh
  std::vector<ClusterNode> nodes;
  uint64_t seed = 0;
  std::vector<std::string> ignored_interfaces;  // by every agent
  // On real machines with the promise checker: the address of its clients, and what its taps listen to.
  std::string watcher;
  std::string tapped_interface;
  uint32_t audited_hosts = UINT32_MAX;  // how many have their records read back, and a tap

  std::filesystem::path older_program;  // a `ripplemap` to start with, in place of this build's
  // If set, each process leaves a request log here, in a folder named by its host's position.
  std::filesystem::path request_logs;
  std::set<std::string> udp_services;  // these take their requests in datagrams
  std::string disowned_agent;          // a host whose agent runs, though the catalog says that it has none

  std::filesystem::path FirstProgram() const;
  // The collector that takes the exports of an `exported` host. Those of a site share its hosts.
  const ClusterNode& CollectorOf(size_t host) const;
  // They are evenly spread over the mesh's list.
  bool IsAudited(size_t host) const { return host * audited_hosts % mesh.hosts.size() < audited_hosts; }
};

// Has `ripplemap init` write the configs and certificates of the cluster into `folder`, as in
// cluster/setup.h. All that it is told of the mesh is the catalog. Throws Error.
void InitCluster(const Deployment& deployment, const std::filesystem::path& folder);

// A file that is built and installed beside the running program. Throws Error if it is missing.
std::filesystem::path SiblingFile(const std::string& name);

}  // namespace ripplemesh

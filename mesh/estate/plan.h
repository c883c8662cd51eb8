// The benchmark of an estate that is too large for one machine: who does what, and when.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "mesh/deploy/deployment.h"
#include "plumbing/base/time.h"

namespace ripplemesh::estate {

// Times are in spans from the start of the traffic.
struct Timetable {
  // Killed nodes start again after this long.
  static constexpr ripplemap::SpanId kOutage = ripplemap::SpanOf(30 * ripplemap::kSecond);

  ripplemap::SpanId calm = 0;
  bool faults = false;

  // A collector, a detector and the leader are killed.
  ripplemap::SpanId kill() const { return calm; }
  // Every node of the last site is.
  ripplemap::SpanId site_loss() const { return kill() + 2 * kOutage; }
  ripplemap::SpanId end() const { return faults ? site_loss() + 3 * kOutage : calm; }
};

struct Plan {
  uint64_t seed = 0;
  Timetable times;
  std::vector<std::string> sites;
  std::vector<ClusterNode> nodes;
  std::vector<std::string> senders;  // an address for each portion of the hosts
};

// Each list is dealt out among the sites in turn. An address may stand in several lists, or twice in one.
struct Addresses {
  std::vector<std::string> collectors;
  std::vector<std::string> detectors;
  std::vector<std::string> controllers;  // the first three also get an etcd member
};
std::vector<ClusterNode> PlaceNodes(const Addresses& addresses, size_t sites);

// All throw Error.
void WritePlan(const Plan& plan, const Mesh& mesh, const std::filesystem::path& folder);
Plan ReadPlan(const std::filesystem::path& folder);
Mesh ReadMesh(const std::filesystem::path& folder);

}  // namespace ripplemesh::estate

// The ways to record a history: in a lab, with faults of the checker's own, or on real machines.
#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "mesh/faults/check/verdict.h"
#include "mesh/run/isolation.h"

namespace ripplemesh {

struct TrialOptions {
  uint32_t seconds = 0;
  uint64_t seed = 1;
  uint32_t retention_minutes = ripplemap::kDay / ripplemap::kMinute;
  uint32_t message_minutes = 15;  // as collector.message_retention_minutes, which is 15 in an upgrade
  uint32_t removal_seconds = ripplemap::kDay / ripplemap::kSecond;
  Isolation isolation = Isolation::kNone;
  std::vector<std::string> drills;  // to play before the random faults
  std::set<std::string> udp_services;
  std::string no_agent;  // a host, as in HolderTurns
  uint32_t holder_seconds = 150;
  std::filesystem::path older_program;  // to start with, and to upgrade from under faults
  std::filesystem::path out;
};

// Enters a lab, runs the mesh under random faults for about `seconds`, and leaves mesh.json, lab.history and
// logs/ in `out`. Throws Error.
void RunUnderFaults(const Mesh& mesh, const TrialOptions& options);

// Uses the cluster of a plan for real machines until the stop, then reads everything back. Throws Error.
void WatchCluster(const std::filesystem::path& plan, const std::filesystem::path& out,
                  const std::stop_token& stop);

// Captures the wire of the plan's host with this address, which is this machine, until the stop. Throws
// Error.
void TapHost(const std::filesystem::path& plan, const std::string& address, const std::string& interface,
             const std::filesystem::path& out, const std::stop_token& stop);

// Checks a folder with mesh.json, and histories at any depth. Throws Error.
Verdict CheckFolder(const std::filesystem::path& folder);

}  // namespace ripplemesh

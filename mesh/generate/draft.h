// The stages of GenerateMesh, in the order in which they run.
#pragma once

#include <string_view>
#include <vector>

#include "mesh/generate/dice.h"
#include "mesh/generate/generate.h"
#include "mesh/model/mesh.h"

namespace ripplemesh {

// Calls lead only to deeper levels. Services at level 0 are entries, and those at the last are leaves.
inline constexpr uint32_t kLevels = 8;
inline constexpr uint32_t kLeafLevel = kLevels - 1;

inline constexpr std::string_view kHealthEndpoint = "health";

struct Role {
  double rate = 0;  // requests a second that it should get, before the mesh is scaled to its total
  uint32_t level = 0;
  uint32_t team = 0;
  bool popular = false;
};

struct Draft {
  Mesh mesh;
  std::vector<Role> roles;                   // by service
  std::vector<std::vector<uint32_t>> teams;  // their services
  std::vector<uint32_t> edge_hosts;          // where users' traffic comes from
};

// Names the services, and gives each a role. Of `rate`, what is beyond the usual for so many services goes
// to the busiest ones.
Draft DraftServices(uint32_t count, double rate, Dice& dice);

// Adds sites and hosts, and puts each service's instances on its team's hosts.
void PlaceServices(uint32_t hosts, Draft& draft, Dice& dice);

// Adds endpoints, users and calls, so that each service gets about its rate. Leaves each endpoint with
// a single step that holds all its calls.
void WireCalls(Draft& draft, Dice& dice);

// Puts sidecars on exactly their caller's hosts, and some services in a team-mate's process.
void ShareHostsAndProcesses(Draft& draft, Dice& dice);

// Adds bursts to the users' traffic, and jobs that share hosts with services.
void AddSignalsAndJobs(Draft& draft, Dice& dice);

// Turns each endpoint's single step into a sequence of work and groups of calls.
void SequenceSteps(Draft& draft, Dice& dice);

// Adds timers that call from within services' processes, and health checks.
void AddBackgroundCalls(Draft& draft, Dice& dice);

// Decides which links are pooled, and which services multiplex or have handshakes.
void ChooseConnections(double pooled_share, Mesh& mesh, Dice& dice);

// Makes some calls appear, vanish or pass to a neighbour.
void AddChurn(const ChurnOptions& options, Draft& draft, Dice& dice);

// Replaces instances at an even pace, each with one on another host.
void AddReplacements(const ChurnOptions& options, Mesh& mesh, Dice& dice);

// Limits some services' workers, to enough for stable queues when every burst is on and every call exists.
void LimitWorkers(Mesh& mesh, Dice& dice);

}  // namespace ripplemesh

// A mesh, flattened into tables that are quick to interpret.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "engine/catalog/catalog.h"
#include "mesh/model/mesh.h"
#include "mesh/sim/traffic/nanos.h"

namespace ripplemesh::sim {

struct Portion;

using ProcessId = uint32_t;
using RouteId = uint32_t;

struct Range {
  uint32_t first = 0;
  uint32_t count = 0;
};

// One step. Every list of steps ends with kEnd.
struct Op {
  enum class Kind : uint8_t { kWork, kCalls, kReply, kBatch, kEnd };
  Kind kind = Kind::kEnd;
  float sigma = 0;  // of kWork
  Nanos time = 0;   // the median of kWork, or the period of kBatch
  Range calls;      // of kCalls; otherwise empty, and just before the next step's
};

// One `call` of the mesh file.
struct alignas(64) CallSite {
  Nanos from = 0;
  Nanos until = kNever;
  double reuse = 0;
  ripplemap::ServiceId service = 0;
  uint32_t entry = 0;  // the first op of the endpoint that it calls
  uint32_t route = 0;  // among those of the calling process
  uint32_t count = 1;
  uint32_t answers = 0;  // with a portion, the first op of the stand-ins for that endpoint
  bool wait = true;
  bool callee_moves = false;
  ripplemap::ServiceId caller = ripplemap::kNoService;  // kNoService in a client's steps
};

// An instance of a service, or one host's share of a client.
struct Process {
  ripplemap::HostId host = 0;
  ripplemap::ServiceId service = ripplemap::kNoService;
  uint32_t site = 0;
  uint32_t workers = 0;  // 0 if unlimited
  RouteId first_route = 0;
  Nanos from = 0;  // it is given calls only in this time
  Nanos until = kNever;
  bool elsewhere = false;  // outside the portion, so its steps never run

  bool RunsAt(Nanos time) const { return from <= time && (time < until || until == kNever); }
};

// A process has one for each service that its steps call.
struct Route {
  ProcessId caller = 0;
  ripplemap::ServiceId callee = 0;
  ripplemap::HostId only_server = ripplemap::kNoHost;  // of a stand-in
};

struct ClientProgram {
  uint32_t entry = 0;
  Range processes;  // in the order of the client's hosts
};

// Immutable. Hosts and services keep their positions in the mesh as their IDs.
class Program {
 public:
  explicit Program(const Mesh& mesh, const Portion* portion = nullptr);

  const Op& op(uint32_t index) const { return ops_[index]; }
  std::span<const CallSite> calls() const { return calls_; }
  // For each call site, the sum of -ln(1 - probability) over it and those before it in its step.
  std::span<const double> hazards() const { return hazards_; }
  std::span<const Process> processes() const { return processes_; }
  std::span<const Route> routes() const { return routes_; }
  const std::string& ProcessNameOf(ProcessId id) const { return names_[id]; }
  std::span<const ClientProgram> clients() const { return clients_; }

  // The instances among which a caller in `site` chooses.
  Range Targets(ripplemap::ServiceId service, uint32_t site) const {
    return targets_[service * site_count_ + site];
  }
  Range Targets(const Route& route) const;
  bool Simulates(ripplemap::HostId host) const;
  // The first op of a call that a stand-in serves.
  uint32_t AnswerOf(const CallSite& call, ProcessId server) const {
    return call.answers + kOpsOfAnswer * processes_[server].site;
  }
  // Half the round trip between two different hosts of these sites.
  Nanos OneWay(uint32_t site_a, uint32_t site_b) const { return one_way_[site_a * site_count_ + site_b]; }
  // The same within one host.
  Nanos loopback() const { return loopback_; }

 private:
  static constexpr uint32_t kOpsOfAnswer = 2;

  void AddLinks(const Mesh& mesh);
  void AddInstances(const Mesh& mesh, ripplemap::ServiceId id);
  void AddSteps(const std::vector<Step>& steps, ripplemap::ServiceId caller,
                const std::vector<std::vector<uint32_t>>& entries);
  void AddRoutes(const std::string& name, uint32_t first_call);
  void AddClient(const Mesh& mesh, const Client& client, const std::vector<std::vector<uint32_t>>& entries,
                 bool stand_in);
  void AddStandIns(const Mesh& mesh, const std::vector<std::vector<uint32_t>>& entries);

  const Portion* portion_;
  size_t site_count_;
  std::vector<Op> ops_;
  std::vector<CallSite> calls_;
  std::vector<double> hazards_;
  std::vector<Process> processes_;
  std::vector<std::string> names_;  // by process
  std::vector<Route> routes_;
  std::vector<ClientProgram> clients_;
  std::vector<Range> targets_;
  std::vector<Nanos> one_way_;
  Nanos loopback_ = 0;
};

}  // namespace ripplemesh::sim

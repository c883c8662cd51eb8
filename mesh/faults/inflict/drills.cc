#include "mesh/faults/inflict/drills.h"

namespace ripplemesh {
namespace {

// For the holds to begin again after the last drill.
constexpr Micros kRest = 6 * ripplemap::kSecond;
constexpr Micros kLength = 14 * ripplemap::kSecond;
// The cluster has a minute to do without one machine, and may seem well for the first seconds.
constexpr Micros kLengthForLeader = 80 * ripplemap::kSecond;

PlannedFault Strike(Fault::Kind kind, std::vector<std::string> nodes) {
  PlannedFault fault{.kind = kind, .nodes = std::move(nodes)};
  fault.after = kRest;
  fault.lasts = kLength;
  return fault;
}

// One way only.
Round Cut(const Deployment& deployment, const std::string& senders, const std::string& receivers) {
  PlannedFault fault = Strike(Fault::PARTIAL_CUT, {});
  for (const ClusterNode& from : deployment.nodes) {
    if (from.role != senders) continue;
    fault.nodes.push_back(from.name);
    for (const ClusterNode& to : deployment.nodes) {
      if (to.role == receivers && (senders != receivers || from.name < to.name))
        fault.links.emplace_back(from.name, to.name);
    }
  }
  return {.faults = {fault}};
}

// In one site only, so that the detectors of another can take over.
Round CutOwnDetectors(const Deployment& deployment) {
  Deployment site = deployment;
  std::erase_if(site.nodes,
                [&](const ClusterNode& node) { return node.site != site.mesh.hosts.back().site; });
  return Cut(site, "detector", "collector");
}

Round OnEachAgent(const Deployment& deployment, Fault::Kind kind) {
  Round round;
  for (const Host& host : deployment.mesh.hosts) round.faults.push_back(Strike(kind, {host.name}));
  return round;
}

Round PowerLoss(const Deployment& deployment, const std::string& role) {
  PlannedFault fault = Strike(Fault::POWER_LOSS, {});
  for (const ClusterNode& node : deployment.nodes) {
    if (node.role == role) fault.nodes.push_back(node.name);
  }
  return {.faults = {fault}};
}

Round OnLeader(const std::string& role, Fault::Kind kind) {
  return {.faults = {{.kind = kind, .after = kRest, .lasts = kLengthForLeader, .leader_of = role}},
          .alone = true};
}

}  // namespace

std::map<std::string, Round> Drills(const Deployment& deployment) {
  return {{"pause", {.faults = {Strike(Fault::PAUSE, {})}}},
          {"frozen-agents", OnEachAgent(deployment, Fault::FREEZE)},
          {"forgotten-budgets", OnEachAgent(deployment, Fault::FORGET)},
          {"no-collectors", PowerLoss(deployment, "collector")},
          {"no-controllers", PowerLoss(deployment, "controller")},
          {"split-collectors", Cut(deployment, "collector", "collector")},
          {"blind-detectors", Cut(deployment, "detector", "collector")},
          {"blind-site", CutOwnDetectors(deployment)},
          {"unreachable-leader", OnLeader("controller", Fault::TAKES_NO_CALLS)},
          {"stalled-etcd", OnLeader("etcd", Fault::LOSES_LARGE_PACKETS)},
          {"lost-machine", {.faults = {Strike(Fault::EMPTY_DISK, ShareMachines(deployment).front())}}}};
}

}  // namespace ripplemesh

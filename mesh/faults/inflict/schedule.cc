#include "mesh/faults/inflict/schedule.h"

#include <algorithm>
#include <array>

namespace ripplemesh {
namespace {

using ripplemap::kMillisecond;
using ripplemap::kSecond;

constexpr size_t kFaultsInStorm = 10;
constexpr Micros kStormOnset = 6 * kSecond;
constexpr Micros kShortest = 200 * kMillisecond;
constexpr Micros kLongest = 7 * kSecond;
// One fault in a storm is long enough for the status to have to show it.
constexpr Micros kLongFault = 12 * kSecond;
constexpr int kFaultsForEachWideOne = 6;

constexpr std::array kRoles = {"agent",      "agent",      "collector", "collector", "collector",
                               "controller", "controller", "detector",  "etcd",      "etcd"};
constexpr std::array kFaultsWithoutDisk = {Fault::KILL, Fault::FREEZE, Fault::CUT};
constexpr std::array kEndsOfAnAgent = {Fault::STOP, Fault::FORGET, Fault::KILL, Fault::KILL};
constexpr std::array kFaultsWithDisk = {Fault::KILL,       Fault::FREEZE,      Fault::CUT,
                                        Fault::POWER_LOSS, Fault::OLD_DISK,    Fault::EMPTY_DISK,
                                        Fault::FULL_DISK,  Fault::DAMAGED_DISK};

template <typename Choices>
auto Pick(const Choices& choices, std::mt19937_64& random) {
  return choices[random() % choices.size()];
}

Micros Between(Micros low, Micros high, std::mt19937_64& random) {
  return low + static_cast<Micros>(random() % (high - low));
}

bool KeepSameData(const ClusterNode& a, const ClusterNode& b) {
  return a.role == b.role && (a.role != "collector" || a.site == b.site);
}

}  // namespace

Schedule::Schedule(const Deployment& deployment, uint64_t seed) : nodes_(deployment.nodes), random_(seed) {
  for (const Host& host : deployment.mesh.hosts) nodes_.push_back({host.name, "agent", host.site});
}

Round Schedule::Next() {
  if (rounds_++ % 2 == 1) return {.faults = {DrawForOneMachine()}, .alone = true};
  Round round;
  while (round.faults.size() < kFaultsInStorm) {
    PlannedFault fault = random_() % kFaultsForEachWideOne == 0 ? DrawForMany() : DrawForOneMachine();
    fault.after = round.faults.empty() ? 0 : Between(0, kStormOnset, random_);
    fault.lasts = round.faults.empty() ? kLongFault : Between(kShortest, kLongest, random_);
    if (Fits(fault, round)) round.faults.push_back(std::move(fault));
  }
  return round;
}

PlannedFault Schedule::DrawForOneMachine() {
  const std::string role = Pick(kRoles, random_);
  ClusterNode node;
  while (node.role != role) node = Pick(nodes_, random_);
  const Fault::Kind kind = HasDisk(role) ? Pick(kFaultsWithDisk, random_) : Pick(kFaultsWithoutDisk, random_);
  PlannedFault fault{.kind = kind, .nodes = {node.name}, .seed = random_()};
  if (role == "agent" && kind == Fault::KILL) fault.kind = kEndsOfAnAgent[fault.seed % kEndsOfAnAgent.size()];
  return fault;
}

// A pause, a site cut off, or a power loss on all the nodes that keep copies of the same data.
PlannedFault Schedule::DrawForMany() {
  PlannedFault fault{.kind = Pick(std::array{Fault::PAUSE, Fault::CUT, Fault::POWER_LOSS}, random_)};
  ClusterNode sample;
  while (!HasDisk(sample.role)) sample = Pick(nodes_, random_);
  for (const ClusterNode& node : nodes_) {
    if ((fault.kind == Fault::CUT && node.site == sample.site) ||
        (fault.kind == Fault::POWER_LOSS && KeepSameData(node, sample))) {
      fault.nodes.push_back(node.name);
    }
  }
  return fault;
}

bool Schedule::Fits(const PlannedFault& fault, const Round& round) const {
  const auto cuts_site = [](const PlannedFault& one) {
    return one.kind == Fault::CUT && one.nodes.size() > 1;
  };
  return std::ranges::none_of(round.faults, [&](const PlannedFault& other) {
    if (fault.kind == Fault::PAUSE) return other.kind == Fault::PAUSE;
    if (cuts_site(fault) || cuts_site(other)) return cuts_site(fault) && cuts_site(other);
    if (LosesData(fault.kind) && LosesData(other.kind) &&
        KeepSameData(Find(fault.nodes[0]), Find(other.nodes[0]))) {
      return true;
    }
    return std::ranges::find_first_of(fault.nodes, other.nodes) != fault.nodes.end();
  });
}

const ClusterNode& Schedule::Find(const std::string& name) const {
  return *std::ranges::find(nodes_, name, &ClusterNode::name);
}

bool HasDisk(const std::string& role) {
  return role == "collector" || role == "controller" || role == "etcd";
}

}  // namespace ripplemesh

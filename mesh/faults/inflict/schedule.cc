#include "mesh/faults/inflict/schedule.h"

#include <algorithm>
#include <array>
#include <map>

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
constexpr int kFaultsForEachPartialCut = 4;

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

SharedMachines ShareMachines(const Deployment& deployment) {
  if (!deployment.older_program.empty()) return {};
  std::map<uint32_t, std::map<std::string, std::string>> last;  // by site, then role
  std::vector<std::string> collectors;
  for (const ClusterNode& node : deployment.nodes) {
    last[node.site][node.role] = node.name;
    if (node.role == "collector") collectors.push_back(node.name);
  }
  SharedMachines machines = {{collectors.at(0), collectors.at(1)}};
  for (const auto& [site, by_role] : last) {
    machines.emplace_back();
    for (const auto& [role, name] : by_role) machines.back().push_back(name);
  }
  return machines;
}

Schedule::Schedule(const Deployment& deployment, uint64_t seed)
    : nodes_(deployment.nodes), machines_(ShareMachines(deployment)), random_(seed) {
  for (const Host& host : deployment.mesh.hosts) nodes_.push_back({host.name, "agent", host.site});
  if (deployment.older_program.empty()) return;
  for (const std::string role : {"etcd", "collector", "controller", "detector", "agent"}) {
    std::vector<std::string> all = NodesLike(role, std::nullopt);
    std::ranges::shuffle(all, random_);
    const auto second_half = role == "controller" ? all.end() : all.begin() + std::ssize(all) / 2;
    upgrades_.push_back({.kind = Fault::UPGRADE, .nodes = {all.begin(), second_half}});
    if (second_half != all.end())
      upgrades_.push_back({.kind = Fault::UPGRADE, .nodes = {second_half, all.end()}});
  }
}

Round Schedule::Next() {
  if (!upgrading() && rounds_++ % 2 == 1) return {.faults = {DrawAlone()}, .alone = true};
  Round storm = DrawStorm();
  if (!upgrading()) return storm;
  // It takes no time, so the storm's faults strike those nodes too, in their first seconds.
  storm.faults.insert(storm.faults.begin(), upgrades_.front());
  upgrades_.pop_front();
  return storm;
}

Round Schedule::DrawStorm() {
  Round round;
  while (round.faults.size() < kFaultsInStorm) {
    PlannedFault fault = random_() % kFaultsForEachWideOne == 0 ? DrawForMany() : DrawForOneMachine();
    if (random_() % kFaultsForEachPartialCut == 0) fault = DrawPartialCut();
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
  if (kind == Fault::FULL_DISK || random_() % 2 == 0)
    return fault;  // it strikes the node, and not its machine
  for (const std::vector<std::string>& machine : machines_) {
    if (std::ranges::count(machine, node.name) > 0) fault.nodes = machine;
  }
  return fault;
}

// A site whose collectors have only two machines must stop when one fails, so it has no recovery to time.
PlannedFault Schedule::DrawAlone() {
  std::vector<std::string> spared;
  if (!machines_.empty()) spared = NodesLike("collector", Find(machines_[0][0]).site);
  while (true) {
    PlannedFault fault = DrawForOneMachine();
    if (std::ranges::find_first_of(fault.nodes, spared) == fault.nodes.end()) return fault;
  }
}

std::vector<std::string> Schedule::NodesLike(const std::string& role, std::optional<uint32_t> site) const {
  std::vector<std::string> names;
  for (const ClusterNode& node : nodes_) {
    if (node.role == role && node.site == site.value_or(node.site)) names.push_back(node.name);
  }
  return names;
}

// Cuts one role from another, or from itself: all the links or some, both ways or one.
PlannedFault Schedule::DrawPartialCut() {
  using Roles = std::pair<const char*, const char*>;
  static constexpr std::array kTalkers = {
      Roles{"collector", "collector"},   Roles{"collector", "collector"},  Roles{"agent", "collector"},
      Roles{"detector", "collector"},    Roles{"controller", "collector"}, Roles{"controller", "detector"},
      Roles{"controller", "controller"}, Roles{"controller", "etcd"},      Roles{"etcd", "etcd"}};
  const auto [caller, callee] = Pick(kTalkers, random_);
  const uint32_t site = Pick(nodes_, random_).site;
  const bool own_detectors = random_() % 2 == 0;
  const auto nodes_of = [&](const std::string& role) {
    const bool of_site = role == "agent" || role == "collector" || (role == "detector" && own_detectors);
    return NodesLike(role, of_site ? std::optional(site) : std::nullopt);
  };
  const bool all = random_() % 2 == 0;
  const bool one_way = random_() % 2 == 0;
  const bool backwards = random_() % 2 == 0;
  PlannedFault fault{.kind = Fault::PARTIAL_CUT};
  for (const std::string& from : nodes_of(backwards ? callee : caller)) {
    for (const std::string& to : nodes_of(backwards ? caller : callee)) {
      if ((Find(from).role == Find(to).role && from >= to) || (!all && random_() % 2 == 0)) continue;
      fault.links.emplace_back(from, to);
      if (!one_way) fault.links.emplace_back(to, from);
    }
  }
  for (const auto& [from, to] : fault.links) {
    if (std::ranges::count(fault.nodes, from) == 0) fault.nodes.push_back(from);
  }
  return fault.links.empty() ? DrawPartialCut() : fault;
}

// A pause, a site cut off, or a power loss on all the nodes that keep copies of the same data.
PlannedFault Schedule::DrawForMany() {
  PlannedFault fault{.kind = Pick(std::array{Fault::PAUSE, Fault::CUT, Fault::POWER_LOSS}, random_)};
  fault.whole_site = fault.kind == Fault::CUT;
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
  const auto same_data = [&](const std::string& a, const std::string& b) {
    return KeepSameData(Find(a), Find(b));
  };
  return std::ranges::none_of(round.faults, [&](const PlannedFault& other) {
    if (fault.kind == Fault::PARTIAL_CUT || other.kind == Fault::PARTIAL_CUT) return false;
    if (fault.kind == Fault::PAUSE) return other.kind == Fault::PAUSE;
    if (fault.whole_site || other.whole_site) return fault.whole_site && other.whole_site;
    if (LosesData(fault.kind) && LosesData(other.kind) &&
        std::ranges::find_first_of(fault.nodes, other.nodes, same_data) != fault.nodes.end()) {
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

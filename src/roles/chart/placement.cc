#include "roles/chart/placement.h"

#include <algorithm>
#include <map>
#include <set>

#include "plumbing/base/error.h"

namespace ripplemap::chart {
namespace {

constexpr size_t kFewestMachines = 3;

using Choices = std::vector<const Candidate*>;

const Candidate* NextNode(const std::vector<Candidate>& nodes, const Choices& chosen) {
  std::map<std::string, int> servers;
  for (const Candidate* node : chosen) {
    if (node != nullptr) ++servers[node->zone];
  }
  const auto rank = [&](const Candidate& node) { return std::pair(node.zone.empty(), servers[node.zone]); };
  const Candidate* best = nullptr;
  for (const Candidate& node : nodes) {
    if (node.usable && std::ranges::count(chosen, &node) == 0 &&
        (best == nullptr || rank(node) < rank(*best)))
      best = &node;
  }
  return best;
}

bool ZonesAreMachines(const Choices& chosen, size_t voters) {
  std::set<std::string> zones;
  for (size_t i = 0; i < chosen.size(); ++i) {
    if (chosen[i]->zone.empty() || (i < voters && !zones.insert(chosen[i]->zone).second)) return false;
  }
  return true;
}

}  // namespace

std::vector<Seat> PlaceServers(const std::vector<Candidate>& nodes, const std::vector<std::string>& before,
                               size_t voters) {
  Choices chosen;
  Choices staying;
  for (const std::string& name : before) {
    const auto found = std::ranges::find(nodes, name, &Candidate::name);
    chosen.push_back(found == nodes.end() ? nullptr : &*found);
    if (found != nodes.end()) staying.push_back(&*found);
  }
  const size_t usable = std::ranges::count(nodes, true, &Candidate::usable);
  const Candidate* trial = nullptr;
  if (staying.empty() && usable < kFewestMachines) trial = NextNode(nodes, {});
  if (staying.size() > 1 && staying[0] == staying[1]) trial = staying[0];

  for (const Candidate*& node : chosen) {
    if (node == nullptr) node = trial != nullptr ? trial : NextNode(nodes, chosen);
    if (node == nullptr) {
      throw Error(
          "{} servers need a node each, but only {} nodes are ready, and fit image.architecture, "
          "servers.nodeSelector and servers.tolerations",
          before.size(), usable);
    }
  }
  const bool by_zone = ZonesAreMachines(chosen, voters);
  std::vector<Seat> seats;
  for (const Candidate* node : chosen) seats.push_back({node->name, by_zone ? node->zone : node->name});
  return seats;
}

}  // namespace ripplemap::chart

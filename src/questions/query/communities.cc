#include "questions/query/communities.h"

#include <algorithm>
#include <numeric>

namespace ripplemap::query {
namespace {

constexpr int kMaxSweeps = 4;

// For each node, its neighbours. A pair is repeated for each call between them.
using Neighbours = std::vector<std::vector<uint32_t>>;

// One level of the Louvain method (Blondel et al., 2008): each node moves to the neighbouring community
// that raises modularity most. Returns each node's community.
std::vector<uint32_t> MoveNodes(const Neighbours& nodes) {
  std::vector<uint32_t> community(nodes.size());
  std::iota(community.begin(), community.end(), 0);
  std::vector<double> volume, links(nodes.size());
  for (const auto& neighbours : nodes) volume.push_back(neighbours.size());
  const double total = std::accumulate(volume.begin(), volume.end(), 0.0);
  bool moved = true;
  for (int sweep = 0; moved && sweep < kMaxSweeps; ++sweep) {
    moved = false;
    for (uint32_t node = 0; node < nodes.size(); ++node) {
      const double degree = nodes[node].size();
      const auto gain = [&](uint32_t c) { return links[c] - volume[c] * degree / total; };
      for (const uint32_t other : nodes[node]) links[community[other]] += other != node;
      uint32_t best = community[node];
      volume[best] -= degree;
      for (const uint32_t other : nodes[node]) {
        if (gain(community[other]) > gain(best)) best = community[other];
      }
      for (const uint32_t other : nodes[node]) links[community[other]] = 0;
      volume[best] += degree;
      moved |= std::exchange(community[node], best) != best;
    }
  }
  return community;
}

std::vector<uint32_t> Partition(const Graph& graph) {
  std::vector<uint32_t> membership(graph.size());
  std::iota(membership.begin(), membership.end(), 0);
  Neighbours nodes(graph.size());
  for (const ServiceId id : graph.services()) {
    for (const Call& call : graph.Callees(id)) {
      nodes[id].push_back(call.other);
      nodes[call.other].push_back(id);
    }
  }
  const auto occupied = [&] {
    return std::ranges::count_if(nodes, [](const auto& node) { return !node.empty(); });
  };
  for (int64_t before = 0; before != occupied();) {
    before = occupied();
    const std::vector<uint32_t> community = MoveNodes(nodes);
    Neighbours merged(nodes.size());
    for (uint32_t node = 0; node < nodes.size(); ++node) {
      for (const uint32_t other : nodes[node]) merged[community[node]].push_back(community[other]);
    }
    nodes = std::move(merged);
    for (uint32_t& member : membership) member = community[member];
  }
  return membership;
}

}  // namespace

std::vector<ServiceId> FindCommunities(const Graph& graph) {
  std::vector<uint32_t> membership = Partition(graph);
  std::vector<std::pair<size_t, ServiceId>> leaders(graph.size());
  for (ServiceId id = 0; id < graph.size(); ++id) {
    auto& leader = leaders[membership[id]];
    leader = std::max(leader, {graph.Callers(id).size() + graph.Callees(id).size(), id});
  }
  for (uint32_t& member : membership) member = leaders[member].second;
  return membership;
}

}  // namespace ripplemap::query

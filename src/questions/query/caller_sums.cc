#include "questions/query/caller_sums.h"

#include <algorithm>
#include <array>
#include <bit>

#include "questions/source/in_pieces.h"

namespace ripplemap::query {
namespace {

constexpr size_t kWordBits = 64;
constexpr size_t kWords = 8;  // a cache line
constexpr size_t kBlock = kWords * kWordBits;
constexpr size_t kBlocksAtOnce = 8;
constexpr uint32_t kNone = UINT32_MAX;

using Bits = std::array<uint64_t, kWords>;
using Passes = std::function<bool(const Call&)>;

// In the order in which a depth-first search leaves them.
std::vector<ServiceId> CalleesFirst(const Graph& graph, const Passes& passes) {
  std::vector<ServiceId> order;
  ServiceSet entered(graph.size());
  std::vector<std::pair<ServiceId, size_t>> path;
  for (const ServiceId root : graph.services()) {
    if (!entered[root]) path.emplace_back(root, 0);
    while (!path.empty()) {
      const auto [id, next] = path.back();
      entered[id] = true;
      ++path.back().second;
      const std::span<const Call> steps = graph.StepsFrom(id);
      if (next == steps.size()) {
        order.push_back(id);
        path.pop_back();
      } else if (!entered[steps[next].other] && passes(steps[next])) {
        path.emplace_back(steps[next].other, 0);
      }
    }
  }
  return order;
}

// Its nodes are the rings, by Kosaraju's method, and after them the sets. Each step leads to a later node.
struct Condensed {
  Condensed(const Graph& graph, const Passes& passes, std::span<const std::vector<ServiceId>> sets)
      : node_of(graph.size(), kNone) {
    std::vector<ServiceId> roots = CalleesFirst(graph, passes);
    std::ranges::reverse(roots);
    for (const ServiceId root : roots) {
      if (node_of[root] == kNone) AddRing(graph, passes, root);
    }
    for (const std::vector<ServiceId>& set : sets) {
      for (const ServiceId id : set) Join(node_of[id], next.size());
      next.emplace_back();
    }
  }

  void AddRing(const Graph& graph, const Passes& passes, ServiceId root) {
    const uint32_t node = node_of[root] = next.size();
    next.emplace_back();
    order.push_back(root);
    for (size_t i = order.size() - 1; i < order.size(); ++i) {
      for (const Call& step : graph.StepsInto(order[i])) {
        if (!passes(step)) continue;
        if (node_of[step.other] == kNone) node_of[order.emplace_back(step.other)] = node;
        Join(node_of[step.other], node);
      }
    }
  }

  void Join(uint32_t from, uint32_t to) {
    if (from != to && (next[from].empty() || next[from].back() != to)) next[from].push_back(to);
  }

  std::vector<uint32_t> node_of;  // by service
  std::vector<ServiceId> order;   // by their nodes
  std::vector<std::vector<uint32_t>> next;
};

// Adds blocks of services to the sums of all the nodes that they lead to.
class Carrier {
 public:
  Carrier(const Graph& graph, const Condensed& nodes)
      : graph_(graph), nodes_(nodes), sums_(nodes.next.size()), bits_(sums_.size()), live_(sums_.size()) {}

  void Carry(std::span<const ServiceId> block) {
    Bits entry_points{};
    std::array<Interval, kBlock> users_per_s;
    for (size_t i = 0; i < block.size(); ++i) {
      const uint32_t node = nodes_.node_of[block[i]];
      const uint64_t bit = uint64_t{1} << i % kWordBits;
      bits_[node][i / kWordBits] |= bit;
      live_[node] = 1;
      if (graph_.IsEntryPoint(block[i])) entry_points[i / kWordBits] |= bit;
      users_per_s[i] = graph_.UsersRequestsTo(block[i]);
    }
    for (uint32_t node = nodes_.node_of[block.front()]; node < sums_.size(); ++node) {
      if (std::exchange(live_[node], 0) == 0) continue;
      const Bits bits = std::exchange(bits_[node], {});
      for (const uint32_t next : nodes_.next[node]) {
        std::ranges::transform(bits, bits_[next], bits_[next].begin(), std::bit_or<>());
        live_[next] = 1;
      }
      CallerSum& sum = sums_[node];
      for (size_t word = 0; word < kWords; ++word) {
        sum.services += std::popcount(bits[word]);
        for (uint64_t left = bits[word] & entry_points[word]; left != 0; left &= left - 1) {
          ++sum.entry_points;
          sum.users_per_s += users_per_s[word * kWordBits + std::countr_zero(left)];
        }
      }
    }
  }

  std::vector<CallerSum> Finish() && { return std::move(sums_); }

 private:
  const Graph& graph_;
  const Condensed& nodes_;
  // These three are by node.
  std::vector<CallerSum> sums_;
  std::vector<Bits> bits_;
  std::vector<uint8_t> live_;  // whether it has a bit
};

}  // namespace

CallerSums SumCallers(const Graph& graph, const Passes& passes,
                      std::span<const std::vector<ServiceId>> sets) {
  Condensed nodes(graph, passes, sets);
  const std::span<const ServiceId> order = nodes.order;
  constexpr size_t kPiece = kBlocksAtOnce * kBlock;
  std::vector<std::vector<CallerSum>> pieces(order.size() / kPiece + 1);
  InPieces(order.size(), kPiece, [&](size_t begin, size_t end) {
    Carrier carrier(graph, nodes);
    for (size_t first = begin; first < end; first += kBlock)
      carrier.Carry(order.subspan(first, std::min(kBlock, end - first)));
    pieces[begin / kPiece] = std::move(carrier).Finish();
  });
  std::vector<CallerSum> sums(nodes.next.size());
  for (const std::vector<CallerSum>& piece : pieces) {
    for (size_t node = 0; node < piece.size(); ++node) {
      sums[node].services += piece[node].services;
      sums[node].entry_points += piece[node].entry_points;
      sums[node].users_per_s += piece[node].users_per_s;
    }
  }
  CallerSums all = {.of_service = std::vector<CallerSum>(graph.size())};
  all.of_set.assign(sums.end() - std::ssize(sets), sums.end());
  for (const ServiceId id : order) all.of_service[id] = sums[nodes.node_of[id]];
  all.callers_first = std::move(nodes.order);
  return all;
}

}  // namespace ripplemap::query

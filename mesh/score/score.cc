#include "mesh/score/score.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <tuple>

#include "mesh/score/claims.h"
#include "mesh/truth/processes.h"

namespace ripplemesh {
namespace {

namespace pb = ripplemap::pb;

// The last instant of each call that has vanished by `at_s`. Whatever was once true, and is no more, was
// true at one of them.
std::set<double> LastInstants(const Mesh& mesh, double at_s) {
  std::set<double> instants;
  const auto add = [&](const Call& call) {
    if (call.until_s <= at_s) instants.insert(std::nextafter(call.until_s, 0));
  };
  for (const Client& client : mesh.clients) ForEachCall(client.steps, add);
  for (const Service& service : mesh.services) {
    for (const Endpoint& endpoint : service.endpoints) ForEachCall(endpoint.steps, add);
  }
  return instants;
}

}  // namespace

size_t MapScore::FalseClaims() const {
  size_t total = 0;
  for (const OfKind& kind : kinds) total += kind.false_claims.part;
  return total;
}

Scorer::Scorer(const Mesh& mesh, double at_s) : Scorer(mesh, at_s, Snapshot(mesh, at_s)) {}

Scorer::Scorer(const Mesh& mesh, double at_s, const Mesh& snapshot)
    : mesh_(mesh), at_s_(at_s), relations_(snapshot) {
  const Timing timing(snapshot);
  call_edges_ = CallEdges(snapshot, Traffic(snapshot, timing), timing);
  const Processes processes(mesh);
  for (uint32_t id = 0; id < mesh.services.size(); ++id) {
    services_.emplace(mesh.services[id].name, id);
    own_owner_.push_back(processes.HasOwnOwner(mesh.services[id]));
    for (const Kind kind : kKinds) {
      empty_.kinds[kind].recall.whole += relations_.CountFrom(kind, id);
      empty_.kinds[kind].own_recall.whole += own_owner_[id] ? relations_.CountFrom(kind, id) : 0;
    }
  }
  empty_.indirect_recall.whole = empty_.kinds[kReaches].recall.whole - empty_.kinds[kCalls].recall.whole;
  empty_.decoys.whole = relations_.DecoyCount();
}

MapScore Scorer::Score(const pb::Map& map) const {
  MapScore score = empty_;
  absl::flat_hash_set<std::tuple<Kind, std::string_view, std::string_view>> seen;
  seen.reserve(map.edges_size());
  ForEachClaim(map, [&](Kind kind, const pb::Edge& edge) {
    if (!seen.emplace(kind, edge.from(), edge.to()).second) return;
    const auto pair = FindPair(edge.from(), edge.to());
    if (pair && relations_.Holds(kind, pair->first, pair->second)) return CountTrue(kind, *pair, score);
    if (pair && relations_.Allows(kind, pair->first, pair->second)) {
      score.by_blocked_workers += kind == kDepends ? 1 : 0;
      score.drives_by_workers += kind == kDrives ? 1 : 0;
      return;
    }
    ++score.kinds[kind].false_claims.whole;
    score.wrong.push_back({.kind = kind,
                           .edge = AsEdge(kind, edge),
                           .ties = pair ? Ties(*pair) : std::vector<std::string>{"unknown service"}});
  });

  MarkStale(score.wrong);
  for (const WrongClaim& claim : score.wrong) {
    ++(claim.stale ? score.kinds[claim.kind].stale : score.kinds[claim.kind].false_claims.part);
    const auto pair = FindPair(claim.edge.from(), claim.edge.to());
    if (claim.kind == kCalls && !claim.stale && pair && relations_.IsDecoy(pair->first, pair->second)) {
      ++score.decoys.part;
    }
  }
  ListMisses(map, score);
  if (score.kinds[kDepends].false_claims.whole > 0)
    score.gains = ScoreGains(mesh_, relations_, TrueGains(), map);
  return score;
}

const Gains& Scorer::TrueGains() const {
  std::call_once(sampled_, [this] {
    const Mesh snapshot = Snapshot(mesh_, at_s_);
    gains_ = SampleGains(snapshot, Traffic(snapshot, Timing(snapshot)));
  });
  return gains_;
}

void Scorer::CountTrue(Kind kind, Pair pair, MapScore& score) const {
  MapScore::OfKind& counts = score.kinds[kind];
  ++counts.false_claims.whole;
  ++counts.recall.part;
  counts.own_recall.part += own_owner_[pair.first] ? 1 : 0;
  if (kind == kDrives && relations_.Holds(kCalls, pair.first, pair.second)) ++score.drives_of_calls;
  if (kind == kReaches && !relations_.Holds(kCalls, pair.first, pair.second)) ++score.indirect_recall.part;
}

std::optional<Scorer::Pair> Scorer::FindPair(const std::string& from, const std::string& to) const {
  const auto first = services_.find(from);
  const auto second = services_.find(to);
  if (first == services_.end() || second == services_.end()) return std::nullopt;
  return Pair(first->second, second->second);
}

std::vector<std::string> Scorer::Ties(Pair pair) const {
  const auto [from, to] = pair;
  std::vector<std::string> ties;
  for (const Kind kind : kKinds) {
    if (kind == kDrives) continue;  // which adds nothing to `calls` and `reaches`
    if (relations_.Holds(kind, from, to)) ties.emplace_back(kKindNames[kind]);
    if (relations_.Holds(kind, to, from)) ties.push_back(fmt::format("{} in reverse", kKindNames[kind]));
  }
  const std::vector<uint32_t>& hosts = mesh_.services[from].hosts;
  for (uint32_t other = 0; other < mesh_.services.size(); ++other) {
    const Service& service = mesh_.services[other];
    if (other != from && relations_.Holds(kCalls, other, to) &&
        std::ranges::find_first_of(hosts, service.hosts) != hosts.end()) {
      ties.push_back(fmt::format("neighbour {} calls it", service.name));
    }
  }
  return ties;
}

void Scorer::MarkStale(std::vector<WrongClaim>& wrong) const {
  for (const double instant : LastInstants(mesh_, at_s_)) {
    if (std::ranges::all_of(wrong, &WrongClaim::stale)) return;
    const Relations then(Snapshot(mesh_, instant));
    for (WrongClaim& claim : wrong) {
      const auto pair = FindPair(claim.edge.from(), claim.edge.to());
      claim.stale |= pair && then.Allows(claim.kind, pair->first, pair->second);
    }
  }
}

void Scorer::ListMisses(const pb::Map& map, MapScore& score) const {
  absl::flat_hash_set<Pair> published;
  absl::flat_hash_set<Pair> driven;
  for (const pb::Edge& edge : map.edges()) {
    const Kind kind = KindOf(edge);
    if (kind != kCalls && kind != kDrives) continue;
    if (const auto pair = FindPair(edge.from(), edge.to()))
      (kind == kCalls ? published : driven).insert(*pair);
  }
  std::map<std::optional<Pair>, std::string> unresolved;
  for (const auto& entry : map.unresolved()) unresolved[FindPair(entry.from(), entry.to())] = entry.reason();
  absl::flat_hash_map<std::string, std::string> untested;
  for (const auto& entry : map.untested()) untested[entry.service()] = entry.reason();

  for (const CallEdge& edge : call_edges_) {
    const Pair pair(edge.from, edge.to);
    const size_t found = published.contains(pair) ? 1 : 0;
    if (edge.due) score.due_recall += {found, 1};
    if (edge.due && edge.own_owner) score.own_due_recall += {found, 1};
    const bool linked = found == 1 || driven.contains(pair);
    if (edge.due) score.due_driven += {linked ? 1U : 0U, 1};
    if (edge.due && edge.exported) score.exported_due_driven += {linked ? 1U : 0U, 1};
    if (linked) continue;
    Miss& miss = score.misses.emplace_back(Miss{.edge = edge});
    if (const auto ripple = unresolved.find(pair); ripple != unresolved.end()) {
      miss.reason = "unresolved: " + ripple->second;
    } else if (const auto caller = untested.find(mesh_.services[edge.from].name); caller != untested.end()) {
      miss.reason = "untested: " + caller->second;
    }
  }
}

}  // namespace ripplemesh

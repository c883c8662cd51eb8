#include "mesh/sim/report/scoreboard.h"

#include <algorithm>
#include <utility>

#include "mesh/model/mesh_catalog.h"
#include "mesh/score/claims.h"

namespace ripplemesh::sim {

namespace pb = ripplemap::pb;

Scoreboard::Scoreboard(const Mesh& mesh)
    : mesh_(mesh),
      catalog_(MeshCatalog(mesh)),
      change_times_(ChangeTimes(mesh)),
      scorer_(std::make_unique<Scorer>(mesh, 0)) {}

void Scoreboard::Publish(double seconds, pb::Map map) {
  FollowMesh(seconds);
  const pb::Map previous = std::exchange(map_, std::move(map));
  score_ = scorer_->Score(map_);
  claims_.clear();
  ForEachClaim(map_, [&](Kind kind, const pb::Edge& edge) {
    if (const Claim claim = ClaimOf(kind, edge); !IsBackground(claim)) claims_.insert(claim);
  });
  ++history_.versions;
  CountClaims(seconds);
  CountRemovals(seconds, previous);
  NoticeChanges(seconds);
}

const MapScore& Scoreboard::ScoreAt(double seconds) {
  FollowMesh(seconds);
  if (!score_) score_ = scorer_->Score(map_);
  return *score_;
}

Scoreboard::Claim Scoreboard::ClaimOf(Kind kind, const pb::Edge& edge) const {
  return {kind, catalog_.FindService(edge.from()), catalog_.FindService(edge.to())};
}

bool Scoreboard::Holds(const Claim& claim) const {
  const auto [kind, from, to] = claim;
  return from != ripplemap::kNoService && to != ripplemap::kNoService &&
         scorer_->relations().Holds(kind, from, to);
}

bool Scoreboard::IsBackground(const Claim& claim) const {
  const auto [kind, from, to] = claim;
  return from != ripplemap::kNoService && to != ripplemap::kNoService &&
         scorer_->relations().IsBackground(kind, from, to);
}

void Scoreboard::FollowMesh(double seconds) {
  for (; !change_times_.empty() && change_times_.front() <= seconds; change_times_.pop_front()) {
    const double at_s = change_times_.front();
    const auto before = std::exchange(scorer_, std::make_unique<Scorer>(mesh_, at_s));
    score_.reset();
    std::erase_if(open_changes_, [&](size_t index) {
      const Change& change = history_.changes[index];
      return Holds({kCalls, change.edge.from, change.edge.to}) != change.appeared;
    });
    OpenChanges(*scorer_, *before, true, at_s);
    OpenChanges(*before, *scorer_, false, at_s);
    NoticeChanges(at_s);
  }
}

void Scoreboard::OpenChanges(const Scorer& with, const Scorer& without, bool appeared, double at_s) {
  for (const CallEdge& edge : with.call_edges()) {
    if (without.relations().Holds(kCalls, edge.from, edge.to)) continue;
    open_changes_.push_back(history_.changes.size());
    history_.changes.push_back({edge, appeared, at_s, claims_.contains({kCalls, edge.from, edge.to})});
  }
}

void Scoreboard::NoticeChanges(double seconds) {
  std::erase_if(open_changes_, [&](size_t index) {
    Change& change = history_.changes[index];
    if (claims_.contains({kCalls, change.edge.from, change.edge.to}) != change.appeared) return false;
    change.noticed_s = seconds;
    return true;
  });
}

void Scoreboard::CountRemovals(double seconds, const pb::Map& previous) {
  ForEachClaim(previous, [&](Kind kind, const pb::Edge& edge) {
    const Claim claim = ClaimOf(kind, edge);
    if (claims_.contains(claim) || !Holds(claim)) return;
    // A wait that comes after the answer may be claimed, but the map owes only those that can delay one.
    if (kind == kWaits && !scorer_->relations().Allows(kDepends, std::get<1>(claim), std::get<2>(claim)))
      return;
    ++history_.kinds[kind].true_edges_removed;
    history_.true_edges_removed.push_back({seconds, AsEdge(kind, edge)});
  });
}

void Scoreboard::CountClaims(double seconds) {
  for (const Claim& claim : claims_) {
    if (ever_claimed_.insert(claim).second) ++history_.kinds[std::get<Kind>(claim)].claims;
  }
  for (const WrongClaim& wrong : score_->wrong) {
    const Claim claim = ClaimOf(wrong.kind, wrong.edge);
    if (wrong.stale || !ever_false_.insert(claim).second) continue;
    ++history_.kinds[std::get<Kind>(claim)].false_claims;
    history_.false_claims.push_back({seconds, wrong.edge, wrong.ties});
  }
  for (const Kind kind : kKinds) {
    double& worst = history_.kinds[kind].worst_false_rate;
    worst = std::max(worst, score_->kinds[kind].false_claims.value());
  }
}

}  // namespace ripplemesh::sim

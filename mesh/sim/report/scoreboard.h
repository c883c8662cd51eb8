#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "engine/catalog/catalog.h"
#include "mesh/score/score.h"

namespace ripplemesh::sim {

// A claim that went wrong, at the time when it first did.
struct Incident {
  double seconds = 0;
  ripplemap::pb::Edge edge;
  std::vector<std::string> ties;  // of a false claim: what does relate the two services
};

// A `calls` edge that became true, or ceased to be, during the run.
struct Change {
  CallEdge edge;
  bool appeared = false;
  double at_s = 0;
  bool was_in_map = false;
  std::optional<double> noticed_s;  // when the map first agreed; empty if it never did while that was right
};

struct KindHistory {
  size_t claims = 0;            // distinct ones, ever published
  size_t false_claims = 0;      // distinct ones
  double worst_false_rate = 0;  // of any version
  size_t true_edges_removed = 0;
};

struct History {
  uint32_t versions = 0;
  std::array<KindHistory, kKinds.size()> kinds;
  std::vector<Incident> false_claims;
  std::vector<Incident> true_edges_removed;
  std::vector<Change> changes;
};

// Scores every version of a map against what is true at its time. Times must not go back.
class Scoreboard {
 public:
  // `mesh` must outlive it.
  explicit Scoreboard(const Mesh& mesh);

  void Publish(double seconds, ripplemap::pb::Map map);
  // Of the newest version; of an empty map before the first.
  const MapScore& ScoreAt(double seconds);

  const ripplemap::pb::Map& map() const { return map_; }
  const Scorer& scorer() const { return *scorer_; }
  const History& history() const { return history_; }

 private:
  using Claim = std::tuple<Kind, ripplemap::ServiceId, ripplemap::ServiceId>;
  using Claims = absl::flat_hash_set<Claim>;

  Claim ClaimOf(Kind kind, const ripplemap::pb::Edge& edge) const;
  bool IsBackground(const Claim& claim) const;
  bool Holds(const Claim& claim) const;
  void FollowMesh(double seconds);
  void OpenChanges(const Scorer& with, const Scorer& without, bool appeared, double at_s);
  void NoticeChanges(double seconds);
  void CountRemovals(double seconds, const ripplemap::pb::Map& previous);
  void CountClaims(double seconds);

  const Mesh& mesh_;
  const ripplemap::Catalog catalog_;
  std::deque<double> change_times_;  // still to come
  std::unique_ptr<Scorer> scorer_;
  ripplemap::pb::Map map_;
  std::optional<MapScore> score_;  // of `map_` by `scorer_`
  Claims claims_;
  Claims ever_claimed_;
  Claims ever_false_;
  std::vector<size_t> open_changes_;
  History history_;
};

}  // namespace ripplemesh::sim

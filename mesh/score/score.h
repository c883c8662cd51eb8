// Compares a map with what is true of a mesh.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "mesh/model/mesh.h"
#include "mesh/score/gain_score.h"
#include "mesh/truth/call_edges.h"
#include "mesh/truth/relations.h"
#include "mesh/truth/snapshot.h"
#include "proto/map.pb.h"

namespace ripplemesh {

// A published claim that is not true at the time of scoring.
struct WrongClaim {
  Kind kind = kCalls;
  ripplemap::pb::Edge edge;       // as AsEdge() gives it
  bool stale = false;             // it was true earlier, so it is not false
  std::vector<std::string> ties;  // what does relate the two services
};

struct Miss {
  CallEdge edge;
  std::string reason;  // that the map gives in its unresolved or untested list; may be empty
};

struct MapScore {
  struct OfKind {
    Share recall;        // true claims of true edges
    Share own_recall;    // the same where `from` has an owner of its own
    Share false_claims;  // of published claims, which leave out background calls
    size_t stale = 0;
  };
  std::array<OfKind, kKinds.size()> kinds;  // by Kind
  Share due_recall;
  Share own_due_recall;
  Share due_driven;           // the due calls that are in the map as `calls` or as `drives`
  Share exported_due_driven;  // the same where only flow exporters record the caller
  // Of the `drives` that are not false: those that are true calls, and those that only shared workers allow.
  size_t drives_of_calls = 0;
  size_t drives_by_workers = 0;
  Share indirect_recall;          // of the `reaches` edges that are not also `calls`
  Share decoys;                   // published of planted
  size_t by_blocked_workers = 0;  // `depends` edges that only a blocked worker makes true
  GainScore gains;
  std::vector<WrongClaim> wrong;
  std::vector<Miss> misses;  // every call that the map has neither as `calls` nor as `drives`

  size_t FalseClaims() const;
};

// Derives the truth once, and scores any number of maps against it, from any thread. The mesh must
// outlive it.
class Scorer {
 public:
  // `at_s` counts from the start of the traffic.
  explicit Scorer(const Mesh& mesh, double at_s = kAfterAllChanges);

  // A claim listed twice counts once, and one about an unknown service is false. Throws ripplemap::Error
  // if an edge's kind is unknown.
  MapScore Score(const ripplemap::pb::Map& map) const;

  const Mesh& mesh() const { return mesh_; }
  const Relations& relations() const { return relations_; }
  const std::vector<CallEdge>& call_edges() const { return call_edges_; }

 private:
  using Pair = std::pair<uint32_t, uint32_t>;

  Scorer(const Mesh& mesh, double at_s, const Mesh& snapshot);
  std::optional<Pair> FindPair(const std::string& from, const std::string& to) const;
  std::vector<std::string> Ties(Pair pair) const;
  const Gains& TrueGains() const;
  void CountTrue(Kind kind, Pair pair, MapScore& score) const;
  void MarkStale(std::vector<WrongClaim>& wrong) const;
  void ListMisses(const ripplemap::pb::Map& map, MapScore& score) const;

  const Mesh& mesh_;
  // Sampling takes seconds on a large mesh, so it waits for a map with a `depends` edge.
  mutable std::once_flag sampled_;
  mutable Gains gains_;
  double at_s_;
  Relations relations_;
  std::vector<bool> own_owner_;  // by service
  MapScore empty_;               // with only the wholes of the recalls
  std::vector<CallEdge> call_edges_;
  absl::flat_hash_map<std::string, uint32_t> services_;
};

}  // namespace ripplemesh

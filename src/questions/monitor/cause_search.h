// Finds the deepest services that account for the edges that have changed.
//
// A service is troubled if calls to it fail or are slow. That is no fault of its own if its own calls have
// changed enough to account for it, so the search goes down such calls, and names the services at the bottom.
// A frozen or dead service makes no calls, so it is always at the bottom.
//
// Calls that merely stop blame nobody, since all that lies below a fault stops too. But a service whose calls
// have all stopped, though nothing has stopped above it, is named. So is a worker that nobody calls. If the
// records from above it are missing, the service that they lack is named instead.
//
// This ranks suspects, and proves nothing. Two faults on one path look like the deeper one alone.
#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "proto/health.pb.h"
#include "questions/query/graph.h"

namespace ripplemap::monitor {

using ChangedEdge = pb::HealthCounts::Edge;

struct Culprit {
  ServiceId service = kNoService;
  pb::Change::Kind kind = pb::Change::NONE;
  std::vector<const ChangedEdge*> evidence;  // its own, the gravest first, and then that of the affected
  size_t own_evidence = 0;
  // The nearest first, each with the next service on its way down. They form a tree whose root is `service`.
  std::vector<std::pair<ServiceId, ServiceId>> affected;
  double weight = 0;
  bool is_silent = false;  // its hosts send no records, and what it calls has fallen idle
  // The others whose fault would leave the same records, and a sentence on what those show.
  std::vector<ServiceId> rivals;
  std::string doubt;
};

// Null if the map has no such step.
const query::Call* FindStep(const query::Graph& graph, ServiceId from, ServiceId to);

// Whether the client seems to wait for its server's word and then act, as a consumer does. Such a call looks
// slow or unanswered whenever the server has less to say. A client with slow queries can seem so too, but
// only its requests pile up.
bool MayAwaitWork(const query::Graph& graph, const ChangedEdge& edge);
// Whether the call is a consumer's, or a subscriber's, which sends far fewer messages than it gets.
bool IsFedByServer(const query::Graph& graph, const ChangedEdge& edge);

// The arguments must outlive it and its results, and have only services that the graph can name.
class CauseSearch {
 public:
  CauseSearch(const query::Graph& graph, const pb::HealthCounts& changed);

  // The services that may have stopped by themselves. Only all of their edges can tell.
  std::vector<ServiceId> MayHaveStopped() const;
  // `around` has all edges of those. The likeliest comes first.
  std::vector<Culprit> Find(const pb::HealthCounts& around) const;

 private:
  using Edges = std::vector<const ChangedEdge*>;
  struct Node {
    Edges into;  // that fail or are slow, like the next
    Edges out;
    Edges stopped_into;
    Edges stopped_out;
    std::vector<ServiceId> below;  // the troubled services that account for its trouble
    std::vector<ServiceId> above;
  };

  const Node& NodeOf(ServiceId id) const;
  std::vector<ServiceId> FindBelow(ServiceId id, const Node& node) const;
  std::vector<ServiceId> FindFurtherBelow(ServiceId id, const Node& node) const;
  std::vector<ServiceId> Bottoms() const;
  Culprit Gather(ServiceId bottom) const;
  void AddStopped(ServiceId id, const Edges& edges, std::vector<Culprit>& culprits) const;

  const query::Graph& graph_;
  absl::btree_map<ServiceId, Node> nodes_;
};

}  // namespace ripplemap::monitor

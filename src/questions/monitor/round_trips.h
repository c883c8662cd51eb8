// Counts the round trips across a cut for which each service's requests wait.
//
// A call costs a round trip for each time that its client waits for its server, so a new connection pays for
// its handshakes and its login too. A service's requests wait for those of its own calls that cross, and for
// all that its callees' requests wait for.
//
// The estimate takes a service to treat all of its callers alike, and every call to be waited for unless the
// map shows otherwise. Only a gain shows how many of a request's calls run one after another, so without one
// there are two estimates.
//
// The range assumes neither. Its lower end has only the calls that the service's own `depends` edges show to
// pass a delay on. Its upper end takes every round trip below the service to be for its requests, unless such
// an edge rules that out, and allows for a short queue. Nothing here knows a pool's size, so one that fills
// up can cost far more.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "proto/health.pb.h"
#include "questions/query/graph.h"

namespace ripplemap::monitor {

struct Trips {
  double estimate = 0;  // if the calls that have no gain run one after another
  double abreast = 0;   // and if they run side by side
  Interval range = Interval::Exactly(0);
  bool guessed = false;  // the estimate lacks some calls, whose rate is unknown
  bool queues = false;   // requests on the way already wait for each other
};

// The graph must outlive it.
class RoundTrips {
 public:
  // `usual` has the past of some edges, with their counted round trips. For the others the map's rates must
  // do.
  RoundTrips(const query::Graph& graph, const pb::HealthCounts& usual);

  // For each second.
  Trips OfCall(ServiceId from, const query::Call& call) const;
  // Of those, the ones that the caller's answers are estimated to wait for.
  double Awaited(ServiceId from, const query::Call& call) const;
  bool IsCounted(ServiceId from, ServiceId to) const { return counted_.contains(std::pair(from, to)); }
  // For each request of each service, if each round trip takes `added_s` longer.
  std::vector<Trips> Across(const query::ServiceSet& moved, double added_s) const;

 private:
  // For each of the edge's requests.
  struct Counted {
    double turns = 1;  // in which the client waits for the server
    double openings = 0;
    double further_replies = 0;  // the server's messages that end no wait
  };

  // The round trips that each of the step's calls surely has.
  double FewestOfCall(ServiceId from, ServiceId to) const;

  const query::Graph& graph_;
  absl::flat_hash_map<std::pair<ServiceId, ServiceId>, Counted> counted_;
};

}  // namespace ripplemap::monitor

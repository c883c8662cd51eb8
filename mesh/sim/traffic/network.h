// A mesh's traffic and injectors in simulated time.
//
//   Network network(mesh, options);
//   network.NextSpan().ForEachHost([](ripplemap::HostSpan span) { ... });
#pragma once

#include <memory>
#include <vector>

#include "mesh/model/mesh.h"
#include "mesh/sim/traffic/counters.h"
#include "mesh/sim/traffic/options.h"
#include "mesh/sim/traffic/sealed_span.h"
#include "proto/plan.pb.h"

namespace ripplemesh::sim {

// Deterministic for a mesh, a seed and a sequence of plans. Not thread-safe.
class Network {
 public:
  // `mesh` must be valid, and outlive the traffic.
  Network(const Mesh& mesh, const TrafficOptions& options);
  ~Network();

  // Does nothing if `time` has passed. Throws Error if requests pile up without bound.
  void AdvanceTo(Nanos time);
  // When the first span that has not been taken is sealed.
  Nanos next_seal() const;
  // Advances to next_seal(), and takes that span's records.
  SealedSpan NextSpan();

  // Its rules take effect at once, and its limit on records with the next span.
  void Apply(const ripplemap::pb::HostPlan& plan);

  unsigned threads_used() const;
  TrafficCounters Counters() const;
  std::vector<CallTraffic> Calls() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ripplemesh::sim

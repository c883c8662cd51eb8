#pragma once

#include <map>
#include <vector>

#include "engine/pulse/slots.h"
#include "mesh/sim/traffic/injectors.h"

namespace ripplemesh::sim {

// The instances' part in pulses. They decide with engine/pulse/pulser.h, and pay through the injectors'
// accounts. The calls for one instance must come in the order of their times. Apply() and Seal() must come
// while nothing else runs.
class Pulsers {
 public:
  // Keeps `program` and `injectors`.
  Pulsers(const Mesh& mesh, const Program& program, Injectors& injectors, const TrafficOptions& options);

  bool enabled() const { return !instances_.empty(); }
  // Replaces the orders of the host's instances.
  void Apply(const ripplemap::pb::HostPlan& plan);

  // For every request that reaches an instance. `first_turn` is false for those that go on with a handshake.
  Injectors::Verdict Admit(ProcessId id, const Injectors::Passage& passage, bool first_turn);

  // Gives up an instance's log of a span, as the start of what it served.
  ripplemap::Served Seal(ProcessId id, ripplemap::SpanId span);

 private:
  struct alignas(64) Instance {
    Pulser pulser{};
    ripplemap::Offset skew = 0;
    ripplemap::ServiceId service = ripplemap::kNoService;
    ripplemap::PulseLog* log = nullptr;  // of the pulser's slot
    PulseRules rules{};
    std::map<ripplemap::SpanId, ripplemap::PulseLog> logs;
  };

  Injectors& injectors_;
  std::vector<std::vector<ProcessId>> by_host_;
  std::vector<Instance> instances_;  // by process
};

}  // namespace ripplemesh::sim

#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "mesh/model/endpoint_graph.h"
#include "mesh/model/mesh.h"
#include "mesh/truth/service_set.h"

namespace ripplemesh {

enum Kind : uint8_t { kCalls, kReaches, kPrecedes, kWaits, kDepends, kDrives };
inline constexpr std::array kKinds = {kCalls, kReaches, kPrecedes, kWaits, kDepends, kDrives};
inline constexpr std::array<std::string_view, kKinds.size()> kKindNames = {"calls", "reaches", "precedes",
                                                                           "waits", "depends", "drives"};

// Which claims are true of a snapshot of a mesh, by the definitions in docs/internals/mesh.md. No
// service is related to itself. Takes time and memory in proportion to calls times services / 64.
class Relations {
 public:
  explicit Relations(const Mesh& snapshot);

  bool Holds(Kind kind, uint32_t from, uint32_t to) const { return true_[kind][from].Has(to); }
  // Whether it is true, or is neither owed nor false: a background call, a `depends` that has no chain of
  // waited calls but can wait for a worker that is blocked on `to`, or a `drives` by way of shared workers.
  bool Allows(Kind kind, uint32_t from, uint32_t to) const {
    if (kind == kDepends) return blocked_on_[from].Has(to);
    if (kind == kDrives) return Holds(kind, from, to) || contended_[from].Has(to);
    return Holds(kind, from, to) || ((kind == kCalls || kind == kReaches) && background_[from].Has(to));
  }
  bool IsBackground(Kind kind, uint32_t from, uint32_t to) const {
    return Allows(kind, from, to) && !Holds(kind, from, to);
  }
  // Whether a chain of a `depends` has only one call.
  bool WaitsDirectly(uint32_t from, uint32_t to) const { return direct_[from].Has(to); }
  size_t Count(Kind kind) const;
  size_t CountFrom(Kind kind, uint32_t from) const { return true_[kind][from].size(); }

  // Whether `from` calls `to` is false, and yet flow records make it look true.
  bool IsDecoy(uint32_t from, uint32_t to) const { return decoys_[from].Has(to); }
  size_t DecoyCount() const;

 private:
  using Pairs = std::vector<ServiceSet>;  // indexed by `from`

  void FindDepends(const Mesh& mesh, const EndpointGraph& graph);
  void FindContention(const Mesh& mesh);
  void FindDecoys(const Mesh& mesh);

  std::array<Pairs, kKinds.size()> true_;
  Pairs background_;
  Pairs direct_;
  Pairs blocked_on_;  // with the true `depends`
  Pairs contended_;
  Pairs decoys_;
};

}  // namespace ripplemesh

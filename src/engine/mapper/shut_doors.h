#pragma once

#include <absl/container/btree_map.h>

#include <tuple>
#include <vector>

#include "engine/mapper/pooled_calls.h"

namespace ripplemap {

// Finds the doors that hold a link back although nothing behind them could make its calls. An analyzer can't
// know that: it takes a view of other hosts.
class ShutDoors {
 public:
  explicit ShutDoors(size_t hosts) : hosts_(hosts) {}

  // Adds the host's shut doors to its briefing. A door is shut once two searches in a row find nothing
  // behind it, and until one does. Calls for different hosts may run at once.
  void Brief(const Survey& survey, const Catalog& catalog, HostId host, pb::Briefing& briefing);

 private:
  // The caller, the step, the callee, and the neighbour or kNoService for the step's earlier calls.
  using Door = std::tuple<ServiceId, ServiceId, ServiceId, ServiceId>;
  using Blind = absl::btree_map<Door, bool>;  // nothing was found behind these; true if twice
  struct Host {
    Micros expires = 0;
    size_t pools = 0;
    Blind blind;
  };

  static Blind Search(const PooledCalls& calls, HostId host, const Blind& before);

  std::vector<Host> hosts_;
};

}  // namespace ripplemap

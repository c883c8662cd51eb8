#pragma once

#include <vector>

#include "mesh/audit/wire_audit.h"
#include "mesh/faults/history/history.h"

namespace ripplemesh {

// A hold that a tap saw, and what the history will say of it.
struct TappedHold {
  uint32_t host = 0;  // by position in the mesh
  WireHold wire;
  history::Hold entry;
};

inline void RecordHolds(const std::vector<TappedHold>& holds, HistoryWriter& history) {
  for (const TappedHold& hold : holds) {
    history.Add([&](Event& event) {
      event.set_at(hold.entry.from());
      *event.mutable_hold() = hold.entry;
    });
  }
}

}  // namespace ripplemesh

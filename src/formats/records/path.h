#pragma once

#include <type_traits>

#include "formats/records/batch.h"

namespace ripplemap {

// One end's view of some traffic.
struct Path {
  Address client;
  Address server;
  uint16_t server_port = 0;
  bool udp = false;
  bool inbound = false;

  friend bool operator==(const Path&, const Path&) = default;
  template <typename H>
  friend H AbslHashValue(H state, const Path& path) {
    static_assert(std::has_unique_object_representations_v<Path>);
    return H::combine_contiguous(std::move(state), reinterpret_cast<const char*>(&path), sizeof path);
  }
};

template <typename Record>
Path PathOf(const Record& record, bool udp, bool inbound) {
  return {.client = record.client,
          .server = record.server,
          .server_port = record.server_port,
          .udp = udp,
          .inbound = inbound};
}

// Calls `visit` with true for an inbound end, and with false for an outbound one.
template <typename Visit>
void ForEachEnd(Direction direction, Visit visit) {
  if (direction != Direction::kOutbound) visit(true);
  if (direction != Direction::kInbound) visit(false);
}

}  // namespace ripplemap

// The list of addresses and server ports with which each of a batch's tables starts.
#pragma once

#include <absl/numeric/int128.h>

#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "formats/records/column.h"
#include "plumbing/base/address.h"

namespace ripplemap {

struct Route {
  Address client;
  Address server;
  uint16_t server_port = 0;
  uint8_t tag = 0;  // each table has its own meaning for it

  // Routes pack best in this order. The instances of one service, whose records are alike, are then
  // neighbours.
  std::tuple<uint32_t, absl::uint128, absl::uint128> SortKey() const;
};

// There must be at least one.
void PutRoutes(std::span<const Route> routes, ColumnWriter& out);
// Throws Error if there are more than `limit`.
std::vector<Route> GetRoutes(ColumnReader& in, size_t limit);

}  // namespace ripplemap

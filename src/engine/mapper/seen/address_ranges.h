// Anyone can become a client, so a list of clients by address must be bounded. No client is ever dropped
// from one: the closest addresses are merged into ranges.
#pragma once

#include <compare>
#include <span>
#include <string>
#include <vector>

#include "plumbing/base/address.h"

namespace ripplemap {

inline constexpr size_t kMostRanges = 8192;

struct ClientRange {
  Address first;
  uint8_t free_bits = 0;  // the low bits that it leaves open

  bool Covers(const ClientRange& other) const;
  // An address, or a range in CIDR form.
  std::string ToString() const;

  friend auto operator<=>(const ClientRange&, const ClientRange&) = default;
};

// Ranges that cover the given ones and don't overlap, IPv4's first. If an IP version would have more than
// kMostRanges, they are merged until a quarter of that is free.
std::vector<ClientRange> Bounded(std::vector<ClientRange> ranges);
// The one among those that covers `range`.
const ClientRange& Covering(std::span<const ClientRange> bounded, const ClientRange& range);

}  // namespace ripplemap

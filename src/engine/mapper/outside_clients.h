#pragma once

#include <absl/container/btree_map.h>
#include <absl/numeric/int128.h>

#include <string>

#include "plumbing/base/address.h"
#include "plumbing/base/time.h"

namespace ripplemap {

// The clients of one service that are outside the catalog, all of one IP version. Anyone can add to this
// list, so it is bounded: when it is full, the closest addresses are merged into ranges. No client is ever
// dropped.
class OutsideClients {
 public:
  static constexpr size_t kMostEntries = 8192;
  struct Entry {
    int free_bits = 0;  // the low bits that the range leaves open
    float requests_per_s = 0;
    uint32_t open_connections = 0;
    Micros last_seen = 0;
  };

  // Returns whether no entry covered it before.
  bool Add(const Address& address, const Entry& entry);
  bool Covers(const Address& address) const;
  void ForgetBefore(Micros instant);

  // Calls visit(address, entry) for each, in rising order.
  template <typename Visit>
  void ForEach(const Visit& visit) const {
    for (const auto& [first, entry] : entries_) visit(AddressOf(first), entry);
  }
  bool empty() const { return entries_.empty(); }

 private:
  static Address AddressOf(absl::uint128 number);
  void MergeClosest();

  absl::btree_map<absl::uint128, Entry> entries_;  // by first address; no two overlap
};

// An address, or a range in CIDR form.
std::string RangeToString(const Address& first, int free_bits);

}  // namespace ripplemap

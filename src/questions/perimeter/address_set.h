// Sets of IP addresses that may hold whole prefixes.
#pragma once

#include <absl/numeric/int128.h>

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "plumbing/base/address.h"

namespace ripplemap::perimeter {

// The addresses from `first` to `last`, both included and of one family.
struct AddressRange {
  Address first;
  Address last;

  static AddressRange Of(const Address& address) { return {address, address}; }
  // Reads "10.0.0.1", "10.0.0.0/24" or "10.0.0.1-10.0.0.3".
  static std::optional<AddressRange> Parse(std::string_view text);

  // In the shortest of those forms.
  std::string ToString() const;
  // The fewest prefixes that cover it but for `holes`, which must be sorted.
  std::vector<AddressRange> PrefixesWithout(const std::vector<Address>& holes) const;
};

class AddressSet {
 public:
  AddressSet() = default;
  explicit AddressSet(const AddressRange& range) { Add(range); }
  // All of IPv4 or all of IPv6.
  static AddressSet FamilyOf(const Address& address);

  bool empty() const { return families_[0].empty() && families_[1].empty(); }
  AddressSet Without(const AddressSet& other) const;
  AddressSet Within(const AddressSet& other) const;
  void Add(AddressRange range);
  void Add(const AddressSet& other);
  // The parts of `range` that are not in the set.
  std::vector<AddressRange> Missing(const AddressRange& range) const {
    return AddressSet(range).Without(*this).Ranges();
  }
  bool Covers(const AddressRange& range) const { return Missing(range).empty(); }
  // In order, IPv4 first. Only ranges that overlap are joined, so prefixes stay prefixes.
  std::vector<AddressRange> Ranges() const;

 private:
  // The first and last address of each range, as numbers and in order.
  using Spans = std::vector<std::pair<absl::uint128, absl::uint128>>;

  std::array<Spans, 2> families_;  // IPv4, then IPv6
};

// Leaves out loopback.
AddressSet AddressSetOf(const std::vector<Address>& addresses);

}  // namespace ripplemap::perimeter

#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "plumbing/base/address.h"

namespace ripplemap {

// The addresses that differ only in their lowest `free_bits`.
struct Prefix {
  Address first;
  int free_bits = 0;

  static Prefix Around(Address address, int free_bits);
  // Reads "10.0.0.1" or "10.0.0.0/24".
  static std::optional<Prefix> Parse(std::string_view text);

  bool Contains(const Address& address) const {
    return address.IsV4() == first.IsV4() && Around(address, free_bits).first == first;
  }
  std::string ToString() const;

  friend auto operator<=>(const Prefix&, const Prefix&) = default;
};

}  // namespace ripplemap

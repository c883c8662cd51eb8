#include "engine/catalog/prefix.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <climits>

namespace ripplemap {
namespace {

int WidthOf(const Address& address) { return address.IsV4() ? 32 : 128; }

}  // namespace

Prefix Prefix::Around(Address address, int free_bits) {
  auto byte = address.bytes.rbegin();
  for (int left = free_bits; left > 0; left -= CHAR_BIT) *byte++ &= 0xff << std::min(left, CHAR_BIT);
  return {address, free_bits};
}

std::optional<Prefix> Prefix::Parse(std::string_view text) {
  const size_t slash = text.find('/');
  const std::optional<Address> address = Address::Parse(text.substr(0, slash));
  if (!address) return std::nullopt;
  if (slash == std::string_view::npos) return Prefix{*address};
  int length = -1;
  const char* end = text.data() + text.size();
  const bool whole = std::from_chars(text.data() + slash + 1, end, length).ptr == end;
  if (!whole || length < 0 || length > WidthOf(*address)) return std::nullopt;
  return Around(*address, WidthOf(*address) - length);
}

std::string Prefix::ToString() const {
  return free_bits == 0 ? first.ToString()
                        : fmt::format("{}/{}", first.ToString(), WidthOf(first) - free_bits);
}

}  // namespace ripplemap

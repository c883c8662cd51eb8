#include "questions/perimeter/address_set.h"

#include <absl/numeric/int128.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

namespace ripplemap::perimeter {
namespace {

using Number = absl::uint128;
constexpr int kV4Bits = 32;
constexpr int kV6Bits = 128;

Number NumberOf(const Address& address) {
  Number number = 0;
  for (const uint8_t byte : address.bytes) number = number << 8 | byte;
  return number;
}

Address AddressOf(Number number) {
  Address address;
  for (size_t i = address.bytes.size(); i-- > 0; number >>= 8)
    address.bytes[i] = static_cast<uint8_t>(number);
  return address;
}

Number LowBits(int count) { return count == kV6Bits ? absl::Uint128Max() : (Number(1) << count) - 1; }

// The number of free bits in the widest prefix that starts at `first` and ends by `last`.
int WidestPrefix(Number first, Number last) {
  int bits = 0;
  while (bits < kV6Bits && (first & LowBits(bits + 1)) == 0 && (first | LowBits(bits + 1)) <= last) ++bits;
  return bits;
}

void AddPrefixes(Number first, Number last, std::vector<AddressRange>& prefixes) {
  while (true) {
    const Number end = first | LowBits(WidestPrefix(first, last));
    prefixes.push_back({AddressOf(first), AddressOf(end)});
    if (end == last) return;
    first = end + 1;
  }
}

// The first range that ends at `address` or later.
auto FirstToReach(const std::map<Address, Address>& ends, const Address& address) {
  const auto next = ends.upper_bound(address);
  return next != ends.begin() && std::prev(next)->second >= address ? std::prev(next) : next;
}

}  // namespace

std::optional<AddressRange> AddressRange::Parse(std::string_view text) {
  const size_t split = text.find_first_of("/-");
  const std::optional<Address> first = Address::Parse(text.substr(0, split));
  if (!first) return std::nullopt;
  if (split == std::string_view::npos) return Of(*first);
  const std::string rest(text.substr(split + 1));
  if (text[split] == '-') {
    const std::optional<Address> last = Address::Parse(rest);
    if (!last || *last < *first || last->IsV4() != first->IsV4()) return std::nullopt;
    return AddressRange{*first, *last};
  }
  const int width = first->IsV4() ? kV4Bits : kV6Bits;
  int length = 0;
  if (!absl::SimpleAtoi(rest, &length) || length < 0 || length > width) return std::nullopt;
  const Number free = LowBits(width - length);
  return AddressRange{AddressOf(NumberOf(*first) & ~free), AddressOf(NumberOf(*first) | free)};
}

std::string AddressRange::ToString() const {
  if (first == last) return first.ToString();
  const int bits = WidestPrefix(NumberOf(first), NumberOf(last));
  if ((NumberOf(first) | LowBits(bits)) != NumberOf(last)) return first.ToString() + "-" + last.ToString();
  return fmt::format("{}/{}", first.ToString(), (first.IsV4() ? kV4Bits : kV6Bits) - bits);
}

std::vector<AddressRange> AddressRange::PrefixesWithout(const std::vector<Address>& holes) const {
  std::vector<AddressRange> prefixes;
  Number start = NumberOf(first);
  for (auto hole = std::ranges::lower_bound(holes, first); hole != holes.end() && *hole <= last; ++hole) {
    if (hole->IsV4() != first.IsV4()) continue;
    if (NumberOf(*hole) > start) AddPrefixes(start, NumberOf(*hole) - 1, prefixes);
    if (*hole == last) return prefixes;
    start = NumberOf(*hole) + 1;
  }
  AddPrefixes(start, NumberOf(last), prefixes);
  return prefixes;
}

AddressSet AddressSetOf(const std::vector<Address>& addresses) {
  AddressSet set;
  for (const Address& address : addresses) {
    if (!address.IsLoopback()) set.Add(AddressRange::Of(address));
  }
  return set;
}

AddressSet AddressSet::FamilyOf(const Address& address) {
  return AddressSet(address.IsV4() ? AddressRange{Address::FromV4(0), Address::FromV4(UINT32_MAX)}
                                   : AddressRange{Address(), AddressOf(absl::Uint128Max())});
}

AddressSet AddressSet::Without(const AddressSet& other) const {
  AddressSet rest;
  for (const AddressRange& range : Ranges()) {
    for (const AddressRange& part : other.Missing(range)) rest.Add(part);
  }
  return rest;
}

AddressSet AddressSet::Within(const AddressSet& other) const {
  AddressSet both;
  for (const AddressRange& range : Ranges()) {
    const Ends& ends = range.first.IsV4() ? other.v4_ : other.v6_;
    for (auto held = FirstToReach(ends, range.first); held != ends.end() && held->first <= range.last; ++held)
      both.Add({std::max(range.first, held->first), std::min(range.last, held->second)});
  }
  return both;
}

void AddressSet::Add(AddressRange range) {
  Ends& ends = range.first.IsV4() ? v4_ : v6_;
  auto next = ends.upper_bound(range.last);
  while (next != ends.begin() && std::prev(next)->second >= range.first) {
    const auto [first, last] = *std::prev(next);
    range = {std::min(range.first, first), std::max(range.last, last)};
    next = ends.erase(std::prev(next));
  }
  ends.emplace_hint(next, range.first, range.last);
}

void AddressSet::Add(const AddressSet& other) {
  for (const AddressRange& range : other.Ranges()) Add(range);
}

std::vector<AddressRange> AddressSet::Missing(const AddressRange& range) const {
  const Ends& ends = range.first.IsV4() ? v4_ : v6_;
  std::vector<AddressRange> missing;
  Address start = range.first;
  for (auto held = FirstToReach(ends, start); held != ends.end() && held->first <= range.last; ++held) {
    if (held->first > start) missing.push_back({start, AddressOf(NumberOf(held->first) - 1)});
    if (held->second >= range.last) return missing;
    start = AddressOf(NumberOf(held->second) + 1);
  }
  missing.push_back({start, range.last});
  return missing;
}

std::vector<AddressRange> AddressSet::Ranges() const {
  std::vector<AddressRange> ranges;
  for (const Ends* ends : {&v4_, &v6_}) {
    for (const auto& [first, last] : *ends) ranges.push_back({first, last});
  }
  return ranges;
}

}  // namespace ripplemap::perimeter

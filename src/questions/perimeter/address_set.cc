#include "questions/perimeter/address_set.h"

#include <absl/numeric/int128.h>
#include <fmt/format.h>

#include <algorithm>

#include "engine/catalog/prefix.h"
#include "plumbing/base/request_scope.h"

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

using Span = std::pair<Number, Number>;
using Spans = std::vector<Span>;

// The first that ends at `number` or later.
Spans::const_iterator FirstToReach(const Spans& spans, Number number) {
  return std::ranges::lower_bound(spans, number, {}, &Span::second);
}

void AddGaps(const Span& whole, const Spans& holes, Spans& gaps) {
  Number start = whole.first;
  for (auto hole = FirstToReach(holes, start); hole != holes.end() && hole->first <= whole.second; ++hole) {
    if (hole->first > start) gaps.emplace_back(start, hole->first - 1);
    if (hole->second >= whole.second) return;
    start = hole->second + 1;
  }
  gaps.emplace_back(start, whole.second);
}

Spans Joined(const Spans& a, const Spans& b) {
  Spans all(a.size() + b.size());
  std::merge(a.begin(), a.end(), b.begin(), b.end(), all.begin());
  Spans joined;
  for (const Span& span : all) {
    if (joined.empty() || span.first > joined.back().second) joined.push_back(span);
    joined.back().second = std::max(joined.back().second, span.second);
  }
  return joined;
}

}  // namespace

std::optional<AddressRange> AddressRange::Parse(std::string_view text) {
  if (const size_t dash = text.find('-'); dash != std::string_view::npos) {
    const std::optional<Address> first = Address::Parse(text.substr(0, dash));
    const std::optional<Address> last = Address::Parse(text.substr(dash + 1));
    if (!first || !last || *last < *first || last->IsV4() != first->IsV4()) return std::nullopt;
    return AddressRange{*first, *last};
  }
  const std::optional<Prefix> prefix = Prefix::Parse(text);
  if (!prefix) return std::nullopt;
  return AddressRange{prefix->first, AddressOf(NumberOf(prefix->first) | LowBits(prefix->free_bits))};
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
  RequestScope::Check();
  AddressSet rest;
  for (size_t i = 0; i < families_.size(); ++i) {
    for (const Span& span : families_[i]) AddGaps(span, other.families_[i], rest.families_[i]);
  }
  return rest;
}

AddressSet AddressSet::Within(const AddressSet& other) const {
  RequestScope::Check();
  AddressSet both;
  for (size_t i = 0; i < families_.size(); ++i) {
    const Spans& theirs = other.families_[i];
    for (const auto& [first, last] : families_[i]) {
      for (auto span = FirstToReach(theirs, first); span != theirs.end() && span->first <= last; ++span)
        both.families_[i].emplace_back(std::max(first, span->first), std::min(last, span->second));
    }
  }
  return both;
}

void AddressSet::Add(AddressRange range) {
  RequestScope::Check();
  Spans& spans = families_[range.first.IsV4() ? 0 : 1];
  Span added = {NumberOf(range.first), NumberOf(range.last)};
  const auto start = FirstToReach(spans, added.first);
  auto end = start;
  for (; end != spans.end() && end->first <= added.second; ++end)
    added = {std::min(added.first, end->first), std::max(added.second, end->second)};
  spans.insert(spans.erase(start, end), added);
}

void AddressSet::Add(const AddressSet& other) {
  RequestScope::Check();
  for (size_t i = 0; i < families_.size(); ++i) {
    if (!other.families_[i].empty()) families_[i] = Joined(families_[i], other.families_[i]);
  }
}

std::vector<AddressRange> AddressSet::Ranges() const {
  std::vector<AddressRange> ranges;
  for (const Spans& spans : families_) {
    for (const auto& [first, last] : spans) ranges.push_back({AddressOf(first), AddressOf(last)});
  }
  return ranges;
}

}  // namespace ripplemap::perimeter

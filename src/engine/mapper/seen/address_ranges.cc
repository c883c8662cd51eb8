#include "engine/mapper/seen/address_ranges.h"

#include <absl/numeric/int128.h>
#include <fmt/format.h>

#include <algorithm>

namespace ripplemap {
namespace {

ClientRange Widened(const Address& address, uint8_t free_bits) {
  absl::uint128 number = 0;
  for (const uint8_t byte : address.bytes) number = number << 8 | byte;
  number = number >> free_bits << free_bits;
  ClientRange range = {.free_bits = free_bits};
  for (auto byte = range.first.bytes.rbegin(); byte != range.first.bytes.rend(); ++byte, number >>= 8)
    *byte = static_cast<uint8_t>(number);
  return range;
}

// Whole prefixes are merged, the lowest first, so no range that is left lies inside another.
void MergeClosest(std::vector<ClientRange>& ranges) {
  constexpr size_t kLeft = kMostRanges * 3 / 4;
  for (uint8_t free_bits = 1; ranges.size() > kLeft; ++free_bits) {
    std::vector<ClientRange> merged;
    size_t left = ranges.size();
    for (const ClientRange& range : ranges) {
      const ClientRange wide = Widened(range.first, free_bits);
      if (!merged.empty() && wide.Covers(merged.back()) && (left > kLeft || merged.back() == wide)) {
        merged.back() = wide;
        --left;
      } else {
        merged.push_back(range);
      }
    }
    ranges = std::move(merged);
  }
}

}  // namespace

bool ClientRange::Covers(const ClientRange& other) const {
  return free_bits >= other.free_bits && first.IsV4() == other.first.IsV4() &&
         Widened(other.first, free_bits).first == first;
}

std::string ClientRange::ToString() const {
  if (free_bits == 0) return first.ToString();
  return fmt::format("{}/{}", first.ToString(), (first.IsV4() ? 32 : 128) - free_bits);
}

std::vector<ClientRange> Bounded(std::vector<ClientRange> ranges) {
  std::ranges::sort(ranges, {},
                    [](const ClientRange& range) { return std::pair(range.first, -range.free_bits); });
  std::vector<ClientRange> all;
  for (const bool v4 : {true, false}) {
    std::vector<ClientRange> family;
    for (const ClientRange& range : ranges) {
      if (range.first.IsV4() == v4 && (family.empty() || !family.back().Covers(range)))
        family.push_back(range);
    }
    if (family.size() > kMostRanges) MergeClosest(family);
    all.insert(all.end(), family.begin(), family.end());
  }
  return all;
}

const ClientRange& Covering(std::span<const ClientRange> bounded, const ClientRange& range) {
  const auto place = [](const ClientRange& one) { return std::pair(!one.first.IsV4(), one.first); };
  return *std::prev(std::ranges::upper_bound(bounded, place(range), {}, place));
}

}  // namespace ripplemap

#include "engine/mapper/outside_clients.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace ripplemap {
namespace {

absl::uint128 NumberOf(const Address& address) {
  absl::uint128 number = 0;
  for (const uint8_t byte : address.bytes) number = number << 8 | byte;
  return number;
}

absl::uint128 FirstOfRange(absl::uint128 number, int free_bits) { return number >> free_bits << free_bits; }

void Combine(const OutsideClients::Entry& from, OutsideClients::Entry& into) {
  into.requests_per_s = std::max(into.requests_per_s, from.requests_per_s);
  into.open_connections = std::max(into.open_connections, from.open_connections);
  into.last_seen = std::max(into.last_seen, from.last_seen);
}

}  // namespace

Address OutsideClients::AddressOf(absl::uint128 number) {
  Address address;
  for (auto byte = address.bytes.rbegin(); byte != address.bytes.rend(); ++byte, number >>= 8)
    *byte = static_cast<uint8_t>(number);
  return address;
}

bool OutsideClients::Add(const Address& address, const Entry& entry) {
  const absl::uint128 number = NumberOf(address);
  if (auto before = entries_.upper_bound(number); before != entries_.begin()) {
    auto& [first, covering] = *--before;
    if (FirstOfRange(number, covering.free_bits) == first) {
      if (covering.free_bits == 0 && entry.last_seen > covering.last_seen) covering = entry;
      Combine(entry, covering);
      return false;
    }
  }
  entries_.emplace(number, entry);
  if (entries_.size() > kMostEntries) MergeClosest();
  return true;
}

bool OutsideClients::Covers(const Address& address) const {
  const absl::uint128 number = NumberOf(address);
  auto before = entries_.upper_bound(number);
  if (before == entries_.begin()) return false;
  --before;
  return FirstOfRange(number, before->second.free_bits) == before->first;
}

void OutsideClients::MergeClosest() {
  constexpr size_t kEntriesLeft = kMostEntries * 3 / 4;
  for (int free_bits = 1; entries_.size() > kEntriesLeft; ++free_bits) {
    absl::btree_map<absl::uint128, Entry> merged;
    size_t left = entries_.size();
    for (const auto& [first, entry] : entries_) {
      const absl::uint128 range = FirstOfRange(first, free_bits);
      if (left <= kEntriesLeft || merged.empty() ||
          FirstOfRange(merged.rbegin()->first, free_bits) != range) {
        merged.emplace_hint(merged.end(), first, entry);
        continue;
      }
      Entry both = merged.extract(std::prev(merged.end())).mapped();
      both.free_bits = free_bits;
      Combine(entry, both);
      merged.emplace_hint(merged.end(), range, both);
      --left;
    }
    entries_ = std::move(merged);
  }
}

void OutsideClients::ForgetBefore(Micros instant) {
  absl::erase_if(entries_, [instant](const auto& entry) { return entry.second.last_seen < instant; });
}

std::string RangeToString(const Address& first, int free_bits) {
  if (free_bits == 0) return first.ToString();
  return fmt::format("{}/{}", first.ToString(), (first.IsV4() ? 32 : 128) - free_bits);
}

}  // namespace ripplemap

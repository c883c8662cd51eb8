#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <span>
#include <utility>
#include <vector>

namespace ripplemap {

// A stable sort that first deals the items into `count` buckets, whose numbers must never fall along the
// order.
//
// A span's times and names are spread evenly, and a sort by comparisons mispredicts a branch at each of its
// steps. With about one item to a bucket, this is several times as fast.
// `for_each` must give the same items to its argument both times that it is called.
template <typename Item>
std::vector<Item> SortInBuckets(size_t count, const auto& for_each, const auto& bucket_of, const auto& less) {
  constexpr uint32_t kLongestInsertion = 32;
  std::vector<uint32_t> next(count);
  for_each([&](const Item& item) { ++next[bucket_of(item)]; });
  uint32_t start = 0;
  uint32_t fullest = 0;
  for (uint32_t& bucket : next) {
    fullest = std::max(fullest, bucket);
    start += std::exchange(bucket, start);
  }
  std::vector<Item> sorted(start);
  for_each([&](const Item& item) { sorted[next[bucket_of(item)]++] = item; });
  for (size_t bucket = 0, from = 0; fullest > kLongestInsertion && bucket < count; from = next[bucket++]) {
    const std::span items = std::span(sorted).subspan(from, next[bucket] - from);
    if (items.size() > kLongestInsertion) std::ranges::stable_sort(items, less);
  }
  for (size_t i = 1; i < sorted.size(); ++i) {
    if (!less(sorted[i], sorted[i - 1])) continue;
    const Item item = sorted[i];
    size_t hole = i;
    for (; hole > 0 && less(item, sorted[hole - 1]); --hole) sorted[hole] = sorted[hole - 1];
    sorted[hole] = item;
  }
  return sorted;
}

// As std::ranges::stable_sort(items, {}, order). `key` gives a 32-bit number that never falls along that
// order.
template <typename Item>
void SortByKey(std::vector<Item>& items, const auto& key, const auto& order) {
  if (items.empty()) return;
  int64_t least = std::invoke(key, items[0]);
  int64_t most = least;
  for (const Item& item : items) {
    least = std::min<int64_t>(least, std::invoke(key, item));
    most = std::max<int64_t>(most, std::invoke(key, item));
  }
  const uint64_t scale = (uint64_t{items.size()} << 32) / static_cast<uint64_t>(most - least + 1);
  items = SortInBuckets<Item>(
      items.size(), [&](const auto& take) { std::ranges::for_each(items, take); },
      [&](const Item& item) { return static_cast<uint64_t>(std::invoke(key, item) - least) * scale >> 32; },
      [&](const Item& a, const Item& b) { return std::invoke(order, a) < std::invoke(order, b); });
}

}  // namespace ripplemap

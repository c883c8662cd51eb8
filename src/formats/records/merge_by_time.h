#pragma once

#include <algorithm>
#include <cstdint>

#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "engine/span/message.h"

namespace ripplemap {

// Some messages or trials, from one peer.
template <typename Item>
struct PeerRun {
  std::span<const Item> items;
  uint16_t peer = 0;
};

// All the runs' items by rising `at`. Equal times keep their order. Messages get their run's peer.
//
// A busy channel has hundreds of runs, so a heap would cost many mispredicted branches for each item. This
// deals the items into about as many buckets of time as there are items, and then has little left to sort.
template <typename Item>
std::vector<Item> MergeByTime(std::span<const PeerRun<Item>> runs) {
  constexpr uint32_t kLongestInsertion = 32;
  size_t count = 0;
  for (const PeerRun<Item>& run : runs) count += run.items.size();
  const auto bucket_of = [count, scale = (uint64_t{count} << 32) / kWholeSpan](const Item& item) {
    return std::min<size_t>(std::clamp<Offset>(item.at, 0, kWholeSpan) * scale >> 32, count - 1);
  };
  std::vector<uint32_t> next(count);
  for (const PeerRun<Item>& run : runs) {
    for (const Item& item : run.items) ++next[bucket_of(item)];
  }
  uint32_t start = 0;
  uint32_t fullest = 0;
  for (uint32_t& bucket : next) {
    fullest = std::max(fullest, bucket);
    start += std::exchange(bucket, start);
  }
  std::vector<Item> merged(count);
  for (const PeerRun<Item>& run : runs) {
    for (const Item& item : run.items) {
      Item& copy = merged[next[bucket_of(item)]++] = item;
      if constexpr (std::is_same_v<Item, Message>) copy.peer = run.peer;
    }
  }
  for (size_t bucket = 0, from = 0; fullest > kLongestInsertion && bucket < count; from = next[bucket++]) {
    const std::span items = std::span(merged).subspan(from, next[bucket] - from);
    if (items.size() > kLongestInsertion) std::ranges::stable_sort(items, {}, &Item::at);
  }
  for (size_t i = 1; i < count; ++i) {
    if (merged[i - 1].at <= merged[i].at) continue;
    const Item item = merged[i];
    size_t hole = i;
    for (; hole > 0 && merged[hole - 1].at > item.at; --hole) merged[hole] = merged[hole - 1];
    merged[hole] = item;
  }
  return merged;
}

}  // namespace ripplemap

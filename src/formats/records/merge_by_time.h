#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <type_traits>
#include <vector>

#include "engine/span/message.h"
#include "engine/span/sort_by_key.h"

namespace ripplemap {

// Some messages or trials, from one peer.
template <typename Item>
struct PeerRun {
  std::span<const Item> items;
  uint16_t peer = 0;
};

// All the runs' items by rising `at`. Equal times keep their order. Messages get their run's peer.
// A busy channel has hundreds of runs, so a heap would cost many mispredicted branches for each item.
template <typename Item>
std::vector<Item> MergeByTime(std::span<const PeerRun<Item>> runs) {
  size_t count = 0;
  Offset last = 0;
  for (const PeerRun<Item>& run : runs) {
    count += run.items.size();
    if (!run.items.empty()) last = std::max(last, std::min(run.items.back().at, kWholeSpan));
  }
  const auto for_each = [&](const auto& take) {
    for (const PeerRun<Item>& run : runs) {
      for (Item item : run.items) {
        if constexpr (std::is_same_v<Item, Message>) item.peer = run.peer;
        take(item);
      }
    }
  };
  const auto bucket_of = [last, scale = (uint64_t{count} << 32) / (last + 1)](const Item& item) {
    return std::clamp(item.at, 0, last) * scale >> 32;
  };
  return SortInBuckets<Item>(count, for_each, bucket_of,
                             [](const Item& a, const Item& b) { return a.at < b.at; });
}

}  // namespace ripplemap

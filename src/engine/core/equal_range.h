#pragma once

#include <algorithm>
#include <span>

namespace ripplemap {

// The items whose `field` equals `key`. They must be sorted by it. This stands in for
// std::ranges::equal_range, whose result clang 14 can't compile.
template <typename Items, typename Key, typename Field>
auto EqualRange(Items& items, const Key& key, Field field) {
  const auto first = std::ranges::lower_bound(items, key, {}, field);
  return std::span(first, std::ranges::upper_bound(first, items.end(), key, {}, field));
}

}  // namespace ripplemap

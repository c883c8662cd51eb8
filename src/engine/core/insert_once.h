#pragma once

#include <algorithm>
#include <vector>

namespace ripplemap {

// Adds `value` to a short sorted list, unless it is there.
template <typename Value>
void InsertOnce(Value value, std::vector<Value>& sorted) {
  const auto place = std::ranges::lower_bound(sorted, value);
  if (place == sorted.end() || *place != value) sorted.insert(place, value);
}

}  // namespace ripplemap

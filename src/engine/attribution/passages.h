#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <vector>

#include "engine/span/message.h"

namespace ripplemap {

inline constexpr Offset kNever = std::numeric_limits<Offset>::max() / 2;

// The times at which something may have passed into or out of a host.
class Passages {
 public:
  static constexpr uint64_t kNoConnection = UINT64_MAX;

  // Something may have passed on the connection at any time from `first` through `last`.
  void Add(Offset first, Offset last, uint64_t connection) {
    list_.push_back({.first = first, .last = last, .connection = connection});
  }
  // Call it after the last Add().
  void Sort() {
    std::ranges::sort(list_, {}, &Passage::first);
    Offset latest = -kNever;
    for (Passage& passage : list_) passage.latest = latest = std::max(latest, passage.last);
  }

  // The first such time at or after `from`, on any connection but one; or kNever.
  Offset FirstFrom(Offset from, uint64_t except = kNoConnection) const {
    for (auto next = std::ranges::lower_bound(list_, from, {}, &Passage::latest); next != list_.end();
         ++next) {
      if (next->last >= from && next->connection != except) return std::max(next->first, from);
    }
    return kNever;
  }
  // When the last one began that did so before `end`; or -kNever.
  Offset LastBefore(Offset end) const {
    const auto next = std::ranges::lower_bound(list_, end, {}, &Passage::first);
    return next == list_.begin() ? -kNever : std::prev(next)->first;
  }
  // How many begin from `from` up to, but not including, `end`.
  size_t Beginning(Offset from, Offset end) const {
    return std::ranges::lower_bound(list_, end, {}, &Passage::first) -
           std::ranges::lower_bound(list_, from, {}, &Passage::first);
  }

 private:
  struct Passage {
    Offset first = 0;
    Offset last = 0;
    Offset latest = 0;  // the highest `last` up to here
    uint64_t connection = 0;
  };

  std::vector<Passage> list_;
};

}  // namespace ripplemap

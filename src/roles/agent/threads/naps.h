// A sleep after a reply either lasts for a length of time, and passes any delay on, or lasts until a fixed
// time after the request began, and absorbs it. One such nap can't tell which, but two whose replies took
// unequally long can: a padding nap is shorter by as much as its reply was later.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdlib>
#include <optional>
#include <utility>

#include "roles/agent/threads/causes.h"

namespace ripplemap::threads {

// The naps at one place in a program's code.
class Naps {
 public:
  // `replied` counts from the request's first call.
  void Add(Nanos replied, Nanos length) {
    const std::optional<Nap> last = std::exchange(last_, Nap{replied, length});
    if (!last || std::abs(replied - last->replied) < kLeastDifference) return;
    const Nanos shortened = replied > last->replied ? last->length - length : length - last->length;
    ++(2 * shortened > std::abs(replied - last->replied) ? padded_ : moved_);
    if (padded_ + moved_ < kRemembered) return;
    padded_ /= 2;
    moved_ /= 2;
  }

  // Noise makes padding look like the other kind in half of the pairs at most.
  bool PassDelaysOn() const { return 2 * moved_ >= 2 * kLeastMoved + 3 * padded_; }

 private:
  static constexpr Nanos kLeastDifference = 2'000'000;  // programs round their sleeps to milliseconds
  static constexpr int kLeastMoved = 5;
  static constexpr int kRemembered = 128;

  struct Nap {
    Nanos replied = 0;
    Nanos length = 0;
  };

  std::optional<Nap> last_;
  int padded_ = 0;
  int moved_ = 0;
};

// By an address in a process's stacks, which its forks share, and by the depth of the nap.
using NapsByPlace = absl::flat_hash_map<std::pair<uint64_t, uint64_t>, Naps>;

}  // namespace ripplemap::threads

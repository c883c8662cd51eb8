#pragma once

#include <algorithm>
#include <cstdlib>
#include <limits>
#include <optional>
#include <utility>

#include "plumbing/base/time.h"

namespace ripplemap {

// When to draw a new version. Every version is kept for ever, so what matters less waits to go with something
// else.
class VersionPace {
 public:
  static constexpr Micros kAtOnce = 0;           // a new or removed edge, a catalog or a policy
  static constexpr Micros kSoon = 15 * kSecond;  // a call or a client that is newly seen
  static constexpr Micros kLater = 5 * kMinute;  // a retest, or an edge that has gone stale

  // Asks for a version at most this long after the last.
  void Ask(Micros gap) { gap_ = std::min(gap_, gap); }

  // Asks for one soon, unless leaps of rates have had their share. Some traffic leaps all day.
  bool AskForLeap(Micros now) {
    if (leap_asked_) return true;
    leaps_paid_until_ = std::clamp(leaps_paid_until_, now - kLeapsInRow * kLeapGap, now);
    if (leaps_paid_until_ + kLeapGap > now) return false;
    leaps_paid_until_ += kLeapGap;
    Ask(kSoon);
    return leap_asked_ = true;
  }
  bool IsAskedSoon() const { return gap_ <= kSoon; }

  // Rates change quickly at first, so a young map is drawn again often even if nothing asks for it.
  bool Due(Micros now) {
    if (!first_) first_ = now;
    const Micros refresh = std::clamp((now - *first_) / 4, kMinute, kHour);
    const Micros since = last_ ? std::abs(now - *last_) : 0;
    if (last_ && since + kSpanLength / 2 < std::min(gap_, refresh)) return false;
    share_to_refresh_ +=
        since + kSpanLength / 2 >= refresh ? 1 : static_cast<double>(since) / static_cast<double>(refresh);
    last_ = now;
    gap_ = kDay;
    leap_asked_ = false;
    return true;
  }

  // The share of the map whose rates have fallen due since the last call.
  double TakeShareToRefresh() { return std::min(std::exchange(share_to_refresh_, 0), 1.0); }

 private:
  static constexpr Micros kLeapGap = 20 * kMinute;
  static constexpr int kLeapsInRow = 16;

  Micros leaps_paid_until_ = std::numeric_limits<Micros>::min();
  bool leap_asked_ = false;
  std::optional<Micros> first_;
  std::optional<Micros> last_;
  Micros gap_ = kDay;
  double share_to_refresh_ = 0;
};

}  // namespace ripplemap

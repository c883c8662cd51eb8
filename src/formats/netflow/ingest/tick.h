#pragma once

#include <array>

#include "plumbing/base/time.h"

namespace ripplemap::netflow {

// Judges from the starts themselves whether a clock is fine enough to time a hold, whatever its fields' unit.
// It suspects each way in which clocks are known to be coarse, until a start rules that way out.
class TickMeter {
 public:
  // The coarsest tick that can time a hold of a few milliseconds.
  static constexpr Micros kFine = kMillisecond;

  // `now` is when the start arrived.
  void Add(Micros start, Micros now);
  // Whether more starts that arrived with the last would change nothing.
  bool sated() const { return IsResting(heard_at_) && !on_trial(); }

  // Recent starts have ruled out every suspicion.
  bool fine() const;
  // Unlike !fine(), this waits for enough starts to be sure.
  bool coarse() const { return gaps_ >= kEnoughGaps && !fine(); }
  Micros last_heard() const { return heard_at_; }

  // The first starts come before there can be a verdict. They may be kept as timed, if the spans that
  // MayHaveMistimed names are untimed when they are sealed.
  bool on_trial() const { return heard_at_ - first_heard_at_ < kSpanLength; }
  bool MayHaveMistimed(SpanId span) const {
    return SpanOf(earliest_on_trial_) <= span && span <= SpanOf(latest_on_trial_) && !fine();
  }

 private:
  static constexpr uint64_t kEnoughGaps = 32;
  static constexpr Micros kRest = 100 * kMillisecond;
  // In ticks a second. Most other coarse steps are multiples of one of these.
  static constexpr std::array<double, 6> kRates = {500, 1000.0 / 3, 300, 200, 128, 64};

  struct RuledOut {
    uint64_t gap = 0;  // 0 if it never was
    Micros at = 0;
  };

  bool IsResting(Micros now) const { return now < rest_until_ && rest_until_ - now <= kRest; }

  // One for each rate. The last is that the fractions of a second are in too small a unit.
  std::array<RuledOut, kRates.size() + 1> suspicions_;
  Micros last_start_ = 0;
  Micros first_heard_at_ = 0;
  Micros heard_at_ = 0;
  Micros earliest_on_trial_ = 0;
  Micros latest_on_trial_ = 0;
  Micros rest_until_ = 0;
  uint64_t gaps_ = 0;
};

}  // namespace ripplemap::netflow

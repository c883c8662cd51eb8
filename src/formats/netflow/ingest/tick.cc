#include "formats/netflow/ingest/tick.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ripplemap::netflow {
namespace {

// A busy exporter can send many starts in a row that fit a suspicion by chance, but not for this long.
constexpr Micros kEnoughTime = 2 * kSecond;
// A count of nanoseconds, written where a binary fraction belongs, stays under 233 ms. Coarser units stay
// lower.
constexpr Micros kMostMisscaled = 250 * kMillisecond;
// Starts that are cut to whole milliseconds put a gap up to this far from a whole number of ticks.
constexpr double kRoundingUs = 990;

}  // namespace

void TickMeter::Add(Micros start, Micros now) {
  if (std::exchange(heard_at_, now) == 0) {
    first_heard_at_ = now;
    earliest_on_trial_ = start;
  }
  if (on_trial()) {
    earliest_on_trial_ = std::min(earliest_on_trial_, start);
    latest_on_trial_ = std::max(latest_on_trial_, start);
  }
  if (IsResting(now)) return;
  if (std::abs(start - last_start_) < kFine / 2) return;
  const Micros previous = std::exchange(last_start_, start);
  ++gaps_;
  const RuledOut here{.gap = gaps_, .at = now};
  if (start % kSecond >= kMostMisscaled) suspicions_.back() = here;
  if (previous == 0) return;
  // Rounded, since a clock of 2 ms is as coarse with a few microseconds of noise on top.
  const double gap = std::round(static_cast<double>(start - previous) / kFine) * kFine;
  for (size_t i = 0; i < kRates.size(); ++i) {
    const double tick = kSecond / kRates[i];
    if (std::abs(gap - std::rint(gap / tick) * tick) > kRoundingUs) suspicions_[i] = here;
  }
  if (std::ranges::all_of(suspicions_, [&](const RuledOut& last) { return last.at == now; }))
    rest_until_ = now + kRest;
}

bool TickMeter::fine() const {
  return std::ranges::all_of(suspicions_, [&](const RuledOut& last) {
    return last.gap != 0 && (gaps_ - last.gap < kEnoughGaps || heard_at_ - last.at < kEnoughTime);
  });
}

}  // namespace ripplemap::netflow

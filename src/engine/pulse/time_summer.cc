#include "engine/pulse/time_summer.h"

#include <algorithm>

namespace ripplemap {
namespace {

constexpr float kFade = 0.99;  // for each span
constexpr float kFewest = 3;
constexpr float kLongestOverMean = 4;
constexpr float kOverdueUs = 500'000;

}  // namespace

void TimeSummer::Add(const Channel& channel, std::span<const Exchange> exchanges, Offset first_slot_at,
                     std::span<SlotSum, kSlotsPerSpan> slots, StreamTotals& totals) {
  for (const Channel::Peer& peer : channel.peers) {
    totals.turns += static_cast<float>(peer.requests);
    totals.extra_turns += static_cast<float>(peer.extra_turns);
  }
  const auto slot_of = [&](float time) {
    return std::clamp(static_cast<int>((time - static_cast<float>(first_slot_at)) / kSlotUs), 0,
                      kSlotsPerSpan - 1);
  };
  for (const Exchange& exchange : exchanges) {
    if (exchange.end == Exchange::kNever) {
      totals.overdue_turns +=
          exchange.start + kOverdueUs < static_cast<float>(channel.recorded_until) ? 1 : 0;
      continue;
    }
    const float ms = std::max(exchange.end - exchange.start, 0.F) / kMillisecond;
    ++count_;
    sum_ms_ += ms;
    if (!mean_ms_) continue;
    ++totals.timed_turns;
    const float excess = ms - *mean_ms_;
    // However overlapping requests are paired with their replies, the sum of their times is the same. But
    // this reply may be that of an earlier one, and so have met an earlier hold.
    const float longest_us = kLongestOverMean * *mean_ms_ * kMillisecond + static_cast<float>(kSlotUs);
    const int first =
        slot_of(std::min(exchange.start, std::max(exchange.busy_since, exchange.end - longest_us)));
    slots[first].begun += excess;
    for (int slot = slot_of(exchange.end); slot > first; --slot) slots[slot].carried += excess;
  }
}

void TimeSummer::EndSpan() {
  if (count_ < kFewest) return;
  mean_ms_ = sum_ms_ / count_;
  count_ *= kFade;
  sum_ms_ *= kFade;
}

}  // namespace ripplemap

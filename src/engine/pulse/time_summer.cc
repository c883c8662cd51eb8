#include "engine/pulse/time_summer.h"

#include <absl/container/flat_hash_set.h>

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
  // Headers or TLS tickets can come ahead of the message that the client waits for.
  std::vector<bool> ends_exchange(channel.replies.size());
  for (const Exchange& exchange : exchanges) {
    if (exchange.reply != Exchange::kNoReply) ends_exchange[exchange.reply] = true;
  }
  absl::flat_hash_set<std::pair<uint16_t, uint16_t>> answered;
  for (size_t i = 0; i < channel.replies.size(); ++i) {
    const std::pair connection(channel.replies[i].peer, channel.replies[i].connection);
    if (ends_exchange[i]) {
      answered.insert(connection);
    } else if (answered.contains(connection)) {
      ++totals.overdue_turns;
    }
  }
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

#include "engine/pulse/time_summer.h"

#include <algorithm>
#include <bit>

namespace ripplemap {
namespace {

constexpr float kFade = 0.99;  // for each span
constexpr float kFewest = 3;
constexpr float kSlowest = 0.03;  // the share that may be cut short

// Two to an octave, of the time plus this.
constexpr float kKneeMs = 0.25;
size_t BinOf(float ms) { return (std::bit_cast<int>(1 + ms / kKneeMs) - std::bit_cast<int>(1.F)) >> 22; }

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
      ++totals.unanswered_turns;
      continue;
    }
    const float ms = std::max(exchange.end - exchange.start, 0.F) / kMillisecond;
    Bin& bin = bins_[std::min(BinOf(ms), bins_.size() - 1)];
    ++bin.count;
    bin.ms += ms;
    if (longest_ms_ == 0) continue;
    ++totals.timed_turns;
    const float excess = std::min(ms, longest_ms_) - mean_ms_;
    // However overlapping requests are paired with their replies, the sum of their times is the same. But
    // this reply may be that of an earlier one, and so have met an earlier hold.
    const float earliest = std::max(exchange.busy_since, exchange.end - longest_ms_ * kMillisecond);
    const int first = slot_of(std::min(exchange.start, earliest));
    slots[first].begun += excess;
    for (int slot = slot_of(exchange.end); slot > first; --slot) slots[slot].carried += excess;
  }
}

void TimeSummer::EndSpan() {
  float count = 0;
  for (const Bin& bin : bins_) count += bin.count;
  if (count < kFewest) return;
  auto slow = bins_.rbegin();
  for (float slower = slow->count; slower <= kSlowest * count; slower += slow->count) ++slow;
  // One slot's holds add at most its own length, and a hold.
  longest_ms_ = slow->ms / slow->count + static_cast<float>((kSlotUs + kPulseHoldUs) / kMillisecond);
  mean_ms_ = 0;
  for (Bin& bin : bins_) {
    mean_ms_ += std::min(bin.ms, bin.count * longest_ms_) / count;
    bin = {kFade * bin.count, kFade * bin.ms};
  }
}

}  // namespace ripplemap

#include "engine/pulse/slots.h"

#include <algorithm>

namespace ripplemap {
namespace {

// A test reads the slots on both sides, and must see every request that a pulse can have moved into them.
constexpr uint16_t kFirstTrialSlot = 2;
constexpr uint16_t kLastTrialSlot = kSlotsPerSpan - 2;

}  // namespace

SlotSum& SlotSum::operator+=(const SlotSum& other) {
  weight += other.weight;
  score += other.score;
  late += other.late;
  arrived_excess += other.arrived_excess;
  earlier_excess += other.earlier_excess;
  return *this;
}

SlotSums& SlotSums::operator+=(const SlotSums& other) {
  for (size_t slot = 0; slot < slots.size(); ++slot) slots[slot] += other.slots[slot];
  requests += other.requests;
  timed += other.timed;
  full_shift += other.full_shift;
  explicable += other.explicable;
  return *this;
}

PulseTrials TrialsOf(std::span<const PulseLog* const> logs) {
  if (logs.empty() || std::ranges::count(logs, nullptr) > 0) return {};
  PulseTrials trials;
  uint32_t coin_id = 0;
  std::bitset<kSlotsPerSpan> tried;
  std::array<PulseTrials::Slot, kSlotsPerSpan> slots{};
  for (const PulseLog* log : logs) {
    trials.requests += log->requests;
    trials.costs += log->costs;
    if (log->odds == 0) continue;
    if (log->coin_id == kMixedCoins) return {};
    if (trials.odds != 0 && (log->odds != trials.odds || log->coin_id != coin_id)) return {};
    coin_id = log->coin_id;
    trials.odds = log->odds;
    tried |= log->took_part;
    for (const PulseLog::Mark& mark : log->marks) {
      PulseTrials::Slot& slot = slots.at(mark.slot);
      slot.marked = true;
      slot.requests += static_cast<float>(mark.requests);
      slot.held += static_cast<float>(mark.held);
      slot.held_ms += static_cast<float>(mark.held_us) / kMillisecond;
    }
  }
  for (uint16_t slot = kFirstTrialSlot; slot <= kLastTrialSlot; ++slot) {
    slots[slot].slot = slot;
    if (tried[slot]) trials.slots.push_back(slots[slot]);
  }
  return trials;
}

}  // namespace ripplemap

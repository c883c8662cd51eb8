#include "engine/pulse/slots.h"

#include <algorithm>
#include <iterator>

namespace ripplemap {
namespace {

// A test reads the slots on both sides, and must see every request that a pulse can have moved into them.
constexpr uint16_t kFirstTrialSlot = 2;
constexpr uint16_t kLastTrialSlot = kSlotsPerSpan - 2;

// Both lists are sorted by `key`. Items with the same key become one, by `add`.
template <typename Item>
void Merge(std::vector<Item>& into, const std::vector<Item>& others, auto key, auto add) {
  std::vector<Item> merged;
  merged.reserve(into.size() + others.size());
  auto own = into.begin();
  for (const Item& other : others) {
    for (; own != into.end() && (*own).*key <= other.*key; ++own) merged.push_back(std::move(*own));
    if (!merged.empty() && merged.back().*key == other.*key) {
      add(merged.back(), other);
    } else {
      merged.push_back(other);
    }
  }
  std::move(own, into.end(), std::back_inserter(merged));
  into = std::move(merged);
}

}  // namespace

SlotSum& SlotSum::operator+=(const SlotSum& other) { return *this = Added(*this, other); }
StreamTotals& StreamTotals::operator+=(const StreamTotals& other) { return *this = Added(*this, other); }

SlotSums& SlotSums::operator+=(const SlotSums& other) {
  using Slot = std::pair<uint8_t, SlotSum>;
  requests += other.requests;
  timed += other.timed;
  untimed_calls |= other.untimed_calls;
  uncounted_requests |= other.uncounted_requests;
  untimed_pools |= other.untimed_pools;
  Merge(streams, other.streams, &CallStream::callee, [](CallStream& stream, const CallStream& more) {
    stream.totals += more.totals;
    Merge(stream.slots, more.slots, &Slot::first,
          [](Slot& slot, const Slot& same) { slot.second += same.second; });
  });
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
    if (!tried[slot]) continue;
    trials.slots.push_back(slots[slot]);
    trials.tried[slot] = true;
    trials.marked[slot] = slots[slot].marked;
  }
  return trials;
}

}  // namespace ripplemap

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
  if (std::ranges::equal(into, others, {}, key, key)) {
    for (size_t i = 0; i < into.size(); ++i) add(into[i], others[i]);
    return;
  }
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
  Merge(streams, other.streams, &CallStream::callee, [](CallStream& stream, const CallStream& more) {
    stream.totals += more.totals;
    Merge(stream.slots, more.slots, &Slot::first,
          [](Slot& slot, const Slot& same) { slot.second += same.second; });
  });
  return *this;
}

std::optional<PulseLog> JoinLogs(std::span<const PulseLog* const> logs) {
  if (logs.empty() || std::ranges::count(logs, nullptr) > 0) return std::nullopt;
  PulseLog joined;
  for (const PulseLog* log : logs) {
    joined.requests += log->requests;
    joined.costs += log->costs;
    if (log->odds == 0) continue;
    if (log->coin_id == kMixedCoins) return std::nullopt;
    if (joined.odds != 0 && (log->odds != joined.odds || log->coin_id != joined.coin_id)) return std::nullopt;
    joined.coin_id = log->coin_id;
    joined.odds = log->odds;
    joined.took_part |= log->took_part;
    Merge(joined.marks, log->marks, &PulseLog::Mark::slot,
          [](PulseLog::Mark& mark, const PulseLog::Mark& same) {
            mark.requests += same.requests;
            mark.held += same.held;
            mark.held_us += same.held_us;
          });
  }
  return joined;
}

PulseTrials TrialsOf(std::span<const PulseLog* const> logs) {
  const std::optional<PulseLog> log = JoinLogs(logs);
  if (!log) return {};
  PulseTrials trials{.odds = log->odds, .requests = static_cast<double>(log->requests), .costs = log->costs};
  const std::bitset<kSlotsPerSpan>& tried = log->took_part;
  if (tried.none()) return trials;
  std::array<PulseTrials::Slot, kSlotsPerSpan> slots{};
  for (const PulseLog::Mark& mark : log->marks) {
    PulseTrials::Slot& slot = slots.at(mark.slot);
    slot.marked = true;
    slot.requests += static_cast<float>(mark.requests);
    slot.held += static_cast<float>(mark.held);
    slot.held_ms += static_cast<float>(mark.held_us) / kMillisecond;
  }
  trials.slots.reserve(tried.count());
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

#include "roles/agent/swap_log.h"

#include "roles/agent/kernel/wire_address.h"

namespace ripplemap {
namespace {

// A hold that runs its course is timed as no shorter than it was meant to be, less this.
constexpr Micros kHoldError = 125;

Micros MicrosOf(uint64_t time_ns) { return static_cast<Micros>(time_ns / kNanosPerMicro); }

}  // namespace

void SwapLog::Entry::NoteMiss(uint64_t time_ns, Micros shortfall) {
  const Micros after = std::max<Micros>(MicrosOf(time_ns) - MicrosOf(asked_ns), 1);
  name.missed_after = name.missed_after == 0 ? after : std::min(name.missed_after, after);
  name.shortfall = std::max(name.shortfall, shortfall);
}

void SwapLog::Add(const Event& event, uint64_t start_ns, const ClockReading& clocks) {
  const Endpoints ends = FromWire(event.tuple);
  if (event.kind != kEventRequest) {
    const auto owed = owed_.find(ends);
    if (owed == owed_.end()) return;
    Entry& entry = spans_.at(owed->second.span).at(owed->second.index);
    if (event.kind == kEventLateAnswer) return entry.NoteMiss(event.time_ns, event.detail);
    entry.held_ns = event.time_ns;
    return;
  }
  const SpanId span = clocks.SpanAt(event.time_ns);
  std::vector<Entry>& entries = spans_[span];
  if (event.marked == 0 && entries.size() >= kMostSamples) return;
  const Micros at = MicrosOf(event.time_ns);
  const Micros handshake = start_ns == 0 ? 0 : std::max<Micros>(at - MicrosOf(start_ns), 1);
  ReplyRecord record = {.ends = ends,
                        .start = at - handshake + clocks.wall_offset,
                        .reply_after_us = static_cast<uint32_t>(std::min<Micros>(handshake, UINT32_MAX)),
                        .swap = true};
  if (event.marked != 0)
    record.coin = {.odds = kOddsOfSwap, .hold_us = event.hold_us, .marked = event.on_answer == 0};
  if (event.on_answer != 0) owed_[ends] = {span, entries.size()};
  entries.push_back({.record = record, .asked_ns = event.time_ns, .name = {.turn = event.swap_turn}});
}

std::vector<ReplyRecord> SwapLog::Take(SpanId span, absl::FunctionRef<uint16_t(uint64_t)> held_us) {
  std::vector<ReplyRecord> records;
  for (Entry& entry : spans_[span]) {
    Coin& coin = entry.record.coin;
    if (coin.marked) coin.held_us = held_us(entry.asked_ns);
    const Micros shortfall = entry.held_ns == 0 ? 0 : coin.hold_us - held_us(entry.held_ns);
    if (shortfall > kHoldError) entry.NoteMiss(entry.held_ns, shortfall);
    entry.record.name = entry.name.Pack();
    records.push_back(entry.record);
  }
  spans_.erase(spans_.begin(), spans_.upper_bound(span));
  std::erase_if(owed_, [span](const auto& owed) { return owed.second.span <= span; });
  return records;
}

}  // namespace ripplemap

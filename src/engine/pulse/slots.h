// What passes between the parts of the pulse experiment, each for one span.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <vector>

#include "engine/pulse/coin.h"
#include "engine/span/host_span.h"

namespace ripplemap {

static_assert(kPulseSpanUs == kSpanLength);
inline constexpr double kSlotUs = double{kSpanLength} / int{kSlotsPerSpan};
inline constexpr double kPulseHoldUs = kShortestPulseHoldUs + kPulseHoldStepUs;  // on average

// What pulses cost, beside what the budget allows.
struct PulseCosts {
  double earned = 0;   // holds that the budget allows
  double slots = 0;    // that had a request
  double marks = 0;    // those of them that were marked trials
  double charged = 0;  // holds that those were counted as

  PulseCosts& operator+=(const PulseCosts& other) {
    return *this = {earned + other.earned, slots + other.slots, marks + other.marks, charged + other.charged};
  }
};

// In place of a PulseLog::coin_id, if its order changed within the span.
inline constexpr uint32_t kMixedCoins = UINT32_MAX;

// What one instance's injector did.
struct PulseLog {
  struct Mark {
    uint16_t slot = 0;
    uint32_t requests = 0;  // that came in it
    uint32_t held = 0;      // of those
    uint32_t held_us = 0;   // over all of them
  };
  uint16_t odds = 0;
  uint32_t coin_id = 0;   // the same at instances that flip the same coins
  uint32_t requests = 0;  // without the turns of handshakes
  PulseCosts costs;
  std::bitset<kSlotsPerSpan> took_part;
  std::vector<Mark> marks;  // by rising slot
};

// What one instance served, as far as its channels were recorded.
struct Served {
  Sensor sensor = Sensor::kConnections;
  // Its trials are all the holds on its requests.
  Channel channel;
  PulseLog log;
  Offset first_slot_at = 0;
  std::vector<const Channel*> calls;  // the host's outbound channels that may be its own
  bool untimed_calls = false;         // it may have made others, which have no messages
};

// The requests of one service that were open in one slot. The sums of its instances add.
struct SlotSum {
  // In these, a request counts by the share of its time that lies in the slot.
  float weight = 0;
  float score = 0;  // which is 0 on average
  float late = 0;   // the scores of those that look late, which are never negative
  // Milliseconds over the usual latency, of those that arrived in the slot, and of those that came earlier.
  float arrived_excess = 0;
  float earlier_excess = 0;

  SlotSum& operator+=(const SlotSum& other);
};

struct SlotSums {
  std::array<SlotSum, kSlotsPerSpan> slots{};
  double requests = 0;    // without the turns of handshakes
  double timed = 0;       // those of them that are in the sums
  double full_shift = 0;  // what the scores would gain if each request took a hold longer
  // The most that the scores could gain without a dependency, if every slot were marked.
  double explicable = 0;

  SlotSums& operator+=(const SlotSums& other);
};

// One service's trials.
struct PulseTrials {
  struct Slot {
    uint16_t slot = 0;
    bool marked = false;
    // These can depend on the coin, so only estimates of the gain read them.
    float requests = 0;  // at the instances that took part
    float held = 0;
    float held_ms = 0;
  };
  uint16_t odds = 0;
  double requests = 0;
  PulseCosts costs;  // of all its instances
  std::vector<Slot> slots;

  double chance() const { return odds / double{kPulseOddsScale}; }
};

// `logs` has one entry for each of the service's instances, which is null if its span is incomplete. A hold
// at one instance can move a request at another, so only all of them together tell which slots were trials.
// There are none if a log is missing, or if the logs disagree.
PulseTrials TrialsOf(std::span<const PulseLog* const> logs);

}  // namespace ripplemap

// What passes between the parts of the pulse experiment, each for one span.
#pragma once

#include <array>
#include <bit>
#include <bitset>
#include <cstdint>
#include <optional>
#include <utility>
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
  double singles = 0;  // holds of the single trials that don't yield to pulses
  double instances = 0;
  double busy = 0;  // those of them that are about too busy for odds above their budget

  PulseCosts& operator+=(const PulseCosts& other) {
    return *this = {earned + other.earned,   slots + other.slots,     marks + other.marks,
                    charged + other.charged, singles + other.singles, instances + other.instances,
                    busy + other.busy};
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
  SpanId span = 0;
  // Its trials are all the holds on its requests.
  Channel channel;
  PulseLog log;
  Offset first_slot_at = 0;
  std::vector<const Channel*> calls;  // the host's outbound channels that may be its own
  bool untimed_calls = false;         // it may have made others, which have no messages
};

// The remainders, as in remainders.h, whose calls were under way in one slot. Each counts by the share of its
// call that lies in the slot.
struct SlotSum {
  float weight = 0;
  float score = 0;   // which is 0 on average
  float excess = 0;  // milliseconds over the usual remainder
  float slower = 0;  // and over the usual time of the call itself
  float later = 0;   // and of the later calls that were taken off
  // Milliseconds over the usual time of all calls, each in full, whether or not they have remainders.
  float begun = 0;    // those that began in the slot
  float carried = 0;  // and those that were under way when it began

  SlotSum& operator+=(const SlotSum& other);
};

// Sums over the same remainders, whatever their slots.
struct StreamTotals {
  float weight = 0;
  float full_shift = 0;  // what the scores would gain if each remainder took a hold longer
  float unmetered = 0;   // of whole latencies: the turns, if QueueMeter couldn't tell how they queue
  // For the gain. Each of these is at most `weight`, and less where the remainders...
  float sure = 0;      // may belong to other requests,
  float focused = 0;   // are spread over slots,
  float in_time = 0;   // end before their calls,
  float unshared = 0;  // or count in other streams too.
  // Calls that came right after a reply from the same callee, and have no remainder of their own.
  float repeated = 0;   // on another connection
  float continued = 0;  // on the same one, as after a handshake
  // All of the span's calls, as in Channel::Peer, and those of them that are in `begun` or whose end is
  // unknown, as they long went without a reply or had more than one.
  float turns = 0;
  float extra_turns = 0;
  float timed_turns = 0;
  float overdue_turns = 0;
  float unawaited_turns = 0;  // as in unawaited.h
  float most_waits = 0;       // the calls, each times the requests that may have waited for it. Of whole
  // latencies: the turns, times QueueMeter::Measured()
  float shown_requests = 0;  // of whole latencies: those whose answers are shown to be such
  float bypassed_turns = 0;  // as in bypasses.h

  StreamTotals& operator+=(const StreamTotals& other);
};

// What follows a service's calls to one callee.
struct CallStream {
  // The stream of kNoService has whole latencies, as if each request were one long call.
  ServiceId callee = kNoService;
  StreamTotals totals;
  std::vector<std::pair<uint8_t, SlotSum>> slots;  // those that have any, in order
};

// The sums of a service's instances add.
struct SlotSums {
  double requests = 0;              // without the turns of handshakes
  double timed = 0;                 // those of them that are in the sums
  bool untimed_calls = false;       // as in Served
  std::vector<CallStream> streams;  // by rising callee

  SlotSums& operator+=(const SlotSums& other);
};

// For a struct of floats and nothing else.
template <typename Sums>
using FloatsOf = std::array<float, sizeof(Sums) / sizeof(float)>;

// For a struct of such numbers and nothing else.
template <typename Number = float, typename Sums>
Sums Added(const Sums& one, const Sums& other, Number times = 1) {
  using Numbers = std::array<Number, sizeof(Sums) / sizeof(Number)>;
  auto sum = std::bit_cast<Numbers>(one);
  const auto more = std::bit_cast<Numbers>(other);
  for (size_t i = 0; i < sum.size(); ++i) sum[i] += times * more[i];
  return std::bit_cast<Sums>(sum);
}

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
  // These three are as turnout.h finds them.
  double turnout = 1;
  double absent = 0;         // the requests of instances that seldom take part
  double least_turnout = 1;  // of the others
  PulseCosts costs;          // of all its instances
  std::vector<Slot> slots;
  std::bitset<kSlotsPerSpan> tried;  // the same slots, by number
  std::bitset<kSlotsPerSpan> marked;

  double chance() const { return odds / double{kPulseOddsScale}; }
};

// `logs` has one entry for each of the service's instances, which is null if its span is incomplete. A hold
// at one instance can move a request at another, so only all of them together tell which slots were trials.
// There are none if a log is missing, or if the logs disagree.
PulseTrials TrialsOf(std::span<const PulseLog* const> logs);
// One log that gives the same trials, if there can be any.
std::optional<PulseLog> JoinLogs(std::span<const PulseLog* const> logs);

}  // namespace ripplemap

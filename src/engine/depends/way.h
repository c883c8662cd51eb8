#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <vector>

#include "engine/depends/sequels.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// One call's reply, followed up through the answers that it may have held up. Each step is one service's
// reply to the next. A step's bet counts towards the chain only if all the other steps passed it, so every
// step is tested by its own coin, on the very requests that run from end to end.
struct Way {
  static constexpr size_t kMostSteps = 7;
  using Chain = absl::InlinedVector<ServiceId, kMostSteps>;

  Chain chain;  // the services that sent the replies, from the bottom
  absl::InlinedVector<StepBet, kMostSteps> bets;
  uint32_t stops = 0;     // a bit for each step that did not pass it
  bool linked = true;     // at every step
  bool absorbed = false;  // at some step, by the habit of its kind
  uint32_t answer = 0;    // the name of the last
  Offset reach = StepBets::kEndless;

  void Add(ServiceId callee, StepBet bet, bool passes);
  // Whether that step's bet counts.
  bool Tests(size_t step) const { return bets[step].odds != 0 && (stops & ~(1U << step)) == 0; }
  // Whether a further step could add to any count or bet.
  bool GoesOn() const;
};

// All of `ways` must have the same chain.
void PackWays(std::span<const Way> ways, pb::Relay::Ways& packed);
// Returns none if they are malformed.
std::vector<Way> UnpackWays(const pb::Relay::Ways& packed, size_t service_count);

}  // namespace ripplemap

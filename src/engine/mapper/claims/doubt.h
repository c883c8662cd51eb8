// A published claim is in doubt if it may rest on a wrong name or an unsound rule. It is then tested again,
// and leaves if that test fails. Time alone is weak evidence of failure, since hosts that rest make no holds.
#pragma once

#include <cstdint>

#include "engine/mapper/claims/claims.h"
#include "engine/stats/tally.h"

namespace ripplemap {

// The new test of a claim in doubt. For a chain, that of its weakest step.
struct Retest {
  uint64_t marks = 0;  // that were bet on
  double statistic = 0;

  void CountMarks(const Tally& tally);
};

// Whether the claim should leave as unconfirmed. Its `retested_for` is the time in which it could be tested.
bool HasFailed(const Claim& doubted, const Retest& retest);

}  // namespace ripplemap

#include "engine/mapper/claims/doubt.h"

#include <algorithm>

namespace ripplemap {
namespace {

constexpr double kClearGain = 2;
// A true wait is proved in 8 to 20 marks, and is clearly ahead after a few.
constexpr uint64_t kMarksToFail = 20;

// Twice the time of its proof would bring hundreds of calls.
Micros LeastTime(const Claim& claim, bool is_call) {
  if (claim.proof_took() == 0) return is_call ? 6 * kHour : kHour;
  return std::clamp(2 * claim.proof_took(), is_call ? 10 * kMinute : kHour, kDay);
}

}  // namespace

void Retest::CountMarks(const Tally& tally) {
  for (const Tally::Entry& entry : tally.entries())
    marks += entry.marked() && entry.level() != 0 ? entry.count : 0;
}

bool HasFailed(const Claim& doubted, const Retest& retest) {
  const bool is_call = KindOf(doubted.key()) == ClaimKind::kCalls;
  if (retest.statistic > kClearGain || doubted.retested_for() < LeastTime(doubted, is_call)) return false;
  // A call needs no hold to be cleared: it is enough that its caller's own process is seen to make it.
  return is_call || retest.marks >= kMarksToFail || doubted.retested_for() >= kDay;
}

}  // namespace ripplemap

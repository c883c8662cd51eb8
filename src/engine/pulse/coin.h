// A service's coin for each slot. Plain C, like budget/budget.h. pulser.h decides who takes part.
#pragma once

#include "engine/budget/budget.h"
#include "engine/budget/siphash.h"

enum {
  kPulseSpanUs = 5000000,
  // A slot lasts 20.08 ms, so no timer with a round period keeps its place in the slots.
  kSlotsPerSpan = 249,
  kPulseOddsScale = 65536,
  // A marked slot has one of these lengths of hold, so that no tick can be in step with all of them.
  kShortestPulseHoldUs = 2250,
  kPulseHoldStepUs = 250,
  kPulseHoldChoices = 3,
};

// The same at all instances of a service.
struct PulseRule {
  uint64_t secret[2];
  uint32_t service;
  uint32_t odds;  // of a mark, in 1/65536; 0 for no pulses
  // The coins don't depend on the rest.
  uint64_t from_span;
  uint32_t budget_ppm;     // as in TrialRule
  uint32_t rival_ppm;      // the lowest of the instance's single trials that don't yield, or 0 if it has none
  uint32_t share_percent;  // of the budget, that comes before those
  uint32_t coin_id;        // tells rules with other coins apart, and gives none away
  bool only_if_quiet;      // the odds are above the budget's share: see kQuietRequests
};

// Counted from the Unix epoch.
RIPPLE_INLINE uint64_t SlotOf(uint64_t wall_us) {
  return wall_us / kPulseSpanUs * kSlotsPerSpan + wall_us % kPulseSpanUs * kSlotsPerSpan / kPulseSpanUs;
}

// How long the slot's requests are held, or 0 for a sham. The odds are hashed too, so an instance that still
// has other odds flips another coin.
RIPPLE_INLINE uint32_t PulseHold(const struct PulseRule* rule, uint64_t slot) {
  const uint64_t words[2] = {slot, (uint64_t)rule->service << 32 | rule->odds};
  const uint64_t bits = SipHashWords(rule->secret[0], rule->secret[1], words, 2);
  if (bits % kPulseOddsScale >= rule->odds) return 0;
  return kShortestPulseHoldUs + (uint32_t)(bits >> 32) % kPulseHoldChoices * kPulseHoldStepUs;
}

// One instance's part in its service's pulses, for the BPF program and the simulator. Plain C, like
// budget/budget.h. For each request, with the account locked and advanced:
//
//   const struct PulseRule* rule = PulseRuleAt(&rules, slot);
//   if (PulserEnters(&pulser, slot)) PulserDecide(&pulser, rule, PulserCanPay(&pulser, rule, ...));
//   if (PulserMeets(&pulser, &connection, slot) != 0 && ConnectionIsRested(...)) PulserHolds(...);
#pragma once

#include "engine/budget/slot.h"
#include "engine/pulse/coin.h"

enum {
  kCrowdScale = 64,
  kCrowdMemorySlots = 16,

  kSpansPerMinute = (int)kBudgetMinuteUs / kPulseSpanUs,
  kFewHolds = 3,  // in a minute, of which pulses have no share
  kSpansOfShareSaved = 6,
  kHoldsForEachReserved = 8,
  // From this many connections in a slot, one that can't be held doesn't spoil it.
  kCrowdThatBearsALoss = 4,
};

// The last two orders of a plan. All-zero has no pulses.
struct PulseRules {
  struct PulseRule earlier;
  struct PulseRule latest;
};

// All-zero is a valid start.
struct Pulser {
  uint64_t slot;
  uint32_t hold_us;      // 0 unless it takes part and the slot is marked
  uint32_t crowd;        // the connections that have had a request in the slot
  uint32_t usual_crowd;  // the largest of late, times kCrowdScale
  uint32_t unused[2];    // they keep the layout that agents hand over
  uint32_t owed;         // holds of its share that it has yet to make, times kCrowdScale
  bool opens_span;       // the slot is the first that it has entered in its span
  bool takes_part;
};

// What an instance logs as it enters a slot.
struct SlotNote {
  uint32_t span;  // its low bits, which last until the year 2650
  uint32_t service;
  uint32_t coin_id;
  uint32_t requests;  // since its last note, without the turns of handshakes
  uint32_t budget;    // holds a minute, times kCrowdScale
  uint32_t singles;   // as Account::single_holds
  uint16_t slot;      // in its span
  uint16_t odds;
  bool nearly_busy;  // it has about kQuietRequests, or more
  bool opens_span;
  bool takes_part;
  bool marked;
};

RIPPLE_INLINE void NameSlot(const struct PulseRule* rule, uint64_t slot, struct SlotNote* note) {
  note->span = (uint32_t)(slot / kSlotsPerSpan);
  note->slot = (uint16_t)(slot % kSlotsPerSpan);
  note->service = rule->service;
}

RIPPLE_INLINE bool HasBegun(const struct PulseRule* rule, uint64_t slot) {
  return slot / kSlotsPerSpan >= rule->from_span;
}

RIPPLE_INLINE const struct PulseRule* PulseRuleAt(const struct PulseRules* rules, uint64_t slot) {
  return HasBegun(&rules->latest, slot) ? &rules->latest : &rules->earlier;
}

// Whether a request is its slot's first. If so, PulserDecide() must follow. After the clock is set back, a
// slot's coin is no longer fresh, so nothing is held until the clock has passed it again. A request that
// another CPU has overtaken is of the slot before, and changes nothing.
RIPPLE_INLINE bool PulserEnters(struct Pulser* pulser, uint64_t slot) {
  if (slot == pulser->slot || slot + 1 == pulser->slot) return false;
  pulser->hold_us = 0;
  pulser->takes_part = false;
  if (slot < pulser->slot) return false;
  pulser->opens_span = slot / kSlotsPerSpan != pulser->slot / kSlotsPerSpan;
  pulser->slot = slot;
  pulser->usual_crowd -= pulser->usual_crowd / kCrowdMemorySlots;
  if (pulser->usual_crowd < pulser->crowd * kCrowdScale) pulser->usual_crowd = pulser->crowd * kCrowdScale;
  pulser->crowd = 0;
  return true;
}

// Returns for how long the request should be held, or 0.
RIPPLE_INLINE uint32_t PulserMeets(struct Pulser* pulser, struct Connection* connection, uint64_t slot) {
  if (slot != pulser->slot) return 0;
  pulser->crowd += connection->slot != (uint32_t)slot;
  connection->slot = (uint32_t)slot;
  return pulser->hold_us;
}

// A host with late timers sits out some slots. All such hosts choose the same, so that the others are whole.
RIPPLE_INLINE bool SitsOut(const struct Injector* injector, uint64_t slot) {
  enum { kGoldenStep = 40503 };
  return slot * kGoldenStep % kTrialChanceScale < injector->slots_sat_out;
}

// Holds a minute, times kCrowdScale.
RIPPLE_INLINE uint32_t MinuteBudget(const struct PulseRule* rule, const struct Account* account) {
  return (uint32_t)((uint64_t)account->requests.in_window.seen * rule->budget_ppm * kCrowdScale /
                    kBudgetPpmScale);
}

// All that a slot has lately brought. Skipping a slot costs less than holding a part of it, unless the whole
// would take over a third of a minute's budget.
RIPPLE_INLINE uint32_t HoldsForSlot(const struct Pulser* pulser, uint32_t budget) {
  const uint32_t crowd = Least(pulser->usual_crowd, budget / 3) / kCrowdScale;
  return crowd > 1 ? crowd : 1;
}

// Whether the instance could hold the slot, of which `first` is the first request. It has no requests if it
// can't be held. Beyond its share, a pulse takes only what leaves its rivals a hold. This reads nothing that
// the slot's coin can move.
RIPPLE_INLINE bool PulserCanPay(const struct Pulser* pulser, const struct PulseRule* rule,
                                const struct Injector* injector, const struct Account* account,
                                struct BudgetTime now, struct Load first) {
  if (!HasBegun(rule, pulser->slot) ||
      (rule->only_if_quiet && account->requests.in_window.seen >= kQuietRequests) ||
      (first.requests == 0 && pulser->usual_crowd < kCrowdThatBearsALoss * kCrowdScale) ||
      !InjectorMayHold(injector, now.steady) || SitsOut(injector, pulser->slot) ||
      LongestHoldOn(injector) + kShortestPulseHoldUs < kLongestHoldUs + kShortestHoldUs) {
    return false;
  }
  const bool defers = rule->rival_ppm != 0 && pulser->owed < kCrowdScale;
  first.requests = first.messages = HoldsForSlot(pulser, MinuteBudget(rule, account)) + defers;
  return AccountCovers(account, now, defers ? rule->rival_ppm : rule->budget_ppm, first);
}

// The coin is read only here, so `can_pay` can't depend on it.
RIPPLE_INLINE void PulserDecide(struct Pulser* pulser, const struct PulseRule* rule, bool can_pay) {
  pulser->takes_part = can_pay && rule->odds != 0;
  pulser->hold_us = pulser->takes_part ? PulseHold(rule, pulser->slot) : 0;
}

// As SlotHoldRun().
RIPPLE_INLINE struct Ride PulserHolds(struct Pulser* pulser, struct Injector* injector,
                                      struct Account* account, int32_t* credit, struct BudgetTime now,
                                      const struct SlotHold* hold) {
  const struct Ride ride = SlotHoldRun(injector, account, credit, now, hold);
  if (ride.hold_us != 0) pulser->owed -= Least(pulser->owed, kCrowdScale);
  return ride;
}

// After PulserDecide(). While it is owed holds, it has single trials leave room for the next slots, since
// they would otherwise keep the account too full for any. The caller sets the note's `requests`.
RIPPLE_INLINE void PulserNote(struct Pulser* pulser, const struct PulseRule* rule, struct Account* account,
                              struct BudgetTime now, struct SlotNote* note) {
  const uint32_t budget = MinuteBudget(rule, account);
  const uint32_t for_slot = HoldsForSlot(pulser, budget);
  const uint32_t share =
      (budget - Least(budget, kFewHolds * kCrowdScale)) * rule->share_percent / (100 * kSpansPerMinute);
  if (pulser->opens_span)
    pulser->owed = Least(pulser->owed + share, kSpansOfShareSaved * share + for_slot * kCrowdScale);
  const uint32_t bearable = 1 + budget / (kHoldsForEachReserved * kCrowdScale);
  account->wanted = (uint16_t)Least(for_slot + Least(for_slot, bearable - 1), UINT16_MAX);
  account->reserved = pulser->owed >= kCrowdScale ? (uint16_t)Least(account->wanted, bearable) : 0;
  account->reserved_until = rule->odds != 0 ? now.steady + kPulseSpanUs : 0;
  NameSlot(rule, pulser->slot, note);
  note->coin_id = rule->coin_id;
  note->budget = budget;
  note->singles = account->single_holds;
  account->single_holds = 0;
  note->nearly_busy = account->requests.in_window.seen >= kQuietRequests - kQuietRequests / 16;
  note->odds = HasBegun(rule, pulser->slot) ? (uint16_t)rule->odds : 0;
  note->opens_span = pulser->opens_span;
  note->takes_part = pulser->takes_part;
  note->marked = pulser->hold_us != 0;
}

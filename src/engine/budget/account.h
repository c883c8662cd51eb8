// The hard counts that limit the holds of one instance: its budgets and its clients' credits.
// Plain C, like budget.h. All-zero is a valid start for each struct. The caller locks the account.
#pragma once

#include "engine/budget/budget.h"

enum {
  // No aiming: a client's credit earns 1 for each of its requests, and pays this for each that is held.
  kCreditPerHold = kBudgetPpmScale / kBudgetMaxPpm,
  // With the one that it may have in advance, that makes four holds in a row.
  kMaxCredit = 3 * kCreditPerHold,
  kResendDebt = 4 * kCreditPerHold,

  // One hold in this many is left unspent, for an observer whose 60 s don't end at a hold.
  kHoldsForEachSpare = 16,

  // Requests of under 16, 32, 64 or 128 bytes, longer ones, and messages that the server pushes unasked.
  kSmallestClassBytes = 16,
  kRequestClasses = 5,
  kPushClass = kRequestClasses,
};

// An amount of traffic, by each way of reading it. A request may take many messages, be one, or share one
// with others, so an instance has a budget in each unit.
struct Load {
  uint32_t requests;  // as ConnectionCounts() finds them
  uint32_t messages;
  uint32_t bytes;
  uint32_t size_class;  // of the requests. A simulator may leave it at 0, like `bytes`
};

struct Account {
  uint64_t calls_rested_at;  // see calls.h, like the next
  uint64_t latest_class;     // of the requests that it has earned from
  struct Budget requests;
  struct Budget messages;
  struct Budget bytes;
  // The requests again. Heartbeats are no requests, and as a rule they are short.
  struct Budget sizes[kPushClass + 1];
};

RIPPLE_INLINE uint32_t SizeClassOf(uint32_t bytes) {
  uint32_t size_class = 0;
  for (int i = 0; i + 1 < kRequestClasses; ++i) size_class += bytes >= (uint32_t)kSmallestClassBytes << i;
  return size_class;
}

RIPPLE_INLINE uint64_t SizeIndex(uint32_t size_class) { return IndexBelow(size_class, kPushClass + 1); }

// One load touches this many of the account's budgets.
enum { kBudgetsOfLoad = 4 };

// AccountAdvance() in steps, for a verifier that can't follow all four at once. The last must come last.
RIPPLE_INLINE void AccountAdvanceOne(struct Account* account, struct BudgetTime now, uint32_t size_class,
                                     uint32_t step) {
  BudgetAdvance(step == 0   ? &account->requests
                : step == 1 ? &account->messages
                : step == 2 ? &account->bytes
                            : &account->sizes[SizeIndex(size_class)],
                now);
}

RIPPLE_INLINE bool AccountIsAdvanced(const struct Account* account, struct BudgetTime now,
                                     uint32_t size_class) {
  return BudgetIsAdvanced(&account->sizes[SizeIndex(size_class)], now);
}

// Must come before the other functions that take an account and a load of this class, if time has passed.
RIPPLE_INLINE void AccountAdvance(struct Account* account, struct BudgetTime now, uint32_t size_class) {
  if (AccountIsAdvanced(account, now, size_class)) return;
  for (uint32_t step = 0; step < kBudgetsOfLoad; ++step) AccountAdvanceOne(account, now, size_class, step);
}

RIPPLE_INLINE void CreditEarn(int32_t* credit, uint32_t requests) {
  const int64_t sum = (int64_t)*credit + requests;
  *credit = sum < kMaxCredit ? (int32_t)sum : (int32_t)kMaxCredit;
}

// A client may have one hold in advance.
RIPPLE_INLINE bool CreditCovers(int32_t credit, uint32_t requests) {
  return requests == 0 || credit >= ((int64_t)requests - 1) * kCreditPerHold;
}

RIPPLE_INLINE void CreditCharge(int32_t* credit, uint32_t requests) {
  *credit -= (int32_t)requests * kCreditPerHold;
}

// For a reply whose last packet had to be sent again. Its client acknowledges late, as one that is short of
// CPU does, and any hold would make that likelier. So it is left alone for its next 200 requests.
RIPPLE_INLINE void CreditNoteResend(int32_t* credit) {
  if (*credit > -kResendDebt) *credit = -kResendDebt;
}

// For new traffic with the client address whose credit is given. A push is none of the instance's requests,
// so it adds only to the counts that are its own. To hold it costs as much as to hold a request.
RIPPLE_INLINE void AccountEarn(struct Account* account, int32_t* credit, struct BudgetTime now,
                               struct Load load) {
  CreditEarn(credit, load.requests);
  BudgetEarn(&account->sizes[SizeIndex(load.size_class)], now, load.requests);
  if (load.size_class == kPushClass) return;
  if (load.requests != 0) account->latest_class = load.size_class;
  BudgetEarn(&account->requests, now, load.requests);
  BudgetEarn(&account->messages, now, load.messages);
  BudgetEarn(&account->bytes, now, load.bytes);
}

RIPPLE_INLINE bool CountsLeaveSpare(struct BudgetCounts counts, uint32_t ppm, uint32_t more) {
  return BudgetCountsCover(counts, Least(ppm, kBudgetMaxPpm),
                           more + (counts.held + more) / (kHoldsForEachSpare + 1));
}

RIPPLE_INLINE bool AccountCovers(const struct Account* account, struct BudgetTime now, uint32_t ppm,
                                 struct Load load) {
  return CountsLeaveSpare(account->requests.in_minute, ppm, load.requests) &&
         CountsLeaveSpare(account->requests.in_window, ppm, load.requests) &&
         BudgetCovers(&account->messages, now, ppm, load.messages) &&
         BudgetCovers(&account->bytes, now, ppm, load.bytes) &&
         BudgetCovers(&account->sizes[SizeIndex(load.size_class)], now, ppm, load.requests);
}

// For what was held, or waited behind something that was.
RIPPLE_INLINE void AccountCharge(struct Account* account, int32_t* credit, struct Load load) {
  BudgetCharge(&account->requests, load.requests);
  BudgetCharge(&account->messages, load.messages);
  BudgetCharge(&account->bytes, load.bytes);
  BudgetCharge(&account->sizes[SizeIndex(load.size_class)], load.requests);
  CreditCharge(credit, load.requests);
}

// Returns whether the load may be delayed, and if so charges for it.
RIPPLE_INLINE bool AccountPays(struct Account* account, int32_t* credit, struct BudgetTime now, uint32_t ppm,
                               struct Load cost) {
  if (!AccountCovers(account, now, ppm, cost) || !CreditCovers(*credit, cost.requests)) return false;
  AccountCharge(account, credit, cost);
  return true;
}

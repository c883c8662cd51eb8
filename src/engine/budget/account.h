// All that limits the holds of one instance: its budgets, its clients' credits, and its unanswered requests.
// Plain C, like budget.h. All-zero is a valid start for each struct. The caller locks the account.
#pragma once

#include "engine/budget/budget.h"

enum {
  // No aiming: a client's credit earns 1 for each of its requests, and pays this for each that is held.
  kCreditPerHold = kBudgetPpmScale / kBudgetMaxPpm,
  kMaxCredit = 4 * kCreditPerHold,

  // Holds on an instance's own calls are at least this far apart, because a reply's first bytes may not be
  // its last.
  kCallSpacingUs = 100000,
  // They are this far apart if it was unclear which of a connection's requests a reply had answered.
  kCallDoubtUs = 30000000,
  // A request that is unanswered for this long went with a connection that vanished.
  kUnansweredLostUs = 300000000,
};

// An amount of traffic. One packet may carry many requests, which only its length betrays, so an instance has
// a budget in each unit. A simulator that counts true requests may leave `bytes` at 0.
struct Load {
  uint32_t requests;
  uint32_t bytes;
};

// A hold on one of an instance's calls may delay any request that it is serving. So each such hold ends an
// epoch, and the next one waits until all requests of earlier epochs have been answered.
struct Unanswered {
  uint32_t epoch;
  uint32_t current;  // requests that came in this epoch
  uint32_t earlier;  // and in the one before
  uint32_t doubts;   // 1 if a reply in this epoch may have left a request unanswered and uncounted
  uint64_t call_held_at;
  uint64_t next_call_at;
};

struct Account {
  struct Budget requests;
  struct Budget bytes;
  struct Unanswered unanswered;
};

// Must come before the other functions that take an account, whenever time has passed.
RIPPLE_INLINE void AccountAdvance(struct Account* account, struct BudgetTime now) {
  BudgetAdvance(&account->requests, now);
  BudgetAdvance(&account->bytes, now);
}

RIPPLE_INLINE void CreditEarn(int32_t* credit, uint32_t requests) {
  const int64_t sum = (int64_t)*credit + requests;
  *credit = sum < kMaxCredit ? (int32_t)sum : (int32_t)kMaxCredit;
}

// For a reply whose last packet had to be sent again. Its client acknowledges late, as one that is short of
// CPU does, and any hold would make that likelier. So it is left alone for its next 200 requests.
RIPPLE_INLINE void CreditNoteResend(int32_t* credit) {
  if (*credit > -kMaxCredit) *credit = -kMaxCredit;
}

// For new requests from the client address whose credit is given.
RIPPLE_INLINE void AccountEarn(struct Account* account, int32_t* credit, struct BudgetTime now,
                               struct Load load) {
  BudgetEarn(&account->requests, now, load.requests);
  BudgetEarn(&account->bytes, now, load.bytes);
  CreditEarn(credit, load.requests);
}

RIPPLE_INLINE bool AccountCovers(const struct Account* account, struct BudgetTime now, uint32_t ppm,
                                 struct Load load) {
  return BudgetCovers(&account->requests, now, ppm, load.requests) &&
         BudgetCovers(&account->bytes, now, ppm, load.bytes);
}

// For requests that were held, or that waited behind a held one.
RIPPLE_INLINE void AccountCharge(struct Account* account, int32_t* credit, struct Load load) {
  BudgetCharge(&account->requests, load.requests);
  BudgetCharge(&account->bytes, load.bytes);
  *credit -= (int32_t)load.requests * kCreditPerHold;
}

// For a request that has come in. Returns its epoch.
RIPPLE_INLINE uint32_t UnansweredAdd(struct Unanswered* unanswered) {
  unanswered->current += 1;
  return unanswered->epoch;
}

// For its reply. `in_doubt` says that the reply may have been to another request on the same connection.
RIPPLE_INLINE void UnansweredRemove(struct Unanswered* unanswered, uint32_t epoch, bool in_doubt) {
  if (epoch == unanswered->epoch && unanswered->current > 0) unanswered->current -= 1;
  unanswered->doubts |= in_doubt;
  if (epoch + 1 != unanswered->epoch) return;
  if (unanswered->earlier > 0) unanswered->earlier -= 1;
  if (in_doubt) unanswered->next_call_at = unanswered->call_held_at + kCallDoubtUs;
}

RIPPLE_INLINE bool UnansweredAllowCallHold(const struct Unanswered* unanswered, uint64_t now) {
  return now >= unanswered->next_call_at &&
         (unanswered->earlier == 0 || now >= unanswered->call_held_at + kUnansweredLostUs);
}

RIPPLE_INLINE void UnansweredNoteCallHold(struct Unanswered* unanswered, uint64_t now) {
  unanswered->epoch += 1;
  unanswered->earlier = unanswered->current;
  unanswered->current = 0;
  unanswered->call_held_at = now;
  unanswered->next_call_at = now + (unanswered->doubts != 0 ? kCallDoubtUs : kCallSpacingUs);
  unanswered->doubts = 0;
}

// All that limits the holds of one instance: its budgets and its clients' credits.
// Plain C, like budget.h. All-zero is a valid start for each struct. The caller locks the account.
#pragma once

#include "engine/budget/budget.h"

enum {
  // No aiming: a client's credit earns 1 for each of its requests, and pays this for each that is held.
  kCreditPerHold = kBudgetPpmScale / kBudgetMaxPpm,
  // With the one that it may have in advance, that makes four holds in a row.
  kMaxCredit = 3 * kCreditPerHold,
  kResendDebt = 4 * kCreditPerHold,
};

// An amount of traffic. One packet may carry many requests, which only its length betrays, so an instance has
// a budget in each unit. A simulator that counts true requests may leave `bytes` at 0.
struct Load {
  uint32_t requests;
  uint32_t bytes;
};

struct Account {
  struct Budget requests;
  struct Budget bytes;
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
  if (*credit > -kResendDebt) *credit = -kResendDebt;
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

// Finds a flow's instance and rules, and keeps that instance's account. Each instance has its own lock.
#pragma once

#include "roles/agent/kernel/bpf/siphash.h"
#include "roles/agent/kernel/bpf/visit.h"

enum {
  kBusyGapUs = 2000,
  kDeferUs = 32000,
  kDeferredExpiryUs = kBudgetTickUs / 2,  // any later, and they would seem newer than they are
};

// What one packet does to an account.
struct Entry {
  struct Load earned;
  struct Load charged;  // for what may have waited in the client
  struct Load waiting;  // what the packet would cost behind a held one
  uint32_t pushes;      // they earn the client's credit alone
  bool refund;          // what last earned was no request
};

RIPPLE_INLINE uint32_t InstanceAt(struct Listener socket) {
  const uint32_t* instance = bpf_map_lookup_elem(&listeners, &socket);
  if (instance) return *instance;
  __builtin_memset(&socket.address, 0, sizeof socket.address);
  instance = bpf_map_lookup_elem(&listeners, &socket);
  return instance ? *instance : 0;
}

RIPPLE_INLINE const struct TrialRule* FindRule(const struct Visit* visit, uint32_t instance,
                                               enum TrialKind kind) {
  struct RuleKey key = {.instance = instance, .kind = kind};
  if (kind == kTrialOnReply) key.client = ClientAddress(visit);
  return bpf_map_lookup_elem(&rules, &key);
}

RIPPLE_INLINE uint32_t ShareOf(const struct TrialRule* rule) { return rule ? rule->share : 0; }

// So that most packets look up nothing but their flow.
__noinline int CacheRules(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  flow->rules_version = control.rules_version;
  const uint32_t instance = flow->serves ? InstanceAt(ServerSocket(visit)) : 0;
  if (instance != flow->instance) flow->deferred = (struct Load){0, 0};
  flow->instance = instance;
  flow->request_share = 0;
  flow->reply_share = 0;
  if (instance == 0 || visit->spared || bpf_map_lookup_elem(&spared_clients, COPY(ClientAddress(visit))))
    return 0;
  flow->request_share = ShareOf(FindRule(visit, instance, kTrialOnRequest));
  flow->reply_share = ShareOf(FindRule(visit, instance, kTrialOnReply));
  return 0;
}

RIPPLE_INLINE int32_t* CreditOf(const struct Visit* visit, const struct Flow* flow) {
  const struct CreditKey key = {ClientAddress(visit), flow->instance};
  int32_t* credit = bpf_map_lookup_elem(&credits, &key);
  if (credit) return credit;
  const int32_t none = 0;
  bpf_map_update_elem(&credits, &key, &none, BPF_NOEXIST);
  return bpf_map_lookup_elem(&credits, &key);
}

RIPPLE_INLINE struct BudgetTime TimeOf(const struct Visit* visit) {
  const struct BudgetTime time = {visit->now_us, visit->now_us + control.wall_offset_us};
  return time;
}

RIPPLE_INLINE uint32_t SinceSettled(const struct Visit* visit, const struct Flow* flow) {
  return (uint32_t)visit->now_us - flow->settled_us;
}

// A busy flow keeps its earnings for a while, so that CPUs don't pass the account between them for each
// packet. Returns false if the entry must be settled now.
RIPPLE_INLINE bool Defer(const struct Visit* visit, struct Flow* flow, const struct Entry* entry) {
  if (flow->pace.gaps < kMeanGapMessages || flow->pace.mean_gap_us >= kBusyGapUs || visit->waits ||
      SinceSettled(visit, flow) >= kDeferUs ||
      (entry->charged.requests | entry->charged.bytes | entry->pushes) != 0) {
    return false;
  }
  flow->deferred.requests += entry->earned.requests;
  flow->deferred.bytes += entry->earned.bytes;
  return true;
}

// Also brings the account up to the visit's time.
__noinline int Settle(struct Visit* visit, struct Flow* flow, struct Entry* entry) {
  if (!visit || !flow || !entry) return 0;
  if (SinceSettled(visit, flow) < kDeferredExpiryUs) {
    entry->earned.requests += flow->deferred.requests;
    entry->earned.bytes += flow->deferred.bytes;
  }
  flow->deferred = (struct Load){0, 0};
  flow->settled_us = visit->now_us;
  struct Instance* instance = bpf_map_lookup_elem(&instances, COPY(flow->instance));
  int32_t spare = 0;
  int32_t* credit = &spare;
  if (visit->waits || (entry->earned.requests | entry->charged.requests | entry->pushes) != 0) {
    credit = CreditOf(visit, flow);
  }
  if (!instance || !credit) return 0;
  struct InstanceState* state = &instance->state;
  struct Account* account = &state->account;
  const struct BudgetTime now = TimeOf(visit);

  bpf_spin_lock(&instance->lock);
  AccountAdvance(account, now);
  const uint32_t refunded = Least(state->refunds, entry->earned.requests);
  state->refunds += entry->refund - refunded;
  entry->earned.requests -= refunded;
  state->requests += entry->earned.requests;
  AccountEarn(account, credit, now, entry->earned);
  CreditEarn(credit, entry->pushes);
  AccountCharge(account, credit, entry->charged);
  visit->covered = visit->waits && FollowerPays(account, credit, now, visit->budget_ppm, entry->waiting);
  bpf_spin_unlock(&instance->lock);
  return 0;
}

// The byte budget is in bytes of requests.
RIPPLE_INLINE uint32_t BytesDelayed(const struct Visit* visit, const struct Flow* flow) {
  if (!record_messages || IsPush(visit)) return 0;
  return visit->from_client ? visit->bytes : Least(flow->requests.bytes, kBulkBytes);
}

// Runs the shared decision, with the rule's share already drawn, and sets the visit's trial. The account must
// have been settled for this visit.
__noinline int RunTrial(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  const enum TrialKind kind = visit->from_client ? kTrialOnRequest : kTrialOnReply;
  const uint32_t id = flow->instance;
  struct Instance* instance = bpf_map_lookup_elem(&instances, &id);
  const struct TrialRule* rule = FindRule(visit, id, kind);
  struct LineState* line = GetLineState();
  int32_t* credit = CreditOf(visit, flow);
  if (!instance || !rule || !line || !credit) return 0;
  const uint64_t random =
      SipHash(coin_key[0], coin_key[1] ^ id, __sync_fetch_and_add(&instance->state.draws, 1));
  const uint32_t bytes = BytesDelayed(visit, flow);
  struct Moment moment = {.kind = kind,
                          .rule = *rule,
                          .cost = {1, bytes},
                          .reserve = PaceReserve(&flow->pace, bytes),
                          .random = random};
  moment.rule.share = control.trial_share;
  if (flow->pace.overlap > 0 || flow->http2) {
    moment.rule.longest_hold_us = Least(moment.rule.longest_hold_us, kOverlappedHoldUs);
  }
  struct Injector* injector = &line->injector;
  injector->lease_until = control.lease_until_us;
  injector->longest_hold_us = control.longest_hold_us;
  injector->room_us = control.room_us;

  bpf_spin_lock(&instance->lock);
  const struct TrialResult result =
      TrialRun(injector, &instance->state.account, credit, TimeOf(visit), &moment);
  instance->state.trials += result.odds != 0;
  instance->state.holds += result.outcome == kTrialMarked;
  bpf_spin_unlock(&instance->lock);

  __sync_fetch_and_add(&counters.outcomes[result.outcome], 1);
  visit->trial = result;
  visit->budget_ppm = moment.rule.budget_ppm;
  if (result.outcome == kTrialMarked) {
    TurnsNoteHold(&flow->turns);
    flow->await_waiter = true;
  }
  return 0;
}

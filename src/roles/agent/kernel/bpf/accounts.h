// Finds a flow's instance and rules, and keeps that instance's account. Each instance has its own lock.
#pragma once

#include "roles/agent/kernel/bpf/own_calls.h"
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

RIPPLE_INLINE void NoteContainerClient(const struct Visit* visit) {
  const struct WireAddress client = ClientAddress(visit);
  if (bpf_map_lookup_elem(&container_clients, &client)) return;
  const bool yes = true;
  bpf_map_update_elem(&container_clients, &client, &yes, BPF_ANY);
}

RIPPLE_INLINE bool ClientIsHere(const struct Visit* visit) {
  const struct WireAddress client = ClientAddress(visit);
  return visit->hook.loopback || bpf_map_lookup_elem(&local_addresses, &client) ||
         bpf_map_lookup_elem(&container_clients, &client);
}

// A client on this host may have an address that no catalog lists.
RIPPLE_INLINE bool IsSpared(const struct Visit* visit, const struct Flow* flow) {
  if (visit->spared || (visit->hook.loopback && control.spares_loopback)) return true;
  struct WireAddress client = ClientAddress(visit);
  // An exempt host and its containers may have the same addresses as this one's, as on Docker's bridge.
  const bool* listed = bpf_map_lookup_elem(&spared_clients, &client);
  if (listed && !bpf_map_lookup_elem(&local_addresses, &client) &&
      (*listed || !bpf_map_lookup_elem(&container_clients, &client))) {
    return true;
  }
  client = MapV4(bpf_htonl(INADDR_LOOPBACK));
  return flow->client_is_here && bpf_map_lookup_elem(&spared_clients, &client);
}

// Nothing here tells which program on that host is calling.
RIPPLE_INLINE bool ClientMayBeSibling(const struct Visit* visit, uint32_t instance) {
  const struct CreditKey key = {ClientAddress(visit), instance};
  return bpf_map_lookup_elem(&sibling_clients, &key);
}

// So that most packets look up nothing but their flow.
__noinline int CacheRules(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  flow->rules_version = control.rules_version;
  const uint32_t instance = flow->serves && !flow->may_be_replies ? InstanceAt(ServerSocket(visit)) : 0;
  if (instance != flow->instance) {
    flow->deferred = (struct Load){0, 0};
    flow->server_family = 0;
  }
  flow->instance = instance;
  flow->request_share = 0;
  flow->reply_share = 0;
  if (!flow->serves && visit->hook.container) NoteContainerClient(visit);
  flow->client_is_here = flow->serves && ClientIsHere(visit);
  if (!flow->client_is_here) flow->own_call = instance != 0 && ClientMayBeSibling(visit, instance);
  if (instance == 0 || IsSpared(visit, flow)) return 0;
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

// Each of the next few functions has loops, and stands alone so that the verifier checks it once.
__noinline int AdvanceAccount(const struct Visit* visit, uint32_t id) {
  struct Instance* instance = bpf_map_lookup_elem(&instances, &id);
  if (!visit || !instance) return 0;
  const struct BudgetTime now = TimeOf(visit);
  bpf_spin_lock(&instance->lock);
  AccountAdvance(&instance->state.account, now);
  bpf_spin_unlock(&instance->lock);
  return 0;
}

__noinline int AdvanceAlike(const struct Visit* visit, uint32_t id, uint32_t index) {
  struct Instance* instance = bpf_map_lookup_elem(&instances, &id);
  if (!visit || !instance) return 0;
  const struct BudgetTime now = TimeOf(visit);
  bpf_spin_lock(&instance->lock);
  AlikeAdvance(&instance->state.alike, index, now);
  bpf_spin_unlock(&instance->lock);
  return 0;
}

__noinline uint32_t NumberOfPort(const struct Visit* visit, const struct Flow* flow) {
  if (!visit || !flow) return 0;
  const struct Tuple* sent = &visit->packet.tuple;
  const uint16_t port = visit->from_client ? sent->server_port : sent->client_port;
  if (flow->own_call) return port + (flow->client_is_here ? kOwnCalls : kSiblingsCalls);
  if (!flow->client_is_here || flow->client_family != 0) return port;
  const struct Instance* instance = bpf_map_lookup_elem(&instances, COPY(flow->instance));
  return instance ? AlikeNumberOfUnknownCall(&instance->state.alike, port, TimeOf(visit)) : port;
}

__noinline uint32_t PlaceOfPort(const struct Visit* visit, uint32_t id, uint32_t port) {
  struct Instance* instance = bpf_map_lookup_elem(&instances, &id);
  if (!visit || !instance) return kMaxPortsInUse;
  const uint32_t known = AlikeFindPort(&instance->state.alike, port);
  if (known < kMaxPortsInUse) return known;
  const struct BudgetTime now = TimeOf(visit);
  bpf_spin_lock(&instance->lock);
  const uint32_t taken = AlikeTakePort(&instance->state.alike, port, now);
  bpf_spin_unlock(&instance->lock);
  return taken;
}

__noinline uint32_t LongestHoldOnPort(const struct Visit* visit, uint32_t id) {
  const struct Instance* instance = bpf_map_lookup_elem(&instances, &id);
  if (!visit || !instance) return 0;
  return AlikeLongestHold(&instance->state.alike, visit->like, TimeOf(visit), control.room_us);
}

__noinline uint32_t MostHoldsIn(const struct Visit* visit, uint32_t id, uint32_t ppm, bool in_minute) {
  const struct Instance* instance = bpf_map_lookup_elem(&instances, &id);
  if (!visit || !instance) return 0;
  const struct Alike* alike = &instance->state.alike;
  return in_minute ? AlikeMostHolds(alike, visit->like, true, TimeOf(visit), ppm)
                   : AlikeMostHolds(alike, visit->like, false, TimeOf(visit), ppm);
}

RIPPLE_INLINE struct MostHolds MostHoldsFor(const struct Visit* visit, const struct Flow* flow,
                                            uint32_t ppm) {
  return (struct MostHolds){.in_minute = MostHoldsIn(visit, flow->instance, ppm, true),
                            .in_window = MostHoldsIn(visit, flow->instance, ppm, false)};
}

// Sets the visit's likeness, and brings the budgets that pay for it up to its time.
__noinline int Advance(struct Visit* visit, const struct Flow* flow) {
  if (!visit || !flow) return 0;
  const uint32_t id = flow->instance;
  const struct Instance* instance = bpf_map_lookup_elem(&instances, COPY(id));
  if (!instance) return 0;
  visit->like.port = PlaceOfPort(visit, id, NumberOfPort(visit, flow));
  visit->like.size_class = IsPush(visit) ? kPushClass : flow->size_class;
  if (!BudgetIsAdvanced(&instance->state.account.requests, TimeOf(visit))) AdvanceAccount(visit, id);
  if (AlikeIsAdvanced(&instance->state.alike, TimeOf(visit))) return 0;
  for (uint32_t index = 0; index < kAlikeBudgets; ++index) AdvanceAlike(visit, id, index);
  return 0;
}

// The budgets must have been advanced.
__noinline int Book(struct Visit* visit, struct Flow* flow, struct Entry* entry) {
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
  const struct Likeness like = visit->like;

  bpf_spin_lock(&instance->lock);
  const uint32_t refunded = Least(state->refunds, entry->earned.requests);
  state->refunds += entry->refund - refunded;
  entry->earned.requests -= refunded;
  state->requests += entry->earned.requests;
  AccountEarn(account, credit, now, entry->earned);
  CreditEarn(credit, entry->pushes);
  AccountCharge(account, credit, entry->charged);
  AlikeEarn(&state->alike, like, now, IsPush(visit) ? entry->pushes : entry->earned.requests);
  AlikeCharge(&state->alike, like, entry->charged.requests);
  visit->covered = visit->waits &&
                   AlikeCovers(&state->alike, like, &account->requests, visit->most, now, visit->budget_ppm,
                               entry->waiting.requests) &&
                   FollowerPays(account, credit, now, visit->budget_ppm, entry->waiting);
  if (visit->covered) AlikeCharge(&state->alike, like, entry->waiting.requests);
  bpf_spin_unlock(&instance->lock);
  return 0;
}

// Also brings the account up to the visit's time.
RIPPLE_INLINE int Settle(struct Visit* visit, struct Flow* flow, struct Entry* entry) {
  Advance(visit, flow);
  if (visit->waits) visit->most = MostHoldsFor(visit, flow, visit->budget_ppm);
  return Book(visit, flow, entry);
}

// The byte budget is in bytes of requests.
RIPPLE_INLINE uint32_t BytesDelayed(const struct Visit* visit, const struct Flow* flow) {
  if (!record_messages || IsPush(visit)) return 0;
  return visit->from_client ? visit->bytes : Least(flow->requests.bytes, kBulkBytes);
}

// For a message that has been drawn against its rule's share. Returns false if it can't be a trial.
__noinline int PrepareMoment(struct Visit* visit, const struct Flow* flow, struct Moment* moment) {
  if (!visit || !flow || !moment) return false;
  const uint32_t id = flow->instance;
  moment->kind = visit->from_client ? kTrialOnRequest : kTrialOnReply;
  struct Instance* instance = bpf_map_lookup_elem(&instances, COPY(id));
  const struct TrialRule* rule = FindRule(visit, id, moment->kind);
  if (!instance || !rule) return false;
  moment->rule = *rule;
  moment->rule.share = control.trial_share;
  visit->most = MostHoldsFor(visit, flow, rule->budget_ppm);
  const uint32_t longest_us = flow->pace.overlap > 0 || flow->http2 ? kOverlappedHoldUs : kLongestHoldUs;
  moment->rule.longest_hold_us =
      Least(rule->longest_hold_us, Least(longest_us, LongestHoldOnPort(visit, id)));
  moment->cost = (struct Load){record_messages ? visit->requests : 1, BytesDelayed(visit, flow)};
  moment->reserve = PaceReserve(&flow->pace, moment->cost.bytes);
  moment->random = SipHash(coin_key[0], coin_key[1] ^ id, __sync_fetch_and_add(&instance->state.draws, 1));
  return moment->rule.longest_hold_us != 0;
}

// Runs the shared decision, and sets the visit's trial. The account must have been settled for this visit.
__noinline int RunTrial(struct Visit* visit, struct Flow* flow, const struct Moment* moment) {
  if (!visit || !flow || !moment) return 0;
  struct Instance* instance = bpf_map_lookup_elem(&instances, COPY(flow->instance));
  struct LineState* line = GetLineState();
  int32_t* credit = CreditOf(visit, flow);
  if (!instance || !line || !credit) return 0;
  struct Injector* injector = &line->injector;
  injector->lease_until = control.lease_until_us;
  injector->longest_hold_us = control.longest_hold_us;
  injector->room_us = control.room_us;

  struct InstanceState* state = &instance->state;
  const struct BudgetTime now = TimeOf(visit);
  const struct Likeness like = visit->like;
  struct TrialResult result = TrialRefused(kTrialNoBudget);

  bpf_spin_lock(&instance->lock);
  if (AlikeCovers(&state->alike, like, &state->account.requests, visit->most, now, moment->rule.budget_ppm,
                  moment->cost.requests + moment->reserve.requests)) {
    result = TrialRun(injector, &state->account, credit, now, moment);
  }
  if (result.outcome == kTrialMarked) AlikeCharge(&state->alike, like, moment->cost.requests);
  state->trials += result.odds != 0;
  state->holds += result.outcome == kTrialMarked;
  bpf_spin_unlock(&instance->lock);

  __sync_fetch_and_add(&counters.outcomes[result.outcome], 1);
  visit->trial = result;
  visit->budget_ppm = Least(moment->rule.budget_ppm, kBudgetMaxPpm);
  if (result.outcome == kTrialMarked) {
    TurnsNoteHold(&flow->turns);
    flow->await_waiter = true;
  }
  return 0;
}

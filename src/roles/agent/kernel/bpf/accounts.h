// Finds a flow's instance and rules, and keeps that instance's account. Each instance has its own lock.
#pragma once

#include "engine/budget/siphash.h"
#include "roles/agent/kernel/bpf/named_workers.h"
#include "roles/agent/kernel/bpf/new_clients.h"
#include "roles/agent/kernel/bpf/visit.h"

enum {
  // A flow is busy after this many messages in a row, with gaps of under this.
  kBusyMessages = 16,
  kBusyGapUs = 2000,
  kDeferUs = 32000,
  kDeferredExpiryUs = kBudgetTickUs / 2,  // any later, and they would seem newer than they are
};

RIPPLE_INLINE uint32_t InstanceAt(struct Listener socket) {
  const uint32_t* instance = bpf_map_lookup_elem(&listeners, &socket);
  if (instance) return *instance;
  __builtin_memset(&socket.address, 0, sizeof socket.address);
  instance = bpf_map_lookup_elem(&listeners, &socket);
  return instance ? *instance : 0;
}

RIPPLE_INLINE const struct TrialRule* FindRule(const struct Visit* visit, const struct Flow* flow,
                                               enum TrialKind kind) {
  struct RuleKey key = {.client = {{flow->caller}}, .instance = flow->instance, .kind = kind};
  if (kind == kTrialOnReply && flow->serves) key.client = ClientAddress(visit);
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
RIPPLE_INLINE bool IsFromExemptClient(const struct Visit* visit, const struct Flow* flow) {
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

RIPPLE_INLINE bool IsSpared(const struct Visit* visit, const struct Flow* flow) {
  if (!flow->serves && bpf_map_lookup_elem(&spared_clients, COPY(ClientAddress(visit)))) return true;
  return visit->spared || (visit->hook.loopback && control.spares_loopback) ||
         IsFromExemptClient(visit, flow);
}

// Whether the plan says that the client may be passing the instance's own calls back to it. Also notes
// whether it is unsure of that.
RIPPLE_INLINE bool MayBeOwnCall(const struct Visit* visit, struct Flow* flow, uint32_t instance,
                                const struct Terms* its_terms) {
  flow->unsure = its_terms->all_clients_are_unsure;
  if (its_terms->all_clients_are_own) return true;
  if (!its_terms->some_clients_are_own) return false;
  const struct CreditKey key = {
      flow->client_is_here ? MapV4(bpf_htonl(INADDR_LOOPBACK)) : ClientAddress(visit), instance};
  const bool* is_own = bpf_map_lookup_elem(&own_clients, &key);
  if (!is_own) return false;
  flow->unsure = true;
  return *is_own;
}

// Returns the instance whose account the flow uses, or 0, and sets the flow's longest request.
__noinline uint32_t FindAccount(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow || !flow->serves || flow->may_be_replies) return 0;
  const uint32_t instance = InstanceAt(ServerSocket(visit));
  const struct Terms* its_terms = instance != 0 ? bpf_map_lookup_elem(&terms, COPY(instance)) : 0;
  if (!its_terms) return 0;
  flow->client_is_here = ClientIsHere(visit);
  flow->longest_request_us = its_terms->longest_request_us;
  return MayBeOwnCall(visit, flow, instance, its_terms) ? 0 : instance;
}

// The same for a call from this host, which has one only if its server has no agent.
__noinline uint32_t FindAccountOfCall(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow || !control.holds_calls || visit->hook.loopback) return 0;
  struct Listener socket = ServerSocket(visit);
  socket.udp |= kCalledSocket;
  const uint32_t* id = bpf_map_lookup_elem(&listeners, &socket);
  const struct Terms* its_terms = id ? bpf_map_lookup_elem(&terms, COPY(*id)) : 0;
  if (!id || !its_terms) return 0;
  flow->client_is_here = true;
  flow->longest_request_us = its_terms->longest_request_us;
  // Whoever was the holder when its request left may have held that.
  if (*id != flow->instance && !visit->from_client) flow->was_held = true;
  return *id;
}

// For such a call. Gives the instance for which its process or that one's close kin has answered, or 0.
__noinline uint32_t AnswersFor(const struct Flow* flow) {
  if (!flow) return 0;
  const uint32_t* instance = bpf_map_lookup_elem(&serving_processes, COPY(flow->process));
  // A process that was started for one request makes its calls before it has ever answered.
  if (!instance) instance = bpf_map_lookup_elem(&serving_processes, COPY(flow->parent));
  if (!instance) instance = bpf_map_lookup_elem(&serving_processes, COPY(flow->parent | kForksOf));
  // Or its parent opens the connections for it.
  if (!instance) instance = bpf_map_lookup_elem(&serving_processes, COPY(flow->process | kForksOf));
  return instance ? *instance : 0;
}

// A process that is unknown may be any instance's, so it gets a number that no rule has.
__noinline uint32_t CallerOf(const struct Flow* flow) {
  if (!flow || flow->process == 0) return UINT32_MAX;
  const uint32_t instance = AnswersFor(flow);
  return instance != 0 ? instance : InstanceThatNames(flow->task);
}

// Every node has exempt pods on its network, and puts its address on the calls that come in at a NodePort.
__noinline int JudgeClient(const struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return kVouchedClient;
  const struct Terms* its_terms = bpf_map_lookup_elem(&terms, COPY(flow->instance));
  if (!its_terms) return kVouchedClient;
  if (its_terms->is_pod && bpf_map_lookup_elem(&local_addresses, COPY(ClientAddress(visit)))) return kOwnNode;
  if ((its_terms->is_pod && AreOfOneNetwork(ClientAddress(visit), ServerSocket(visit).address)) ||
      IsInPodNetwork(ClientAddress(visit))) {
    return (flow->serves || flow->caller != 0) && FindRule(visit, flow, kTrialOnReply) ? kNamedPod : kPod;
  }
  return control.has_exempt_hosts && !flow->client_is_here ? JudgePlainClient(visit) : kVouchedClient;
}

// So that most packets look up nothing but their flow.
__noinline int CacheRules(struct Visit* visit, struct Flow* flow) {
  if (!visit || !flow) return 0;
  flow->rules_version = control.rules_version;
  if (!flow->serves && visit->hook.container) NoteContainerClient(visit);
  const uint32_t instance = flow->serves ? FindAccount(visit, flow) : FindAccountOfCall(visit, flow);
  flow->caller = flow->serves || instance == 0 ? 0 : CallerOf(flow);
  if (instance != flow->instance) flow->deferred_messages = flow->deferred_bytes = 0;
  flow->instance = instance;
  flow->request_share = 0;
  flow->reply_share = 0;
  flow->spared = instance == 0 || IsSpared(visit, flow);
  flow->greeting = 0;
  if (flow->spared && instance != 0) NoteExemptCaller(visit, flow);
  if (flow->spared) return 0;
  flow->client_kind = JudgeClient(visit, flow);
  flow->spared =
      flow->client_kind == kOwnNode || (flow->client_kind > kOwnNode && IsFromNewClient(visit, flow));
  if (flow->spared) return 0;
  const struct TrialRule* on_requests = FindRule(visit, flow, kTrialOnRequest);
  flow->request_share = ShareOf(on_requests);
  flow->swaps = on_requests && on_requests->swaps;
  flow->reply_share = ShareOf(FindRule(visit, flow, kTrialOnReply));
  return 0;
}

RIPPLE_INLINE struct Balance* BalanceOf(const struct Visit* visit, const struct Flow* flow) {
  const struct CreditKey key = {ClientAddress(visit), flow->instance};
  struct Balance* client = bpf_map_lookup_elem(&credits, &key);
  if (client) return client;
  const struct Balance none = {0, 0};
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
// packet. Returns false if the visit must be settled now.
RIPPLE_INLINE bool Defer(const struct Visit* visit, struct Flow* flow) {
  if (flow->busy < kBusyMessages || visit->waits || visit->earned.requests != 0 ||
      SinceSettled(visit, flow) >= kDeferUs) {
    return false;
  }
  flow->deferred_messages += visit->earned.messages;
  flow->deferred_bytes += visit->earned.bytes;
  return true;
}

// It has a loop, and stands alone so that the verifier checks it once.
__noinline int AdvanceBudget(const struct Visit* visit, uint32_t id, uint32_t size_class, uint32_t step) {
  struct Instance* instance = bpf_map_lookup_elem(&instances, &id);
  if (!visit || !instance) return 0;
  const struct BudgetTime now = TimeOf(visit);
  bpf_spin_lock(&instance->lock);
  AccountAdvanceOne(&instance->state.account, now, size_class, step);
  bpf_spin_unlock(&instance->lock);
  return 0;
}

enum { kNotAdvanced = 1 };

__noinline int Book(struct Visit* visit, struct Flow* flow, bool advanced) {
  if (!visit || !flow) return 0;
  const uint32_t id = flow->instance;
  struct Instance* instance = bpf_map_lookup_elem(&instances, COPY(id));
  struct Balance* client = BalanceOf(visit, flow);
  if (!instance || !client) return 0;
  struct InstanceState* state = &instance->state;
  const struct BudgetTime now = TimeOf(visit);
  if (!AccountIsAdvanced(&state->account, now, visit->cost.size_class) && !advanced) return kNotAdvanced;
  if (SinceSettled(visit, flow) < kDeferredExpiryUs) {
    visit->earned.messages += flow->deferred_messages;
    visit->earned.bytes += flow->deferred_bytes;
  }
  flow->deferred_messages = flow->deferred_bytes = 0;
  flow->settled_us = visit->now_us;

  bpf_spin_lock(&instance->lock);
  if (visit->earned.size_class != kPushClass) state->requests += visit->earned.requests;
  AccountEarn(&state->account, &client->credit, now, visit->earned);
  // A push is a request with no message of the client's.
  CreditEarn(&client->message_credit,
             visit->earned.messages + (visit->earned.messages == 0) * visit->earned.requests);
  visit->covered = visit->waits && CreditCovers(client->message_credit, visit->cost.messages) &&
                   AccountPays(&state->account, &client->credit, now, visit->budget_ppm, visit->cost);
  if (visit->covered) CreditCharge(&client->message_credit, visit->cost.messages);
  bpf_spin_unlock(&instance->lock);
  return 0;
}

// Brings the account up to the visit's time, and books what the visit earns. If it waits behind a hold, it
// pays for that, if it can.
RIPPLE_INLINE int Settle(struct Visit* visit, struct Flow* flow) {
  if (Book(visit, flow, false) != kNotAdvanced) return 0;
  for (uint32_t step = 0; step < kBudgetsOfLoad; ++step)
    AdvanceBudget(visit, flow->instance, visit->cost.size_class, step);
  return Book(visit, flow, true);
}

RIPPLE_INLINE struct Load CostOfMark(const struct Visit* visit) {
  struct Load cost = visit->cost;
  cost.requests = 1;
  cost.messages += cost.messages == 0;
  return cost;
}

// With what the process has last allowed. All CPUs read it, so it is written only when that has changed.
RIPPLE_INLINE struct Injector* FreshInjector(void) {
  struct LineState* line = GetLineState();
  if (!line) return 0;
  struct Injector* injector = &line->injector;
  if ((injector->lease_until ^ control.lease_until_us) | (injector->room_us ^ control.room_us) |
      (injector->longest_hold_us ^ control.longest_hold_us)) {
    injector->lease_until = control.lease_until_us;
    injector->longest_hold_us = control.longest_hold_us;
    injector->room_us = control.room_us;
  }
  return injector;
}

RIPPLE_INLINE void NoteMark(const struct Visit* visit, struct Flow* flow, uint32_t lane) {
  ConnectionNoteHold(&flow->connection, visit->now_us, flow->longest_request_us);
  flow->was_held = true;
  flow->lane = lane;
}

// For a message that has been drawn against its rule's share. Returns false if it can't be a trial.
__noinline int PrepareMoment(struct Visit* visit, const struct Flow* flow, struct Moment* moment) {
  if (!visit || !flow || !moment) return false;
  const uint32_t id = flow->instance;
  moment->kind = visit->from_client ? kTrialOnRequest : kTrialOnReply;
  struct Instance* instance = bpf_map_lookup_elem(&instances, COPY(id));
  const struct TrialRule* rule = FindRule(visit, flow, moment->kind);
  if (!instance || !rule || visit->swap_turn < rule->first_turn) return false;
  moment->rule = *rule;
  visit->budget_ppm = Least(rule->budget_ppm, kBudgetMaxPpm);
  moment->rule.share = rule->yields ? control.spare_share : kTrialChanceScale;
  if (flow->overlap > 0 || flow->http2)
    moment->rule.longest_hold_us = Least(rule->longest_hold_us, kOverlappedHoldUs);
  moment->cost = CostOfMark(visit);
  moment->random = SipHash(coin_key[0], coin_key[1] ^ id, __sync_fetch_and_add(&instance->state.draws, 1));
  return true;
}

// Runs the shared decision, and sets the visit's trial. The account must have been settled for this visit.
__noinline int RunTrial(struct Visit* visit, struct Flow* flow, const struct Moment* moment) {
  if (!visit || !flow || !moment) return 0;
  struct Instance* instance = bpf_map_lookup_elem(&instances, COPY(flow->instance));
  struct Injector* injector = FreshInjector();
  struct Balance* client = BalanceOf(visit, flow);
  if (!instance || !injector || !client) return 0;

  struct InstanceState* state = &instance->state;
  const struct BudgetTime now = TimeOf(visit);

  bpf_spin_lock(&instance->lock);
  const struct TrialResult result = CreditCovers(client->message_credit, moment->cost.messages)
                                        ? TrialRun(injector, &state->account, &client->credit, now, moment)
                                        : TrialRefused(kTrialNoBudget);
  if (result.outcome == kTrialMarked) CreditCharge(&client->message_credit, moment->cost.messages);
  state->trials += result.odds != 0;
  state->holds += result.outcome == kTrialMarked;
  bpf_spin_unlock(&instance->lock);

  __sync_fetch_and_add(&counters.outcomes[result.outcome], 1);
  visit->trial = result;
  if (result.outcome == kTrialMarked) NoteMark(visit, flow, LaneOfHold(result.hold_us));
  return 0;
}

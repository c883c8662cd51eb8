// The budget of a service that takes its requests over a Unix socket, as php-fpm does. No packet shows those,
// so each accepted connection that served_sockets.h finds counts as one, which is open until it closes. A
// call is held only while its process has a single such connection, and only once for each.
//
// Each listener earns a hold anew within the clock minute, at half of the budget's share. So no stretch that
// ends at a hold passes the budget, whatever an earlier agent has held.
#pragma once

#include "roles/agent/kernel/bpf/accounts.h"

enum { kMaxUnixRequests = 16384 };

struct UnixRequest {
  uint64_t listener;
  uint64_t exposed;
};

struct UnixEarnings {
  uint64_t minute;
  uint64_t requests;  // since its latest hold
};

// By the inode of the accepted socket.
DEFINE_MAP(unix_requests, BPF_MAP_TYPE_LRU_HASH, 0, kMaxUnixRequests, uint64_t, struct UnixRequest);
DEFINE_MAP(unix_earnings, BPF_MAP_TYPE_LRU_HASH, 0, kMaxInstances, uint64_t, struct UnixEarnings);

RIPPLE_INLINE struct UnixEarnings* EarningsOf(const struct Visit* visit, uint64_t listener) {
  const struct UnixEarnings none = {TimeOf(visit).wall / kBudgetMinuteUs, 0};
  struct UnixEarnings* earnings = bpf_map_lookup_elem(&unix_earnings, &listener);
  if (earnings && earnings->minute == none.minute) return earnings;
  bpf_map_update_elem(&unix_earnings, &listener, &none, BPF_ANY);
  return bpf_map_lookup_elem(&unix_earnings, &listener);
}

// One that may be older than this agent may have been held by the last.
__noinline int NoteUnixRequest(const struct Visit* visit, uint64_t inode, uint64_t listener,
                               bool may_be_old) {
  if (!visit) return 0;
  const struct UnixRequest request = {listener, may_be_old};
  if (bpf_map_lookup_elem(&unix_requests, &inode) ||
      bpf_map_update_elem(&unix_requests, &inode, &request, BPF_NOEXIST) != 0 || may_be_old) {
    return 0;
  }
  struct UnixEarnings* earnings = EarningsOf(visit, listener);
  if (earnings && !BudgetNearMinuteTurn(TimeOf(visit))) __sync_fetch_and_add(&earnings->requests, 1);
  return 0;
}

// Returns whether the flow's call may delay that request. If the visit's trial is a mark, it pays for that.
__noinline int UnixRequestPays(const struct Visit* visit, const struct Flow* flow, uint64_t inode) {
  if (!visit || !flow) return false;
  struct UnixRequest* request = bpf_map_lookup_elem(&unix_requests, &inode);
  const struct Terms* of_call = bpf_map_lookup_elem(&terms, COPY(flow->instance));
  struct UnixEarnings* earnings = request ? EarningsOf(visit, request->listener) : 0;
  if (!request || !of_call || !earnings || request->exposed) return false;
  const bool pays = visit->trial.outcome == kTrialMarked;
  const uint64_t earned = pays ? __sync_lock_test_and_set(&earnings->requests, 0) : earnings->requests;
  if (pays) request->exposed = true;
  return earned * of_call->portless_ppm >= 2 * kBudgetPpmScale;
}

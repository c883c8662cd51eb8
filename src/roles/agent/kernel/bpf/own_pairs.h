// Some libraries wake their event loop through a TCP connection to themselves: they listen on a port of the
// kernel's choice, connect to it and close the listener. That is no call, so none of its packets is recorded.
//
// A pair is known here from its SYN, because it may last only milliseconds. The agent's process adds those
// that are older than the agent, or that this has missed.
#pragma once

#include "roles/agent/kernel/bpf/accounts.h"
#include "roles/agent/kernel/bpf/owner.h"
#include "roles/agent/kernel/bpf/visit.h"

// A listener is opened just before its client, and so has a slightly lower descriptor.
enum { kNearbyFiles = 32 };

// Each pair is here in both directions, until a SYN takes its ports.
DEFINE_MAP(own_pairs, BPF_MAP_TYPE_LRU_HASH, 0, kMaxPairEnds, struct Tuple, bool);

// For a SYN, which is sent within its process's call to connect().
RIPPLE_INLINE bool CallsOwnListener(struct __sk_buff* skb, const struct Tuple* sent) {
  const struct End server = {&sent->server, sent->server_port};
  const struct End nobody = {server.address, 0};
  const struct sock* listener = FindSocket(skb, nobody, server, false, false);
  if (!listener || (BPF_CORE_READ_BITFIELD_PROBED(listener, sk_userlocks) & kBoundToChosenPort)) return false;
  struct task_struct* task = bpf_get_current_task_btf();
  if (!HasOpen(task, BPF_CORE_READ(KernelPacket(skb), sk))) return false;
  const struct file* wanted = BPF_CORE_READ(listener, sk_socket, file);
  const struct fdtable* table = task->files->fdt;
  struct file** files = BPF_CORE_READ(table, fd);
  const uint32_t client = FirstArgument(task);
  if (!wanted || client >= table->max_fds) return false;
  for (uint32_t back = 1; back <= kNearbyFiles && back <= client; ++back) {
    if (FileAt(files, client - back) == wanted) return true;
  }
  return false;
}

// For a TCP packet on loopback.
__noinline int IsOfOwnPair(struct __sk_buff* skb, const struct Visit* visit) {
  if (!visit) return false;
  const struct Tuple* sent = &visit->packet.tuple;
  struct Tuple key = *sent;
  const bool known = bpf_map_lookup_elem(&own_pairs, &key) != 0;
  if (!visit->packet.tcp.syn || visit->packet.tcp.ack) return known;
  const struct Listener dialed = {.address = sent->server, .port = sent->server_port};
  const bool own = CallsOwnListener(skb, sent) && InstanceAt(dialed) == 0;
  if (own == known) return own;
  for (int turn = 0; turn < 2; ++turn) {
    own ? bpf_map_update_elem(&own_pairs, &key, &own, BPF_ANY) : bpf_map_delete_elem(&own_pairs, &key);
    key = (struct Tuple){sent->server, sent->client, sent->server_port, sent->client_port};
  }
  return own;
}

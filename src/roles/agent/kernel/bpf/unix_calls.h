// Counts the messages on connected Unix sockets, by sender and listener. The agent's process joins the two
// ends.
#pragma once

#include "roles/agent/kernel/bpf/owner.h"
#include "roles/agent/kernel/bpf/unix_listeners.h"

DEFINE_MAP(unix_ends, BPF_MAP_TYPE_LRU_HASH, 0, kMaxUnixEnds, struct UnixKey, struct UnixCount);
// The listeners that have answered. Writing to any other, as to a log, is no call.
DEFINE_MAP(unix_servers, BPF_MAP_TYPE_LRU_HASH, 0, kMaxUnixEnds, uint64_t, bool);

RIPPLE_INLINE void CountUnixMessage(const struct UnixKey* key, const struct unix_address* name) {
  struct UnixCount* count = bpf_map_lookup_elem(&unix_ends, key);
  if (count) {
    __sync_fetch_and_add(&count->messages, 1);
    return;
  }
  struct UnixCount first = {.messages = 1};
  uint64_t bytes = BPF_CORE_READ(name, len) - sizeof(uint16_t);  // the family comes first
  if (bytes > kUnixPathBytes) bytes = kUnixPathBytes;
  bpf_probe_read_kernel(first.path, bytes, name->name[0].sun_path);
  first.path_bytes = bytes;
  bpf_map_update_elem(&unix_ends, key, &first, BPF_NOEXIST);
}

// Linux has this tracepoint from 6.3 on. It skips every task that is not of this host or its watched
// containers.
SEC("tp_btf/sock_send_length") int on_send(const uint64_t* arguments) {
  const struct sock* sk = (const struct sock*)arguments[0];
  if (sk->__sk_common.skc_family != kFamilyUnix || sk->sk_type == kDatagramSocket || (int)arguments[1] <= 0)
    return 0;
  const uint64_t network = bpf_get_current_task_btf()->nsproxy->net_ns->net_cookie;
  if (network != own_network && !bpf_map_lookup_elem(&container_networks, &network)) return 0;

  const struct unix_address* own_name = ListenersName(sk);
  const struct unix_address* peer_name = ListenersName(BPF_CORE_READ((const struct unix_sock*)sk, peer));
  if (!own_name == !peer_name) return 0;
  const struct unix_address* name = own_name ? own_name : peer_name;
  struct UnixKey key = {.socket = (uint64_t)name, .serves = own_name != 0};
  if (!bpf_map_lookup_elem(&unix_servers, &key.socket)) {
    const bool yes = true;
    if (!key.serves) return 0;
    bpf_map_update_elem(&unix_servers, &key.socket, &yes, BPF_ANY);
  }
  key.owner = OwnerOfCurrentProcess(network);
  if (key.owner != 0) CountUnixMessage(&key, name);
  return 0;
}

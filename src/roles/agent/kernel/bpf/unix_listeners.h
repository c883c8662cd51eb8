// Tells a Unix socket's two ends apart.
#pragma once

#include "roles/agent/kernel/bpf/kernel_types.h"

// An accepted socket has its listener's name. A client may have bound one of its own, and is then in the
// kernel's table of paths, or in the upper half of its table of sockets, which is for abstract names.
static __always_inline const struct unix_address* ListenersName(const struct sock* sk) {
  enum { kFirstAbstractBucket = 256 };
  const bool is_bound = BPF_CORE_READ(sk, __sk_common.skc_bind_node.pprev) ||
                        BPF_CORE_READ(sk, __sk_common.skc_hash) >= kFirstAbstractBucket;
  return is_bound ? 0 : BPF_CORE_READ((const struct unix_sock*)sk, addr);
}

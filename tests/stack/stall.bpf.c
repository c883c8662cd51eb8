// Keeps the CPU that runs it busy for as many nanoseconds as its packet's first eight bytes say. See
// stalls.py.
#include <linux/bpf.h>
// The helpers need the types above.
#include <bpf/bpf_helpers.h>

static long IsOver(__u32 turn, __u64* end) { return bpf_ktime_get_ns() >= *end; }

SEC("tc")
int stall(struct __sk_buff* packet) {
  __u64 end = 0;
  bpf_skb_load_bytes(packet, 0, &end, sizeof end);
  end += bpf_ktime_get_ns();
  bpf_loop(1 << 23, IsOver, &end, 0);
  return 0;
}

char LICENSE[] SEC("license") = "Dual BSD/GPL";

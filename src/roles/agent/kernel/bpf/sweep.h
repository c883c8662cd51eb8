// A server that gets no request sends no packet, so owner.h would never report it. These programs let the
// agent's process go through the kernel's list of processes instead. They are never attached.
//
// sock_diag can't do this job: it names no process, and entering a container's network namespace would take
// CAP_SYS_ADMIN. Task iterators show only the reader's PID namespace, which in a pod is empty.
//
// The programs hold no lock, so a task or a device may be freed under them. The reads survive that, every
// loop is bounded, and the next sweep finds what one has missed.
#pragma once

#include "roles/agent/kernel/bpf/owner.h"

enum { kMostDevices = 16, kMostAddresses = 8 };

DEFINE_MAP(process_page, BPF_MAP_TYPE_ARRAY, BPF_F_MMAPABLE, 1, uint32_t, struct ProcessPage);

#define HOLDER_OF(link, type, member) ((const type*)((uint64_t)(link) - (uint64_t) & ((type*)0)->member))

RIPPLE_INLINE struct ProcessPage* GetProcessPage(void) {
  return bpf_map_lookup_elem(&process_page, COPY(0U));
}

// Of a veth or a netkit device, whose private data both begin with the other end. Gives 0 unless that end is
// one of the host's links to containers.
RIPPLE_INLINE uint32_t LinkTo(const struct net_device* device) {
  const struct net_device* peer = 0;
  bpf_probe_read_kernel(&peer, sizeof(void*), (const char*)device + bpf_core_type_size(struct net_device));
  const uint32_t link = BPF_CORE_READ(peer, ifindex);
  const bool is_hosts = BPF_CORE_READ(peer, nd_net.net, net_cookie) == own_network;
  return is_hosts && bpf_map_lookup_elem(&container_links, &link) ? link : 0;
}

// The interface by which a watched container's namespace reaches the host, or 0 for any other namespace.
__noinline uint64_t DeviceToHost(uint64_t address) {
  const struct net* network = (const struct net*)address;
  const struct list_head* next = BPF_CORE_READ(network, dev_base_head.next);
  for (int i = 0; i < kMostDevices && next && next != &network->dev_base_head; ++i) {
    const struct net_device* device = HOLDER_OF(next, struct net_device, dev_list);
    if (LinkTo(device) != 0) return (uint64_t)device;
    next = BPF_CORE_READ(next, next);
  }
  return 0;
}

// Takes one step along the list. Returns whether there is more of it.
__noinline int ListNextProcess(void) {
  struct ProcessPage* page = GetProcessPage();
  if (!page) return false;
  const struct task_struct* last = (const struct task_struct*)page->last.task;
  const struct task_struct* process = HOLDER_OF(BPF_CORE_READ(last, tasks.next), struct task_struct, tasks);
  // The list is a ring, which begins and ends with the idle task.
  if (BPF_CORE_READ(process, tgid) == 0) return false;
  Identify(process, &page->last);
  if (!BPF_CORE_READ(process, mm)) return true;
  const struct net* network = BPF_CORE_READ(process, nsproxy, net_ns);
  struct ListedProcess* listed = &page->processes[page->count % kProcessesInPage];
  listed->network = BPF_CORE_READ(network, net_cookie);
  listed->link = 0;
  if (listed->network != own_network) {
    if (control.has_containers) listed->link = LinkTo((const void*)DeviceToHost((uint64_t)network));
    if (listed->link == 0) return true;
  }
  listed->id = page->last;
  listed->parent = (uint64_t)BPF_CORE_READ(process, real_parent, group_leader);
  ++page->count;
  return true;
}

RIPPLE_INLINE const struct task_struct* IdleTask(void) {
  enum { kMostAncestors = 128 };
  const struct task_struct* task = CurrentProcess();
  for (int i = 0; i < kMostAncestors && BPF_CORE_READ(task, tgid) != 0; ++i)
    task = BPF_CORE_READ(task, real_parent);
  return task;
}

// If the process at which the last page ended has gone, so has the rest of this sweep.
SEC("tc") int list_processes(struct __sk_buff* skb) {
  struct ProcessPage* page = GetProcessPage();
  if (!page) return 0;
  page->count = 0;
  const struct task_struct* last = (const struct task_struct*)page->last.task;
  if (!last) page->last.task = (uint64_t)IdleTask();
  bool more = record_owners && (!last || (BPF_CORE_READ(last, start_time) == page->last.started_ns &&
                                          BPF_CORE_READ(last, tasks.next, prev) == &last->tasks));
  for (int i = 0; i < kProcessesInPage && more; ++i) more = ListNextProcess();
  if (!more) __builtin_memset(&page->last, 0, sizeof page->last);
  return 0;
}

__noinline int ReportIfNew(const struct Sender* sender) {
  if (!sender) return 0;
  const struct Sender key = *sender;  // as with COPY
  return bpf_map_lookup_elem(&senders, &key) ? 0 : ReportSender(&key, 0, 0);
}

// Reports the wanted process as though it had made a call: in a container, one from each of its addresses.
SEC("tc") int sight_process(struct __sk_buff* skb) {
  const struct ProcessPage* page = GetProcessPage();
  if (!page) return 0;
  const struct task_struct* process = (const struct task_struct*)page->wanted.id.task;
  if (BPF_CORE_READ(process, start_time) != page->wanted.id.started_ns ||
      BPF_CORE_READ(process, self_exec_id) != page->wanted.id.execs || !BPF_CORE_READ(process, mm))
    return 0;
  struct Sender sender;
  __builtin_memset(&sender, 0, sizeof sender);
  sender.process = page->wanted.id;
  sender.network = page->wanted.network;
  sender.link = page->wanted.link;
  sender.in_container = sender.link != 0;
  sender.notice = kBySweep;
  if (!sender.in_container) return ReportIfNew(&sender);

  const struct net_device* device =
      (const void*)DeviceToHost((uint64_t)BPF_CORE_READ(process, nsproxy, net_ns));
  const struct in_ifaddr* v4 = BPF_CORE_READ(device, ip_ptr, ifa_list);
  for (int i = 0; i < kMostAddresses && v4; ++i, v4 = BPF_CORE_READ(v4, ifa_next)) {
    sender.wire.address = MapV4(BPF_CORE_READ(v4, ifa_local));
    ReportIfNew(&sender);
  }
  if (!bpf_core_type_exists(struct inet6_ifaddr)) return 0;
  const struct inet6_dev* v6 = BPF_CORE_READ(device, ip6_ptr);
  const struct list_head* next = BPF_CORE_READ(v6, addr_list.next);
  for (int i = 0; i < kMostAddresses && next && next != &v6->addr_list;
       ++i, next = BPF_CORE_READ(next, next)) {
    const struct inet6_ifaddr* address = HOLDER_OF(next, struct inet6_ifaddr, if_list);
    BPF_CORE_READ_INTO(&sender.wire.address, address, addr);
    if (BPF_CORE_READ(address, scope) == 0) ReportIfNew(&sender);  // which is a global one
  }
  return 0;
}

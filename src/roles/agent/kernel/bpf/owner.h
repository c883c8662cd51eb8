// Finds the process that sends a packet, and lets the agent's process look at that one's sockets.
// roles/agent/owners/ makes owners of them.
#pragma once

#include "roles/agent/kernel/bpf/owner_arguments.h"
#include "roles/agent/kernel/bpf/roles.h"

enum { kResightingSeconds = 5 };

struct KnownSender {
  uint32_t owner;
  uint32_t reported_s;
};

// In place of the stack, of which a program has only 512 bytes.
DEFINE_MAP(sender_scratch, BPF_MAP_TYPE_PERCPU_ARRAY, 0, 1, uint32_t, struct Sender);
// An entry that is pushed out only makes its sender get a second ID.
DEFINE_MAP(senders, BPF_MAP_TYPE_LRU_HASH, 0, kMaxSenders, struct Sender, struct KnownSender);
DEFINE_MAP(inspection, BPF_MAP_TYPE_ARRAY, BPF_F_MMAPABLE, 1, uint32_t, struct Inspection);

struct {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
  __uint(max_entries, kSightingRingBytes);
} sightings SEC(".maps");

// The network namespaces of the containers that have been seen to send.
DEFINE_MAP(container_networks, BPF_MAP_TYPE_LRU_HASH, 0, kMaxInterfaces, uint64_t, bool);

uint32_t last_owner;

RIPPLE_INLINE const struct file* FileAt(struct file** files, uint32_t fd) {
  const struct file* file = 0;
  bpf_probe_read_kernel(&file, sizeof file, files + fd);
  return file;
}

RIPPLE_INLINE uint32_t FirstArgument(struct task_struct* task) {
  const void* registers = (const void*)bpf_task_pt_regs(task);
  const struct pt_regs___x86* x86 = registers;
  const struct pt_regs___arm64* arm = registers;
  if (bpf_core_field_exists(x86->di)) return x86->di;
  return bpf_core_field_exists(arm->orig_x0) ? arm->orig_x0 : 0;
}

// A packet may be sent by a timer or an ACK, while any task runs. So the task counts only if it has the
// socket open: as the first argument of its system call or, for io_uring, as the file that it opened last.
RIPPLE_INLINE bool HasOpen(struct task_struct* task, const struct sock* sk) {
  const struct file* file = BPF_CORE_READ(sk, sk_socket, file);
  if (!file) return false;
  const struct fdtable* table = task->files->fdt;
  struct file** files = BPF_CORE_READ(table, fd);
  const uint32_t argument = FirstArgument(task);
  const uint32_t newest = task->files->next_fd - 1;
  return (argument < table->max_fds && FileAt(files, argument) == file) ||
         (newest < table->max_fds && FileAt(files, newest) == file);
}

RIPPLE_INLINE void Identify(const struct task_struct* process, struct ProcessId* id) {
  id->task = (uint64_t)process;
  id->started_ns = BPF_CORE_READ(process, start_time);
  id->execs = BPF_CORE_READ(process, self_exec_id);
  id->cgroup = BPF_CORE_READ(process, cgroups, dfl_cgrp, kn, id);
}

RIPPLE_INLINE const struct task_struct* CurrentProcess(void) {
  const struct task_struct* task = (const struct task_struct*)bpf_get_current_task();
  return BPF_CORE_READ(task, group_leader);
}

RIPPLE_INLINE void DescribeLineage(const struct task_struct* process, struct ProcessFacts* lineage) {
  for (int i = 0; i < kLineageLength; ++i) {
    struct ProcessFacts* facts = &lineage[i];
    Identify(process, &facts->id);
    facts->execs_at_fork = BPF_CORE_READ(process, parent_exec_id);
    facts->session = (uint64_t)BPF_CORE_READ(process, signal, pids[PIDTYPE_SID]);
    facts->executable = BPF_CORE_READ(process, mm, exe_file, f_inode, i_ino);
    facts->folder = BPF_CORE_READ(process, fs, pwd.dentry, d_inode, i_ino);
    facts->stack = BPF_CORE_READ(process, mm, start_stack);
    BPF_CORE_READ_INTO(&facts->command, process, comm);
    // The first task is its own parent. Reading through null gives zeros.
    const struct task_struct* parent = BPF_CORE_READ(process, real_parent, group_leader);
    process = parent == process ? 0 : parent;
  }
}

RIPPLE_INLINE void NameCgroups(const struct cgroup* cgroup, char (*names)[kNameBytes]) {
  for (int i = 0; i < kCgroupDepth; ++i) {
    bpf_probe_read_kernel_str(names[i], kNameBytes, BPF_CORE_READ(cgroup, kn, name));
    cgroup = BPF_CORE_READ(cgroup, self.parent, cgroup);
  }
}

enum cgroup_subsys_id { memory_cgrp_id };
struct css_set___controllers {
  struct cgroup_subsys_state* subsys[1];
} __attribute__((preserve_access_index));

RIPPLE_INLINE const struct cgroup* MemoryCgroupOf(const struct task_struct* process) {
  if (!bpf_core_enum_value_exists(enum cgroup_subsys_id, memory_cgrp_id)) return 0;
  const struct css_set___controllers* set = (const void*)BPF_CORE_READ(process, cgroups);
  const struct cgroup_subsys_state* state = 0;
  const uint64_t offset = bpf_core_enum_value(enum cgroup_subsys_id, memory_cgrp_id) * sizeof(void*);
  bpf_probe_read_kernel(&state, sizeof(void*), (const char*)&set->subsys + offset);
  return BPF_CORE_READ(state, cgroup);
}

RIPPLE_INLINE uint32_t Seconds(void) { return bpf_ktime_get_coarse_ns() / 1000000000; }

// Returns the sender's ID, which is `owner` unless that is 0. A new sender gets none if the ring is full.
RIPPLE_INLINE uint32_t ReportSender(const struct Sender* sender, uint32_t owner, uint32_t now_s) {
  struct Sighting* sighting = bpf_ringbuf_reserve(&sightings, sizeof *sighting, 0);
  if (!sighting) return owner;
  if (owner == 0) owner = __sync_fetch_and_add(&last_owner, 1) + 1;
  const struct task_struct* process = (const struct task_struct*)sender->process.task;
  sighting->time_ns = bpf_ktime_get_ns();
  sighting->owner = owner;
  sighting->sender = *sender;
  sighting->home = BPF_CORE_READ(process, nsproxy, net_ns, net_cookie);
  DescribeLineage(process, sighting->lineage);
  NameCgroups(BPF_CORE_READ(process, cgroups, dfl_cgrp), sighting->cgroups);
  NameCgroups(MemoryCgroupOf(process), sighting->memory_cgroups);
  BPF_CORE_READ_STR_INTO(&sighting->hostname, process, nsproxy, uts_ns, name.nodename);
  const struct ArgumentReader* reader = GetArgumentReader();
  sighting->argument_bytes =
      sender->notice == kBySweep
          ? 0
          : AbridgeArguments(BPF_CORE_READ(process, mm, arg_start), BPF_CORE_READ(process, mm, arg_end));
  if (reader) bpf_probe_read_kernel(sighting->arguments, kArgumentBytes, reader->kept);
  const bool yes = true;
  if (sender->in_container) bpf_map_update_elem(&container_networks, &sender->network, &yes, BPF_ANY);
  bpf_ringbuf_submit(sighting, BPF_RB_NO_WAKEUP);
  const struct KnownSender known = {owner, now_s};
  bpf_map_update_elem(&senders, sender, &known, BPF_ANY);
  return owner;
}

// For a call or a reply that leaves a socket; `sent->client` is the sender. Returns an ID that is never
// reused, or 0 if this packet doesn't tell who sent it. A later one of its flow may.
__noinline uint32_t OwnerOfSender(struct __sk_buff* skb, const struct Tuple* sent) {
  const struct sock* sk = BPF_CORE_READ(KernelPacket(skb), sk);
  struct task_struct* task = bpf_get_current_task_btf();
  if (!sk || !sent || !HasOpen(task, sk)) return 0;

  const uint32_t only = 0;
  struct Sender* sender = bpf_map_lookup_elem(&sender_scratch, &only);
  if (!sender) return 0;
  __builtin_memset(sender, 0, sizeof *sender);
  const struct task_struct* process = task->group_leader;
  sender->process.task = (uint64_t)CurrentProcess();
  sender->process.started_ns = process->start_time;
  sender->process.execs = process->self_exec_id;
  sender->process.cgroup = process->cgroups->dfl_cgrp->kn->id;
  sender->network = NetworkOf(sk);
  sender->in_container = IsInContainer(skb, sk);
  const bool udp = BPF_CORE_READ(sk, sk_type) == kDatagramSocket;
  const bool serves = udp ? IsUdpServer(sk) && IsOpenToAll(sk) : WasAccepted(sk);
  if (sender->in_container) sender->link = skb->ifindex;
  if (serves || sender->in_container) sender->wire.address = sent->client;
  if (serves) {
    sender->wire.port = sent->client_port;
    sender->wire.udp = udp;
    sender->socket_port = BPF_CORE_READ(sk, __sk_common.skc_num);
  }
  const struct KnownSender* known = bpf_map_lookup_elem(&senders, sender);
  const uint32_t owner = known ? known->owner : 0;
  const bool due = !known || (serves && Seconds() - known->reported_s >= kResightingSeconds);
  return due ? ReportSender(sender, owner, Seconds()) : owner;
}

// The same where there is no packet, as over a Unix socket.
RIPPLE_INLINE uint32_t OwnerOfCurrentProcess(uint64_t network) {
  struct Sender sender;
  __builtin_memset(&sender, 0, sizeof sender);
  Identify(CurrentProcess(), &sender.process);
  sender.network = network;
  sender.in_container = network != own_network;
  sender.notice = kByUnixSocket;
  const struct KnownSender* known = bpf_map_lookup_elem(&senders, &sender);
  return known ? known->owner : ReportSender(&sender, 0, 0);
}

RIPPLE_INLINE struct Inspection* GetInspection(void) {
  const uint32_t only = 0;
  return bpf_map_lookup_elem(&inspection, &only);
}

// Adds the file to the inspection's answer if it is a socket that takes requests or makes calls.
__noinline int InspectFile(uint64_t address) {
  struct Inspection* answer = GetInspection();
  const struct file* file = (const struct file*)address;
  const struct socket* socket = BPF_CORE_READ(file, private_data);
  if (!answer || !socket || BPF_CORE_READ(socket, file) != file) return 0;
  const struct sock* sk = BPF_CORE_READ(socket, sk);
  const uint8_t state = BPF_CORE_READ(sk, __sk_common.skc_state);
  const bool accepted = state != BPF_TCP_LISTEN && state != BPF_TCP_CLOSE && WasAccepted(sk);
  const bool may_be_paired =
      BPF_CORE_READ(sk, __sk_common.skc_daddr) == BPF_CORE_READ(sk, __sk_common.skc_rcv_saddr);
  if (state != BPF_TCP_LISTEN && state != BPF_TCP_CLOSE && (!accepted || may_be_paired)) {
    answer->connections[answer->connection_count++ % kFilesInPage] = BPF_CORE_READ(file, f_inode, i_ino);
  }
  if (state != BPF_TCP_LISTEN && state != BPF_TCP_CLOSE && !accepted) return 0;
  const uint16_t family = BPF_CORE_READ(sk, __sk_common.skc_family);
  if (BPF_CORE_READ(sk, sk_socket) != socket) return 0;
  answer->unix_listeners += family == kFamilyUnix && state == BPF_TCP_LISTEN;
  if (family != kFamilyV4 && family != kFamilyV6) return 0;
  const bool udp = BPF_CORE_READ(sk, sk_type) == kDatagramSocket;
  if (!(udp ? IsOpenToAll(sk) : state != BPF_TCP_CLOSE) || NetworkOf(sk) != answer->network) return 0;

  struct HeldSocket held = {.socket = {.port = BPF_CORE_READ(sk, __sk_common.skc_num), .udp = udp}};
  held.use = accepted ? kSocketAccepted : udp && !IsUdpServer(sk) ? kSocketIsBound : kSocketListens;
  if (held.use == kSocketIsBound && HasNeverReceived(sk)) held.use = kSocketIsUnused;
  held.reusable = BPF_CORE_READ(sk, sk_reuseport_cb) != 0;
  ReadBoundAddress(sk, &held.socket.address);
  answer->sockets[answer->socket_count++ % kFilesInPage] = held;
  return 0;
}

__noinline int InspectChild(uint64_t address) {
  struct Inspection* answer = GetInspection();
  const struct task_struct* child = (const struct task_struct*)address;
  if (!answer) return 0;
  struct ProcessId* id = &answer->children[answer->child_count % kMaxChildren];
  Identify(child, id);
  answer->child_count +=
      id->cgroup == answer->process.cgroup && id->execs != BPF_CORE_READ(child, parent_exec_id);
  return 0;
}

RIPPLE_INLINE void InspectChildren(const struct task_struct* process) {
  const uint64_t offset = (uint64_t)&process->sibling - (uint64_t)process;
  const struct list_head* next = BPF_CORE_READ(process, children.next);
  for (int i = 0; i < kMaxChildren && next && next != &process->children; ++i) {
    InspectChild((uint64_t)next - offset);
    next = BPF_CORE_READ(next, next);
  }
}

// Never attached. The agent's process runs it, since it may not read other users' files in /proc. The task
// may have been freed, which the reads survive, and which shows as another process or a dead one.
SEC("tc") int inspect_process(struct __sk_buff* skb) {
  struct Inspection* answer = GetInspection();
  if (!answer) return 0;
  answer->asker = (uint64_t)CurrentProcess();
  answer->socket_count = 0;
  answer->connection_count = 0;
  answer->unix_listeners = 0;
  answer->child_count = 0;
  const struct task_struct* process = (const struct task_struct*)answer->process.task;
  const struct fdtable* table = BPF_CORE_READ(process, files, fdt);
  struct file** files = BPF_CORE_READ(table, fd);
  answer->file_count = BPF_CORE_READ(table, max_fds);
  BPF_CORE_READ_INTO(&answer->command, process, comm);
  for (uint32_t i = 0; i < kFilesInPage && answer->first_file + i < answer->file_count; ++i) {
    const struct file* file = FileAt(files, answer->first_file + i);
    if (file) InspectFile((uint64_t)file);
  }
  if (answer->first_file == 0) InspectChildren(process);
  struct ProcessId now;
  Identify(process, &now);
  answer->running = BPF_CORE_READ(process, files) && now.started_ns == answer->process.started_ns &&
                    now.execs == answer->process.execs && now.cgroup == answer->process.cgroup;
  return 0;
}

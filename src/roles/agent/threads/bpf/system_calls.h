// What a task's system call is, and which file it names.
#pragma once

#include <asm/unistd.h>
#include <linux/bpf.h>
#include <linux/futex.h>
#include <linux/magic.h>
// clang-format off: libbpf's headers need the kernel's types first.
#include <bpf/bpf_endian.h>
// clang-format on

#include "roles/agent/kernel/bpf/kernel_types.h"
#include "roles/agent/kernel/bpf/unix_listeners.h"
#include "roles/agent/threads/bpf/events.h"

enum { kTcp = 6, kUdp = 17 };
enum { kFileTypeBits = 0170000, kFifo = 0010000, kWaitAll = 0x100, kWouldBlock = -11, kShutSending = 1 };
enum { kInterruptible = 1, kUninterruptible = 2, kDead = 0x80 };

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct inet_sock___threads {
  int mc_index;
  struct ipv6_pinfo___threads {
    int mcast_oif;
  } * pinet6;
};
struct signal_struct___threads {
  struct hrtimer real_timer;
};
struct k_itimer {
  struct signal_struct* it_signal;
  union {
    struct {
      struct hrtimer timer;
    } real;
  } it;
};
#pragma clang attribute pop

// A task's registers as it entered the kernel.
struct Call {
  int number;  // negative outside a system call
  uint64_t arguments[4];
  uint64_t stack;
  uint64_t goroutine;  // the register in which Go keeps it
};

static __always_inline struct Call CallOf(struct task_struct* task) {
  const void* registers = (const void*)bpf_task_pt_regs(task);
  const struct pt_regs___x86* x86 = registers;
  const struct pt_regs___arm64* arm = registers;
  if (bpf_core_field_exists(x86->di))
    return (struct Call){x86->orig_ax, {x86->di, x86->si, x86->dx, x86->r10}, x86->sp, x86->r14};
  if (!bpf_core_field_exists(arm->orig_x0)) return (struct Call){-1};
  return (struct Call){
      arm->syscallno, {arm->orig_x0, arm->regs[1], arm->regs[2], arm->regs[3]}, arm->sp, arm->regs[28]};
}

static __always_inline bool Reads(int number) {
  return number == __NR_read || number == __NR_readv || number == __NR_recvfrom || number == __NR_recvmsg ||
         number == __NR_recvmmsg || number == __NR_splice;
}

static __always_inline bool Writes(int number) {
  return number == __NR_write || number == __NR_writev || number == __NR_sendto || number == __NR_sendmsg ||
         number == __NR_sendmmsg || number == __NR_sendfile || number == __NR_splice;
}

// Such a read may sleep again after it has taken some bytes.
static __always_inline bool WaitsForAll(const struct Call* call) {
  return (call->number == __NR_recvfrom && (call->arguments[3] & kWaitAll)) ||
         (call->number == __NR_recvmsg && (call->arguments[2] & kWaitAll));
}

// Whether it closes its second argument, by putting another file in its place. Java closes sockets so.
static __always_inline bool Replaces(int number) {
#ifdef __NR_dup2
  if (number == __NR_dup2) return true;
#endif
  return number == __NR_dup3;
}

static __always_inline bool WakesFutex(const struct Call* call) {
  const int operation = call->arguments[1] & FUTEX_CMD_MASK;
  return call->number == __NR_futex && operation != FUTEX_WAIT && operation != FUTEX_WAIT_BITSET &&
         operation != FUTEX_LOCK_PI && operation != FUTEX_WAIT_REQUEUE_PI;
}

static __always_inline enum SleepKind KindOfSleep(const struct Call* call) {
  switch (call->number) {
#ifdef __NR_poll
    case __NR_select:
      return kSleepsOnFiles;
    case __NR_epoll_wait:
      return kSleepsInEpoll;
    case __NR_poll:
#endif
    case __NR_ppoll:
      return call->arguments[1] == 1 ? kSleepsOnOneFile : kSleepsOnFiles;
    case __NR_pselect6:
      return kSleepsOnFiles;
    case __NR_epoll_pwait:
    case __NR_epoll_pwait2:
      return kSleepsInEpoll;
    case __NR_futex:
      return kSleepsOnFutex;
    case __NR_nanosleep:
    case __NR_clock_nanosleep:
      return kSleepsForTime;
    default:
      return Reads(call->number) ? kSleepsOnOneFile : kSleepsOtherwise;
  }
}

// What a descriptor stands for. If `object` is 0, it is of no interest.
struct Target {
  uint64_t object;
  const struct sock* socket;  // null for a pipe
  enum SocketKind kind;
};

static __always_inline uint64_t InodeOf(const struct sock* socket) {
  return BPF_CORE_READ(socket, sk_socket, file, f_inode, i_ino);
}

// The kernel notes in an accepted socket by which interface its SYN came. A program can't set that on a
// stream. The listener's backlog would not do, since it may be 0.
static __always_inline bool IsAccepted(const struct sock* socket) {
  const struct inet_sock___threads* inet = (const void*)socket;
  return BPF_CORE_READ(inet, mc_index) != 0 || BPF_CORE_READ(inet, pinet6, mcast_oif) != 0;
}

// Whether the timer ends in a signal to the task's process, as those of setitimer() and timer_create() do.
static __always_inline bool IsSignalsTimer(struct task_struct* task, uint64_t timer) {
  uint64_t signal = 0;
  bpf_probe_read_kernel(&signal, sizeof signal, &task->signal);
  const struct signal_struct___threads* of_process = 0;
  const struct k_itimer* posix = 0;
  if (timer - signal == __builtin_preserve_field_info(of_process->real_timer, BPF_FIELD_BYTE_OFFSET))
    return true;
  posix = (const void*)(timer - __builtin_preserve_field_info(posix->it.real.timer, BPF_FIELD_BYTE_OFFSET));
  return (uint64_t)BPF_CORE_READ(posix, it_signal) == signal;
}

static __always_inline struct Target TargetOf(struct task_struct* task, uint32_t descriptor, bool writing) {
  const struct Target none = {0};
  const struct fdtable* table = task->files->fdt;
  const struct file* file = 0;
  if (descriptor >= table->max_fds) return none;
  bpf_probe_read_kernel(&file, sizeof(void*), BPF_CORE_READ(table, fd) + descriptor);
  const struct inode* inode = BPF_CORE_READ(file, f_inode);
  const unsigned long system = BPF_CORE_READ(inode, i_sb, s_magic);
  // Unlike an address, this is not soon used again.
  const uint64_t number = BPF_CORE_READ(inode, i_ino);
  const void* inside = BPF_CORE_READ(file, private_data);
  if (system == ANON_INODE_FS_MAGIC) return (struct Target){(uint64_t)inside};
  if (system != SOCKFS_MAGIC)
    return (BPF_CORE_READ(inode, i_mode) & kFileTypeBits) == kFifo ? (struct Target){number} : none;

  const struct sock* socket = BPF_CORE_READ((const struct socket*)inside, sk);
  struct Target target = {number, socket};
  const uint16_t family = BPF_CORE_READ(socket, __sk_common.skc_family);
  if (family == kFamilyUnix) {
    const struct sock* peer = BPF_CORE_READ((const struct unix_sock*)socket, peer);
    const bool serves = ListenersName(socket);
    if (BPF_CORE_READ(socket, sk_type) == kDatagramSocket || !(serves || ListenersName(peer)))
      return (struct Target){writing ? InodeOf(peer) : number};
    target.kind = serves ? kUnixServer : kUnixClient;
    return target;
  }
  const uint16_t protocol = BPF_CORE_READ(socket, sk_protocol);
  if ((family != kFamilyV4 && family != kFamilyV6) || (protocol != kTcp && protocol != kUdp)) return none;
  target.kind = protocol == kUdp ? kUdpSocket : IsAccepted(socket) ? kTcpServer : kTcpClient;
  return target;
}

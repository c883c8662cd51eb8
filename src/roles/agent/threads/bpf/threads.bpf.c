// Reports the sends, reads, sleeps, wake-ups and timers of the followed processes, and skips all other tasks.
// It reads no payload. ../linker.h gives the events their meaning.
//
// One ring takes the events of all CPUs, so a cause always comes before its effect. For the same reason a
// send is reported as it begins, and a read as it ends.
#include "roles/agent/threads/bpf/system_calls.h"

struct {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
  __uint(max_entries, kThreadRingBytes);
} thread_events SEC(".maps");

// From the address of a process's main thread to its place.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, kFollowedPlaces);
  __type(key, uint64_t);
  __type(value, uint32_t);
} followed SEC(".maps");

// What a TCP socket had taken in, just before it was last used.
struct Intake {
  uint64_t arrived_us;  // by when the bytes up to `received` had come
  uint32_t received;    // these two are sequence numbers
  uint32_t copied;
};
struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 8192);
  __type(key, uint64_t);
  __type(value, struct Intake);
} intakes SEC(".maps");

const volatile int64_t tick_ns;  // fixed before loading
struct FollowedPlace places[kFollowedPlaces];
uint8_t hints[kFollowedHints];  // all zero unless every hook is attached

enum { kNotFollowed = -1, kMostTries = 8 };

static __always_inline uint64_t AddressOf(struct task_struct* task) {
  uint64_t address = 0;
  bpf_probe_read_kernel(&address, sizeof address, &task->group_leader);
  return address;
}

// Whether the thread is one of the JVM's own that wake many times a second. They run no code of the
// program's, so they keep no timeout and send no answer.
static __always_inline bool IsHousekeeper(const struct task_struct* task) {
  static const union {
    char text[16];
    uint64_t words[2];
  } kNames[] = {{"VM Periodic Tas"}, {"G1 Service"}, {"G1 Young RemSet"}, {"Monitor Deflati"}};
  uint64_t name[2];
  bpf_core_read(name, sizeof name, &task->comm);
  bool found = false;
#pragma unroll
  for (unsigned i = 0; i < sizeof kNames / sizeof *kNames; ++i)
    found |= name[0] == kNames[i].words[0] && name[1] == kNames[i].words[1];
  return found;
}

static __always_inline int PlaceOf(struct task_struct* task) {
  if (!hints[HintOfProcess(task->group_leader->start_time)]) return kNotFollowed;
  const uint64_t address = AddressOf(task);
  const uint32_t* found = bpf_map_lookup_elem(&followed, &address);
  if (!found || IsHousekeeper(task)) return kNotFollowed;
  const uint32_t place = *found % kFollowedPlaces;
  return places[place].started_ns == task->group_leader->start_time ? place : kNotFollowed;
}

static __always_inline struct FollowedPlace* At(uint32_t place) {
  uint64_t index = place;
  __asm__ volatile("" : "+r"(index));  // Linux 6.1's verifier must see the mask
  return &places[index % kFollowedPlaces];
}

__noinline int Report(const struct ThreadEvent* event) {
  if (!event) return 0;
  struct FollowedPlace* place = At(event->place);
  struct ThreadEvent* slot = 0;
  if (place->allowance > 0) slot = bpf_ringbuf_reserve(&thread_events, sizeof *slot, 0);
  if (!slot) {
    __sync_fetch_and_add(&place->gaps, 1);
    return 0;
  }
  __sync_fetch_and_add(&place->allowance, -1);
  *slot = *event;
  slot->time = bpf_ktime_get_ns();
  slot->gaps = place->gaps;
  bpf_ringbuf_submit(slot, BPF_RB_NO_WAKEUP);
  return 0;
}

// A goroutine's record begins with the bounds of its stack. They are only compared, and never kept.
static __always_inline uint64_t GoroutineOf(const struct Call* call, uint32_t index) {
  struct FollowedPlace* place = At(index);
  if (place->tries >= kMostTries) return 0;
  uint64_t bounds[2] = {0};
  bpf_probe_read_user(bounds, sizeof bounds, (const void*)call->goroutine);
  const uint64_t size = bounds[1] - bounds[0];
  const bool found = call->stack - bounds[0] < size && size <= 1 << 30 && (size & (size - 1)) == 0;
  place->tries = found ? 0 : place->tries + 1;
  return found ? call->goroutine : 0;
}

static __always_inline void Describe(const struct Call* call, const struct Target* target,
                                     struct ThreadEvent* event) {
  const struct sock* socket = target->socket;
  event->object = target->object;
  if (!socket) return;
  event->how = target->kind;
  event->goroutine = GoroutineOf(call, event->place);
  if (target->kind == kUnixServer)
    event->client = InodeOf(BPF_CORE_READ((const struct unix_sock*)socket, peer));
}

// TCP stamps a socket as each packet comes. But so does each send, and up to Linux 6.18 each read. So the
// stamp is taken before those, and stands until more bytes come.
static __always_inline void NoteIntake(const struct Target* target, bool starts_read) {
  const struct tcp_sock* tcp = (const void*)target->socket;
  const struct Intake now = {BPF_CORE_READ(tcp, tcp_mstamp), BPF_CORE_READ(tcp, rcv_nxt),
                             BPF_CORE_READ(tcp, copied_seq)};
  struct Intake* last = bpf_map_lookup_elem(&intakes, &target->object);
  if (!last) {
    bpf_map_update_elem(&intakes, &target->object, &now, BPF_ANY);
    return;
  }
  if (last->received != now.received) last->arrived_us = now.arrived_us;
  last->received = now.received;
  if (starts_read) last->copied = now.copied;
}

// The name is that of NameOfDatagram() in the packet sensor, and comes from the headers.
static __always_inline void ReportDatagram(struct task_struct* task, const struct Target* target, int place) {
  const struct sock* socket = target->socket;
  const struct udp_sock* udp = (const void*)socket;
  const struct sk_buff* first = 0;
  if (BPF_CORE_READ(udp, reader_queue.qlen) != 0) {
    first = BPF_CORE_READ(udp, reader_queue.next);
  } else if (BPF_CORE_READ(socket, sk_receive_queue.qlen) != 0) {
    first = BPF_CORE_READ(socket, sk_receive_queue.next);
  } else {
    return;
  }
  const unsigned char* head = BPF_CORE_READ(first, head);
  uint16_t ip[3] = {0};
  uint16_t port = 0;
  bpf_probe_read_kernel(ip, sizeof ip, head + BPF_CORE_READ(first, network_header));
  bpf_probe_read_kernel(&port, sizeof port, head + BPF_CORE_READ(first, transport_header));
  const uint16_t id = bpf_ntohs(ip[0]) >> 12 == 4 ? ip[2] : 0;
  struct ThreadEvent event = {.thread = task->pid, .place = place, .kind = kSocketHasDatagram};
  event.object = target->object;
  event.how = kUdpSocket;
  event.name = (uint32_t)bpf_ntohs(id != 0 ? id : port) << 16 | (uint16_t)BPF_CORE_READ(first, len);
  Report(&event);
}

// As a read begins, or is woken.
static __always_inline void LookAhead(struct task_struct* task, const struct Call* call, int place,
                                      bool starts) {
  const struct Target target = TargetOf(task, call->arguments[0], false);
  if (!target.socket) return;
  if (target.kind <= kTcpServer) NoteIntake(&target, starts || !WaitsForAll(call));
  if (target.kind == kUdpSocket && At(place)->sends_datagrams) ReportDatagram(task, &target, place);
}

// The length of a writev() or a sendmsg(), or 0 if it has many parts. This reads only the list of the parts.
static __always_inline uint32_t GatheredBytes(const struct Call* call) {
  enum { kMostParts = 3 };
  struct Span {
    uint64_t start, length;
  } parts[kMostParts] = {0}, list = {call->arguments[1], call->arguments[2]};
  // In a msghdr, the list comes after the peer's name.
  if (call->number == __NR_sendmsg)
    bpf_probe_read_user(&list, sizeof list, (const struct Span*)list.start + 1);
  if (list.length > kMostParts) return 0;
  for (uint64_t i = 0; i < kMostParts; ++i) {
    if (i < list.length) bpf_probe_read_user(&parts[i], sizeof *parts, (const struct Span*)list.start + i);
  }
  return parts[0].length + parts[1].length + parts[2].length;
}

SEC("tp_btf/sys_enter") int on_call(const uint64_t* arguments) {
  const int number = arguments[1];
  const bool closes = number == __NR_close || number == __NR_shutdown || Replaces(number);
  if (!Reads(number) && !Writes(number) && number != __NR_connect && !closes && number != __NR_rt_sigreturn)
    return 0;
  struct task_struct* task = bpf_get_current_task_btf();
  const int place = PlaceOf(task);
  if (place == kNotFollowed) return 0;
  const struct Call call = CallOf(task);
  struct ThreadEvent event = {.thread = task->pid, .place = place, .kind = kOtherInput};
  // Go preempts its goroutines by signals.
  if (number == __NR_rt_sigreturn) return At(place)->tries != 0 ? Report(&event) : 0;
  if (Reads(number)) LookAhead(task, &call, place, true);
  if (Reads(number) && !Writes(number)) return 0;

  uint32_t descriptor = number == __NR_splice ? call.arguments[2] : call.arguments[0];
  if (Replaces(number)) descriptor = call.arguments[1];
  const struct Target target = TargetOf(task, descriptor, true);
  const struct sock* socket = target.socket;
  if (target.object == 0 || (!socket && !Writes(number))) return 0;
  const bool is_tcp = socket && target.kind <= kTcpServer;
  if (number == __NR_connect && !is_tcp) return 0;
  // A client that only stops sending still reads the reply.
  const bool serves = target.kind == kTcpServer || target.kind == kUnixServer;
  if (number == __NR_shutdown && !serves && (int)call.arguments[1] == kShutSending) return 0;
  if (socket && target.kind == kUdpSocket) At(place)->sends_datagrams = true;
  if (Writes(number) && is_tcp) {
    if (BPF_CORE_READ(socket, __sk_common.skc_state) == BPF_TCP_SYN_SENT) return 0;
    event.name = BPF_CORE_READ((const struct tcp_sock*)socket, write_seq);
    NoteIntake(&target, false);
  }
  if (number == __NR_write || number == __NR_sendto) {
    event.bytes = call.arguments[2];
    if (event.bytes == 0) return 0;
  } else if (is_tcp && (number == __NR_writev || number == __NR_sendmsg)) {
    event.bytes = GatheredBytes(&call);
  }
  event.kind = !socket                  ? kPipeIsWritten
               : closes                 ? kSocketCloses
               : number == __NR_connect ? kSocketConnects
                                        : kSocketSends;
  Describe(&call, &target, &event);
  return Report(&event);
}

static __always_inline bool IsOtherInput(int number, long result) {
  if (number == __NR_accept || number == __NR_accept4 || number == __NR_waitid) return result >= 0;
  return (number == __NR_wait4 || number == __NR_io_getevents || number == __NR_io_pgetevents) && result > 0;
}

SEC("tp_btf/sys_exit") int on_return(const uint64_t* arguments) {
  struct task_struct* task = bpf_get_current_task_btf();
  const int place = PlaceOf(task);
  if (place == kNotFollowed) return 0;
  const struct Call call = CallOf(task);
  const long result = arguments[1];
  struct ThreadEvent event = {.thread = task->pid, .place = place, .kind = kOtherInput};
  if (IsOtherInput(call.number, result)) return Report(&event);
  if (!Reads(call.number) || (result == kWouldBlock && At(place)->tries != 0)) return 0;

  const struct Target target = TargetOf(task, call.arguments[0], false);
  const struct sock* socket = target.socket;
  if (target.object == 0) return 0;
  Describe(&call, &target, &event);
  if (result == kWouldBlock) {
    event.kind = kSocketIsEmpty;
    return event.goroutine != 0 ? Report(&event) : 0;
  }
  event.kind = socket ? kSocketReads : kPipeIsRead;
  event.bytes = result > 0 ? result : 0;
  if (socket && target.kind <= kTcpServer) {
    const struct tcp_sock* tcp = (const void*)socket;
    const struct Intake* before = bpf_map_lookup_elem(&intakes, &target.object);
    if (!before) return Report(&event);
    // The result may count messages, or under the kernel's TLS plain text, so it can't give the name.
    event.name = before->copied;
    const bool came_meanwhile =
        before->received == before->copied && before->received != BPF_CORE_READ(tcp, rcv_nxt);
    event.instant = (came_meanwhile ? BPF_CORE_READ(tcp, tcp_mstamp) : before->arrived_us) * 1000;
  }
  return Report(&event);
}

SEC("tp_btf/sched_switch") int on_switch(const uint64_t* arguments) {
  const bool preempted = arguments[0];
  const uint32_t state = arguments[3];
  if (preempted || !(state & (kInterruptible | kDead))) return 0;
  struct task_struct* task = bpf_get_current_task_btf();
  const int place = PlaceOf(task);
  if (place == kNotFollowed) return 0;
  const struct Call call = CallOf(task);
  struct ThreadEvent event = {.thread = task->pid, .place = place, .how = KindOfSleep(&call)};
  event.kind = state & kDead ? kThreadEnds : kThreadSleeps;
  event.stack = call.stack;
  if (event.kind == kThreadEnds || event.how != kSleepsOnOneFile) return Report(&event);

  uint32_t descriptor = call.arguments[0];
  if (!Reads(call.number))
    bpf_probe_read_user(&descriptor, sizeof descriptor, (const void*)call.arguments[0]);
  const struct Target target = TargetOf(task, descriptor, false);
  const struct sock* socket = target.socket;
  if (socket) event.object = target.object;
  if (!Reads(call.number)) {
    if (!socket) event.how = kSleepsOnFiles;  // it may stand for many, as an epoll's does
    return Report(&event);
  }
  const long ticks = BPF_CORE_READ(socket, sk_rcvtimeo);
  if (ticks > 0 && ticks < INT32_MAX) {
    struct ThreadEvent alarm = event;
    alarm.kind = kThreadSetsAlarm;
    alarm.instant = bpf_ktime_get_ns() + ticks * tick_ns;
    Report(&alarm);
  }
  return Report(&event);
}

// An interrupt that wakes a thread borrows whichever task is running. So that task is the waker only if its
// system call is one that wakes.
static __always_inline int ReportWaking(struct task_struct* woken, bool is_new) {
  const int place = PlaceOf(woken);
  if (place == kNotFollowed) return 0;
  struct ThreadEvent event = {.thread = woken->pid, .place = place, .kind = kThreadIsWoken};
  struct task_struct* task = bpf_get_current_task_btf();
  if (task->pid != woken->pid && PlaceOf(task) == place) {
    const struct Call call = CallOf(task);
    if (WakesFutex(&call) || call.number == __NR_exit || call.number == __NR_clone ||
        call.number == __NR_clone3 ||
        (Writes(call.number) && !TargetOf(task, call.arguments[0], true).socket))
      event.waker = task->pid;
  }
  const struct Call interrupted = CallOf(woken);
  event.how = KindOfSleep(&interrupted);
  event.stack = is_new ? 0 : interrupted.stack;
  Report(&event);
  if (Reads(interrupted.number)) LookAhead(woken, &interrupted, place, false);
  return 0;
}

SEC("tp_btf/sched_waking") int on_waking(const uint64_t* arguments) {
  struct task_struct* woken = (struct task_struct*)arguments[0];
  return woken->__state & kUninterruptible ? 0 : ReportWaking(woken, false);
}

SEC("tp_btf/sched_wakeup_new") int on_new_thread(const uint64_t* arguments) {
  return ReportWaking((struct task_struct*)arguments[0], true);
}

SEC("tp_btf/hrtimer_start") int on_timer(const uint64_t* arguments) {
  struct task_struct* task = bpf_get_current_task_btf();
  const int place = PlaceOf(task);
  if (place == kNotFollowed) return 0;
  const struct hrtimer* timer = (const struct hrtimer*)arguments[0];
  const struct Call call = CallOf(task);
  struct ThreadEvent event = {.thread = task->pid, .place = place, .kind = kThreadSetsAlarm};
  event.stack = call.stack;
  event.instant = timer->_softexpires - timer->base->offset;
  if (event.instant < 0) event.instant = 0;
  const struct task_struct* sleeper = BPF_CORE_READ((const struct hrtimer_sleeper*)timer, task);
  if ((uint64_t)sleeper == bpf_get_current_task()) return Report(&event);

  event.kind = kTimerIsSet;
  bpf_probe_read_kernel(&event.object, sizeof event.object,
                        arguments);  // the verifier must not see a pointer
  // One that repeats is set again as its signal is taken, whatever the thread is doing.
  if (IsSignalsTimer(task, event.object)) return Report(&event);
  // The clock's tick sets itself again. It shows the threads that spin, and so never sleep or wake.
  if (call.number < 0) {
    event.kind = kThreadRuns;
    return Report(&event);
  }
  // A timerfd that repeats is set again by each read. A socket's read meets only the kernel's own timers.
  if (call.number == __NR_read) return TargetOf(task, call.arguments[0], false).socket ? 0 : Report(&event);
  return call.number == __NR_timerfd_settime || call.number == __NR_io_uring_enter ? Report(&event) : 0;
}

char LICENSE[] SEC("license") = "Dual BSD/GPL";

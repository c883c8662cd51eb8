// A call is held only if each request that it could delay is in the count of its instance's open ones.
// Packets can't show that: a request may be older than the agent, or come by UDP, over a Unix socket or at a
// port that no plan lists. But its answer needs a socket. So the calling process's files are searched, with
// those of the ancestors that may have started it as their helper, and a named worker's with its front's. A
// search goes on in small steps, one with each call that could be a trial, and nothing is held until it has
// ended.
//
// A task or a file may be freed meanwhile. The reads survive that.
#pragma once

#include "roles/agent/kernel/bpf/failed_connects.h"
#include "roles/agent/kernel/bpf/open_requests.h"
#include "roles/agent/kernel/bpf/unix_listeners.h"
#include "roles/agent/kernel/bpf/unix_requests.h"

enum {
  kFilesInWord = 64,  // of the kernel's bitmap of open files
  kWordsInStep = 16,
  kFullWordsInStep = 4,  // those that have any file
  kSearchedAncestors = 3,

  kSearchPauseUs = 100000,  // between two searches, for each word that has any file
  kVerdictUs = 10000000,    // how long a search's result stands
};

struct SearchKey {
  uint32_t process;
  uint32_t caller;
};

struct Search {
  uint64_t task;   // whose files are being searched; 0 between searches
  uint64_t front;  // whose are searched last, or 0
  uint64_t began_us;
  uint64_t next_us;  // when the next may begin
  uint64_t clean_until_us;
  uint64_t serves_unix_until_us;
  uint64_t unix_request;   // the last that it has found
  uint32_t unix_requests;  // how many
  uint32_t has_ended;      // an earlier search has seen all of the files
  uint32_t word;
  uint32_t full_words;
  uint32_t ancestors;
  uint32_t taken;  // by a CPU
};

DEFINE_MAP(searches, BPF_MAP_TYPE_LRU_HASH, 0, kMaxServingProcesses, struct SearchKey, struct Search);

// For an accepted socket whose client the programs have not seen to speak.
__noinline int MayOweAnswer(uint64_t address) {
  const struct tcp_sock* tcp = (const void*)address;
  const struct inet_connection_sock* connection = (const void*)address;
  if (BPF_CORE_READ(tcp, data_segs_in) == 0) return false;
  const uint32_t sent = BPF_CORE_READ(tcp, lsndtime);
  const uint32_t silent_ticks = (uint32_t)bpf_jiffies64() - sent;
  return BPF_CORE_READ(tcp, data_segs_out) == 0 ||
         (int32_t)(BPF_CORE_READ(connection, icsk_ack.lrcvtime) - sent) > 0 ||
         (uint64_t)silent_ticks * kernel_tick_us < kLongestAnswerPauseUs;
}

// Gives the key of an accepted socket's flow, and the address at which it was called.
__noinline uint64_t KeyOfSocket(uint64_t address, struct Listener* called) {
  struct Tuple sent = {0};
  if (!called) return 0;
  ReadEnds((const struct sock*)address, &sent);
  *called = (struct Listener){sent.client, sent.client_port};
  return KeyOf(&sent, false, true);
}

enum SocketKind { kServesNothing, kServesByUdp, kServesByUnix, kServesByTcp };

// Gives 0 for any other kind of file.
__noinline uint64_t SocketAt(uint64_t files, uint32_t fd) {
  const struct file* file = FileAt((struct file**)files, fd);
  const struct socket* socket = BPF_CORE_READ(file, private_data);
  return socket && BPF_CORE_READ(socket, file) == file ? (uint64_t)BPF_CORE_READ(socket, sk) : 0;
}

__noinline int KindOfSocket(uint64_t address) {
  const struct sock* sk = (const struct sock*)address;
  const uint16_t family = BPF_CORE_READ(sk, __sk_common.skc_family);
  const uint8_t state = BPF_CORE_READ(sk, __sk_common.skc_state);
  const bool datagrams = BPF_CORE_READ(sk, sk_type) == kDatagramSocket;
  if (family == kFamilyUnix) return !datagrams && ListenersName(sk) ? kServesByUnix : kServesNothing;
  if ((family != kFamilyV4 && family != kFamilyV6) || !IsWatchedNetwork(NetworkOf(sk))) return kServesNothing;
  if (datagrams) return RoleOfUdp(sk) != kRoleClient && !HasNeverReceived(sk) ? kServesByUdp : kServesNothing;
  const bool may_answer = state == BPF_TCP_ESTABLISHED || state == BPF_TCP_CLOSE_WAIT;
  return may_answer && WasAccepted(sk) ? kServesByTcp : kServesNothing;
}

// Returns whether the connection may have an open request that the count of `caller` lacks. It also brings
// that count up to date.
__noinline int HidesRequest(const struct Visit* visit, uint64_t sk, uint32_t caller) {
  if (!visit) return true;
  struct Listener called = {0};
  struct Flow* flow = FlowAt(KeyOfSocket(sk, &called));
  if (!flow || flow->requests.last_us == 0) return MayOweAnswer(sk);
  if (!MayBeOpen(visit, flow, &called)) {
    Uncount(flow);
    return false;
  }
  if (caller == 0 || flow->instance != caller || (flow->past_first_request && MayOverlap(flow, &called)))
    return true;
  CountAsOpen(visit, flow);
  return false;
}

__noinline int FindUnixRequest(const struct Visit* visit, struct Search* search, uint64_t address) {
  if (!visit || !search) return 0;
  const struct sock* sk = (const struct sock*)address;
  const struct task_struct* holder = (const struct task_struct*)search->task;
  const uint64_t inode = BPF_CORE_READ(sk, sk_socket, file, f_inode, i_ino);
  search->unix_requests += inode != search->unix_request;
  search->unix_request = inode;
  search->serves_unix_until_us = visit->now_us + kVerdictUs;
  const bool may_be_old = !search->has_ended && WatchedUs(BPF_CORE_READ(holder, start_time) / 1000) < 0;
  return NoteUnixRequest(visit, inode, (uint64_t)ListenersName(sk), may_be_old);
}

RIPPLE_INLINE bool FileHidesRequest(const struct Visit* visit, struct Search* search, uint64_t sk,
                                    uint32_t caller) {
  const int kind = sk ? KindOfSocket(sk) : kServesNothing;
  if (kind == kServesByUnix) FindUnixRequest(visit, search, sk);
  return kind == kServesByTcp ? HidesRequest(visit, sk, caller) : kind == kServesByUdp;
}

// Gives the task's parent, if that belongs to the same unit or container, and else 0.
__noinline uint64_t ParentInSameService(uint64_t address) {
  const struct task_struct* task = (const struct task_struct*)address;
  const struct task_struct* parent = BPF_CORE_READ(task, real_parent, group_leader);
  const bool same = BPF_CORE_READ(parent, cgroups, dfl_cgrp) == BPF_CORE_READ(task, cgroups, dfl_cgrp) &&
                    BPF_CORE_READ(parent, nsproxy, net_ns) == BPF_CORE_READ(task, nsproxy, net_ns);
  return same && BPF_CORE_READ(parent, mm) ? (uint64_t)parent : 0;
}

RIPPLE_INLINE void EndSearch(const struct Visit* visit, struct Search* search, bool clean) {
  search->task = 0;
  search->clean_until_us = clean ? visit->now_us + kVerdictUs : 0;
  search->has_ended |= clean;
  // A short request is seen only by chance, so one that is hidden stands for others.
  const uint32_t pause_us =
      clean ? Least(search->full_words, kVerdictUs / kSearchPauseUs / 2) * kSearchPauseUs : kVerdictUs;
  // Only a search shows a Unix server's requests, so each of its calls has one, unless that takes long.
  const bool at_once =
      clean && visit->now_us < search->serves_unix_until_us && search->began_us == visit->now_us;
  search->next_us = at_once ? 0 : visit->now_us + pause_us;
}

// Searches the next word of files, or goes on to the next ancestor.
__noinline int SearchWord(const struct Visit* visit, struct Search* search, uint32_t caller) {
  if (!visit || !search) return 0;
  const struct task_struct* task = (const struct task_struct*)search->task;
  const struct fdtable* table = BPF_CORE_READ(task, files, fdt);
  if (!table) {
    EndSearch(visit, search, false);
    return 0;
  }
  if (search->word >= BPF_CORE_READ(table, max_fds) / kFilesInWord) {
    search->word = 0;
    search->task = search->ancestors++ < kSearchedAncestors ? ParentInSameService(search->task) : 0;
    if (search->task != 0) return 0;
    search->task = search->front;
    search->front = 0;
    search->ancestors = kSearchedAncestors;
    if (search->task == 0) EndSearch(visit, search, true);
    return 0;
  }
  uint64_t open = 0;
  bpf_probe_read_kernel(&open, sizeof open, BPF_CORE_READ(table, open_fds) + search->word);
  const uint64_t files = (uint64_t)BPF_CORE_READ(table, fd);
  for (uint32_t i = 0; i < kFilesInWord && open >> i != 0; ++i) {
    if (!FileHidesRequest(visit, search, SocketAt(files, search->word * kFilesInWord + i), caller)) continue;
    EndSearch(visit, search, false);
    return 0;
  }
  search->full_words += open != 0;
  ++search->word;
  return 0;
}

__noinline int BeginSearch(const struct Visit* visit, const struct Flow* flow, struct Search* search) {
  if (!visit || !flow || !search) return 0;
  const struct task_struct* task = (const struct task_struct*)flow->task;
  search->task = flow->task;
  search->began_us = visit->now_us;
  search->word = search->full_words = search->ancestors = search->unix_requests = 0;
  search->unix_request = 0;
  // A process that has ended may have left its connection to any other.
  if (BPF_CORE_READ(task, tgid) != flow->process) EndSearch(visit, search, false);
  search->front = 0;
  if (flow->caller == 0 || AnswersFor(flow) != 0) return 0;
  const struct Front* front = bpf_map_lookup_elem(&fronts, COPY(flow->caller));
  if (front) search->front = front->task;
  task = (const struct task_struct*)search->front;
  if (!front || BPF_CORE_READ(task, tgid) != front->process) EndSearch(visit, search, false);
  return 0;
}

RIPPLE_INLINE struct Search* SearchOf(const struct Flow* flow) {
  static const struct Search none;
  const struct SearchKey key = {flow->process, flow->caller};
  if (!bpf_map_lookup_elem(&searches, &key)) bpf_map_update_elem(&searches, &key, &none, BPF_NOEXIST);
  return bpf_map_lookup_elem(&searches, &key);
}

// For a call that could be a trial. The next function must follow.
__noinline int SearchSockets(const struct Visit* visit, const struct Flow* flow) {
  struct Search* search = flow ? SearchOf(flow) : 0;
  if (!visit || !search) return 0;
  if (visit->now_us >= search->next_us && __sync_bool_compare_and_swap(&search->taken, 0, 1)) {
    // What a search has counted must still be in the count when its result expires.
    if (search->task == 0 || Since(visit, search->began_us) >= kServingPeriodUs - kVerdictUs)
      BeginSearch(visit, flow, search);
    const uint32_t last = search->full_words + kFullWordsInStep;
    for (int i = 0; i < kWordsInStep && search->task != 0 && search->full_words < last; ++i)
      SearchWord(visit, search, flow->caller);
    search->taken = 0;
  }
  return 0;
}

// Before the call's trial, and again after it, when a mark is paid for. A sham is asked too, so that the coin
// doesn't choose which trials count.
__noinline int AreRequestsKnown(const struct Visit* visit, const struct Flow* flow) {
  struct Search* search = flow ? SearchOf(flow) : 0;
  if (!visit || !flow || !search || visit->now_us >= search->clean_until_us) return false;
  if (visit->now_us >= search->serves_unix_until_us) return true;
  if (search->task != 0 || search->began_us != visit->now_us || search->unix_requests > 1) return false;
  return search->unix_requests == 0 || UnixRequestPays(visit, flow, search->unix_request);
}

// For a call that has been held. A hidden request may have come since the last search, and must meet no
// second hold.
__noinline int SearchAgain(const struct Flow* flow) {
  struct Search* search = flow ? SearchOf(flow) : 0;
  if (search) search->began_us = search->next_us = search->clean_until_us = 0;
  return 0;
}

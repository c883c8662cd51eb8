// Which input each thread of one process is working on, and whether that input alone can have set it going.
//
// A thread works on the input that it read last. A thread that is woken from its idle place takes over the
// input of its waker. A thread that sleeps inside a job keeps its own, since its waker may only have freed a
// lock. The stack pointer tells the two apart: a thread idles where it sleeps least deep, or where requests
// find it.
//
// Such a link proves no wait, because a job may only have been queued behind the work on the input. An input
// is the sole cause of a send in these cases, which journal/kernel-witnesses.md argues:
//
// - Alone. The whole process slept when it came. Since then nothing else has come in, and no timer that was
//   set before is near.
// - Handed on. It woke its reader, and each thread from there to the sender had slept since before it came.
//   Each of them either slept inside this request's job, or acted within kBriefRun. No timer of theirs was
//   near, and nothing else worked for the request meanwhile.
// - In program order. The sender read the request, made the call, slept on the call's socket alone, and has
//   never left its job. Others may then work for the request too.
//
// A timer may end the wait for a reply, or send the answer. Any thread may keep it, but must then sleep with
// a deadline that is no later. So each reply is given the first deadline of the whole process, as
// journal/timers-and-lateness.md argues.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <vector>

#include "roles/agent/threads/bpf/events.h"
#include "roles/agent/threads/causes.h"

namespace ripplemap::threads {

// The last send before a reply.
struct Call {
  Step step;
  uint64_t sender = 0;
  Nanos sent = 0;
  bool blocks = false;   // the last caller that had to wait on this socket slept on it alone
  Nanos untimed = 0;     // how long after an earlier call on this socket the process's first timer was due
  uint32_t number = 0;   // among its request's
  bool is_tail = false;  // it is short, and follows from its socket's last reply, as an acknowledgement does
  std::shared_ptr<Request> behind;  // whose call was out before it on its socket
};

// Each method takes the event that it is about. Events must come in order, with none missing.
class Activity {
 public:
  static uint64_t ActorOf(const ThreadEvent& event) {
    return event.goroutine != 0 ? event.goroutine : event.thread;
  }

  // For every event that is not of a socket, and for kSocketIsEmpty.
  void Add(const ThreadEvent& event);

  // When the message that was read had come, if the kernel's stamp is `stamp`, or 0 if there is none.
  Nanos Arrival(const ThreadEvent& read, Nanos stamp);
  // Returns whether the input woke the reader. `call` is null unless it is a reply to one.
  bool Read(const ThreadEvent& read, const std::shared_ptr<Input>& input, Call* call = nullptr);
  // The same for a request's first piece. Its reader becomes its handler.
  void ReadRequest(const ThreadEvent& read, const std::shared_ptr<Input>& input);
  // For what carries no request on, such as the end of a connection.
  void ReadOther(const ThreadEvent& event);
  // For a send or a read that only keeps a connection going.
  void PassOver(const ThreadEvent& event);

  Step Send(const ThreadEvent& send);
  // For a connection's first send, which waited for the handshake that `dial` began.
  Step SendFirst(const ThreadEvent& send, const Call& dial);
  // After Send(), for a request that it answers. Says in that whether the answer came in program order.
  void NoteAnswer(const ThreadEvent& send, Request& request);

  size_t size() const { return threads_.size() + goroutines_.size() + pipes_.size() + timers_.size(); }

 private:
  struct Sleep {
    SleepKind kind = kSleepsOtherwise;
    uint64_t stack = 0;
    Nanos began = 0;
    Nanos deadline = kNever;
    uint64_t socket = 0;  // if it slept on that alone
    bool inside = false;  // of a job

    // Python waits for its interpreter's lock with a short timeout, and Java for a monitor.
    bool PollsLock() const { return kind == kSleepsOnFutex && deadline - began <= kTimerMargin; }
    bool IsPoll() const { return kind == kSleepsOnFiles || kind == kSleepsInEpoll; }
  };

  // Until when a thread's input is the sole cause of what it does, if there is no rival.
  struct Sole {
    Nanos until = 0;
    Ground ground = Ground::kNone;
  };

  // The sleep whose end, from outside the process or by a timer, set a row of wake-ups going.
  struct Rousing {
    Nanos at = 0;
    Nanos deadline = 0;
    bool by_loop = false;  // it was an idle poll of several files, which will be made again
  };

  struct Timer {
    Nanos deadline = kNever;

    std::shared_ptr<Input> input;  // under which it was set
  };

  // A thread or a goroutine.
  struct Actor {
    std::shared_ptr<Input> input;

    std::shared_ptr<Request> handles;  // it read this request, and has not left its job
    Nanos last_sent = 0;

    bool HandlesAnother(const std::shared_ptr<Input>& other) const {
      return IsOpen(handles.get()) && handles.get() != RequestOf(other);
    }
  };

  struct Goroutine : Actor {
    uint64_t awaited = 0;  // the socket that its last read found empty
  };

  struct Thread : Actor {
    bool awake = false;
    Sole sole;
    Sole was_sole;                     // for this input, before it slept again
    std::shared_ptr<Input> set_aside;  // its own, while it reads for other handlers
    Sleep sleep;                       // its latest
    Sleep roused_from;                 // the one that something outside the process last ended
    Nanos roused = 0;                  // when that was, if it has neither read nor sent since
    Rousing rousing;                   // that led to its latest wake-up
    Nanos woken_early = 0;             // before it had quite gone to sleep

    Nanos waited = 0;              // when its last sleep ended, but for a lock
    Nanos wait_deadline = kNever;  // of that sleep
    Nanos keeps = kNever;          // its entry in `kept_`
    uint64_t woken_from = 0;       // the place from which this input woke it
    uint64_t alarm_stack = 0;
    Nanos alarm = kNever;
    Timer timer;  // the one for which it last slept
    uint64_t least_deep = 0;
    uint64_t least_deep_since_answer = 0;
    absl::InlinedVector<uint64_t, 4> idle_places;
    int naps = 0;  // grows if over a third of its sleeps are for a time
    bool uses_sockets = false;
    bool is_monitor = false;  // of Go's runtime. It counts as always asleep

    void TakeUp(const std::shared_ptr<Input>& next, Sole how = {0, Ground::kNone}) {
      input = next;
      sole = was_sole = how;
    }
  };

  // The time since something outside last woke a process that was wholly asleep.
  struct Burst {
    Nanos began = 0;
    Nanos until = 0;    // the first deadline that stood then, or 0 once something else has come in
    int stirrings = 0;  // further wake-ups from outside, that are not known to be harmless
    std::shared_ptr<Input> input;
  };

  Thread& Find(uint32_t id);
  Thread& Running(uint32_t id, Nanos now);
  Actor& ActorIn(const ThreadEvent& event, Thread& thread);
  void SetAwake(Thread& thread, bool awake, Nanos now);

  bool IsInside(const Thread& thread, const Sleep& sleep) const;
  void NoteSleep(Thread& thread, Sleep& sleep) const;
  void GoToSleep(const ThreadEvent& event);
  void Wake(const ThreadEvent& event);
  void WakeByThread(Thread& thread, const Thread& waker, Nanos now);

  const Timer* DueTimer(const Thread& thread, Nanos now) const;
  bool IsAlone(Nanos until) const { return until < burst_.until && burst_.stirrings == 0; }
  void SetTimer(const ThreadEvent& event);
  void ReadPipe(const ThreadEvent& event);
  Nanos FirstTimer();
  void Keep(Thread& thread, Nanos deadline);
  Nanos FirstTimerFor(const Input& reply, const Thread& reader, Call& call);
  Sole SoleAfter(const Sleep& sleep, Nanos woken, bool in_job);
  void ReadInBurst(const Thread& thread, const std::shared_ptr<Input>& input, const Call* call);
  Ground GroundOf(const Thread& thread, const Actor& actor, Nanos now) const;
  bool HasRival(const Input& input) const;
  Nanos AwaitedUntil(const ThreadEvent& read, Nanos arrived);

  absl::flat_hash_map<uint32_t, std::unique_ptr<Thread>> threads_;
  absl::flat_hash_map<uint64_t, Goroutine> goroutines_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Input>>
      pipes_;                                    // that it writes, with the last writer's input
  absl::flat_hash_map<uint64_t, Timer> timers_;  // that belong to no sleep
  absl::btree_multiset<Nanos> deadlines_;        // of the sleeping threads
  // The deadline of each thread's last sleep, unless it is a request's handler. It stands while the thread is
  // awake, since the timer may only have to be set again.
  absl::btree_multiset<Nanos> kept_;
  Nanos began_ = kNever;  // to follow the process
  std::vector<const Thread*> awake_;
  Burst burst_;
  Nanos asleep_since_ = 0;
  Nanos unlisted_timers_until_ = 0;
  bool is_go_ = false;
  std::shared_ptr<Nanos> taken_over_ = std::make_shared<Nanos>(INT64_MIN);  // as in Request
};

}  // namespace ripplemap::threads

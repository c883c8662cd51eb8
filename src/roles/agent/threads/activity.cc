#include "roles/agent/threads/activity.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace ripplemap::threads {
namespace {

// Fitted: a pool's ways of waiting differ by up to this many bytes of stack.
constexpr uint64_t kIdleDepth = 128;
// The kernel can report a wake-up just before the sleep that it ends.
constexpr Nanos kFallingAsleep = 20'000;
// Loops round their timeouts up to milliseconds, so one timer's deadline varies by this much.
constexpr Nanos kRounding = 1'100'000;
// The same for a timerfd that is set again for the time that remains.
constexpr Nanos kResetting = 50'000;
constexpr size_t kMostIdlePlaces = 8;
constexpr size_t kMostTimers = 64;

bool Coincide(Nanos a, Nanos b) { return std::abs(a - b) <= kSameMoment; }

void Stir(const std::shared_ptr<Input>& input, Nanos now) {
  Request* request = RequestOf(input);
  if (request == nullptr) return;
  if (request->stirs[0].input != input.get()) request->stirs[1] = request->stirs[0];
  request->stirs[0] = {input.get(), now};
}

template <typename Actor>
bool HandlesAnother(const Actor& actor, const std::shared_ptr<Input>& input) {
  return IsOpen(actor.handles.get()) && actor.handles.get() != RequestOf(input);
}

template <typename Thread>
void TakeUp(Thread& thread, const std::shared_ptr<Input>& input, Nanos sole_until = 0) {
  thread.input = input;
  thread.sole_until = thread.was_sole_until = sole_until;
}

}  // namespace

void Activity::Add(const ThreadEvent& event) {
  switch (event.kind) {
    case kThreadSleeps:
      return GoToSleep(event);
    case kThreadIsWoken:
      return Wake(event);
    case kTimerIsSet:
      return SetTimer(event);
    case kPipeIsRead:
      return ReadPipe(event);
    case kOtherInput:
      return ReadOther(event);
    case kThreadRuns:
      Running(event.thread, event.time);
      return;
    case kThreadSetsAlarm: {
      Thread& thread = Running(event.thread, event.time);
      thread.alarm_stack = event.stack;
      thread.alarm = event.instant;
      return;
    }
    case kThreadEnds: {
      Thread& thread = Running(event.thread, event.time);
      Stir(thread.input, event.time);
      thread.sleep.deadline = kNever;
      SetAwake(thread, false, event.time);
      threads_.erase(event.thread);
      return;
    }
    case kPipeIsWritten:
      pipes_[event.object] = Running(event.thread, event.time).input;
      return;
    case kSocketIsEmpty: {
      ActorIn(event, Running(event.thread, event.time));
      Goroutine& goroutine = goroutines_[event.goroutine];
      goroutine.awaited = event.object;
      return;
    }
    default:
      return;
  }
}

Activity::Thread& Activity::Find(uint32_t id) {
  std::unique_ptr<Thread>& thread = threads_[id];
  if (!thread) thread = std::make_unique<Thread>();
  return *thread;
}

Activity::Thread& Activity::Running(uint32_t id, Nanos now) {
  Thread& thread = Find(id);
  if (!thread.awake && !IsRuntimesMonitor(thread)) {
    burst_.until = 0;  // nothing that was seen woke it
    SetAwake(thread, true, now);
  }
  if (IsAlone(now) && burst_.input && thread.input != burst_.input && !HandlesAnother(thread, burst_.input))
    TakeUp(thread, burst_.input);
  return thread;
}

Activity::Actor& Activity::ActorIn(const ThreadEvent& event, Thread& thread) {
  thread.uses_sockets = true;
  SetAwake(thread, true, event.time);
  if (event.goroutine == 0) return thread;
  is_go_ = true;
  return goroutines_[event.goroutine];
}

void Activity::SetAwake(Thread& thread, bool awake, Nanos now) {
  if (std::exchange(thread.awake, awake) == awake) return;
  if (awake) {
    awake_.push_back(&thread);
    if (thread.sleep.deadline != kNever) deadlines_.erase(deadlines_.find(thread.sleep.deadline));
    return;
  }
  std::erase(awake_, &thread);
  if (thread.sleep.deadline != kNever) deadlines_.insert(thread.sleep.deadline);
  if (awake_.empty()) asleep_since_ = now;
}

bool Activity::IsInside(const Thread& thread, const Sleep& sleep) const {
  if (is_go_ || sleep.kind == kSleepsInEpoll) return false;
  // Whether the file is its own call's shows when it reads.
  if (sleep.kind == kSleepsOnOneFile) return true;
  if (std::ranges::find(thread.idle_places, sleep.stack) != thread.idle_places.end()) return false;
  if (sleep.kind == kSleepsOnFiles) return thread.handles && !thread.idle_places.empty();
  return sleep.stack + kIdleDepth < thread.least_deep;
}

void Activity::NoteSleep(Thread& thread, Sleep& sleep) const {
  thread.least_deep = std::max(thread.least_deep, sleep.stack);
  thread.least_deep_since_answer = std::max(thread.least_deep_since_answer, sleep.stack);
  sleep.inside = sleep.stack != 0 && IsInside(thread, sleep);
  if (!sleep.inside) thread.handles = nullptr;
}

void Activity::GoToSleep(const ThreadEvent& event) {
  Thread& thread = Running(event.thread, event.time);
  const Nanos alarm = std::exchange(thread.alarm, kNever);
  if (event.time - std::exchange(thread.woken_early, 0) < kFallingAsleep) return;
  Sleep sleep{static_cast<SleepKind>(event.how), event.stack, event.time};
  if (thread.alarm_stack == event.stack) sleep.deadline = alarm;
  // Go's own timers never use nanosleep. Its monitor thread does, at up to 50 kHz, and runs no goroutine.
  thread.naps |= sleep.kind == kSleepsForTime;
  if (IsRuntimesMonitor(thread)) {
    if (thread.awake) thread.sleep.deadline = kNever;
    return SetAwake(thread, false, event.time);
  }

  Stir(thread.input, event.time);
  NoteSleep(thread, sleep);
  if (thread.handles && sleep.kind == kSleepsOnOneFile) thread.handles->reader_blocked = true;
  // A thread that goes back to the sleep from which an input woke it was waiting for something else.
  const bool goes_on = sleep.inside && sleep.stack != thread.woken_from &&
                       (sleep.kind == kSleepsOnFutex || sleep.kind == kSleepsForTime);
  if (!goes_on) thread.sole_until = thread.roused = 0;
  if (sleep.deadline != kNever && std::abs(sleep.deadline - thread.timer.deadline) > kRounding)
    thread.timer = {sleep.deadline, event.time, thread.input};
  thread.sleep = sleep;
  SetAwake(thread, false, event.time);
}

void Activity::Wake(const ThreadEvent& event) {
  const Nanos now = event.time;
  const Thread* waker = event.waker == 0 ? nullptr : &Running(event.waker, now);
  Thread& thread = Find(event.thread);
  if (IsRuntimesMonitor(thread)) return;
  if (thread.awake || thread.sleep.began == 0) {
    // Its sleep was not seen: it had not quite begun, or it began before the following.
    thread.woken_early = thread.awake ? now : 0;
    thread.sleep = {static_cast<SleepKind>(event.how), event.stack, thread.woken_early};
    NoteSleep(thread, thread.sleep);
    thread.sole_until = 0;
  }
  if (waker != nullptr) {
    WakeByThread(thread, *waker, now);
  } else if (const Timer* timer = DueTimer(thread, now)) {
    WakeByTimer(thread, *timer, now);
  } else {
    if (awake_.empty()) {
      burst_ = {now, std::min(deadlines_.empty() ? kNever : *deadlines_.begin(), FirstTimer())};
    } else {
      ++burst_.stirrings;
    }
    thread.roused = now;
    thread.roused_from = thread.sleep;
    thread.woken_from = thread.sleep.stack;
    thread.sole_until = 0;
    if (!thread.sleep.inside) TakeUp(thread, nullptr);
  }
  SetAwake(thread, true, now);
}

void Activity::WakeByThread(Thread& thread, const Thread& waker, Nanos now) {
  const Sleep& sleep = thread.sleep;
  const std::shared_ptr<Input>& input = waker.input;
  const Request* own = RequestOf(thread.input);
  const bool same_request = own != nullptr && own == RequestOf(input);
  // Python waits for its interpreter's lock with a short timeout.
  const bool polls_lock =
      !is_go_ && sleep.kind == kSleepsOnFutex && sleep.deadline - sleep.began <= kTimerMargin;
  const bool is_idle = (!sleep.inside || sleep.kind == kSleepsOnOneFile) && !polls_lock && !thread.handles;
  if (!same_request && IsOpen(own) && !is_idle) {
    if (input && thread.handles && !polls_lock) input->strayed = true;
    return;
  }

  const bool again = input == thread.input && thread.was_sole_until != 0;
  const bool sole = GroundOf(waker, now) != Ground::kNone && (again || sleep.began < input->arrived) &&
                    sleep.deadline > input->arrived + kTimerMargin;
  if (!sole && same_request && now < thread.sole_until) return;
  if (!sole) return TakeUp(thread, input);
  if (again && sleep.inside) {
    thread.sole_until = thread.was_sole_until;
    return;
  }
  const bool in_job = sleep.inside && same_request && !is_idle;
  TakeUp(thread, input, in_job ? kNever : EndOfBriefRun(sleep, now));
  thread.woken_from = sleep.stack;
}

const Activity::Timer* Activity::DueTimer(const Thread& thread, Nanos now) const {
  if (now >= thread.sleep.deadline) return &thread.timer;
  if (thread.sleep.kind == kSleepsOnFutex) return nullptr;
  for (const auto& [object, timer] : timers_) {
    if (thread.sleep.began - kFallingAsleep <= timer.deadline && timer.deadline <= now &&
        now - timer.deadline < kTimerMargin)
      return &timer;
  }
  return nullptr;
}

void Activity::WakeByTimer(Thread& thread, const Timer& timer, Nanos now) {
  if (Request* request = RequestOf(timer.input); request != nullptr && request != thread.handles.get()) {
    request->timer_set = std::min(request->timer_set, timer.set);
    request->timer_fired = now;
  }
  if (!thread.sleep.inside && timer.input != thread.input) TakeUp(thread, timer.input);
}

void Activity::SetTimer(const ThreadEvent& event) {
  const Thread& thread = Running(event.thread, event.time);
  Timer& timer = timers_[event.object];
  if (std::abs(event.instant - timer.deadline) > kResetting)
    timer = {.set = event.time, .input = thread.input};
  timer.deadline = event.instant;
  pipes_[event.object] = timer.input;  // a timerfd has its timer's address
  if (timers_.size() <= kMostTimers) return;
  for (const auto& [object, dropped] : std::exchange(timers_, {}))
    unlisted_timers_until_ = std::max(unlisted_timers_until_, dropped.deadline);
}

// A timer that was due before the whole process last went to sleep has had its effect.
Nanos Activity::FirstTimer() {
  Nanos first = unlisted_timers_until_ > asleep_since_ ? 0 : kNever;
  if (timers_.empty()) return first;
  absl::erase_if(timers_, [&](const auto& timer) { return timer.second.deadline < asleep_since_; });
  for (const auto& [object, timer] : timers_) first = std::min(first, timer.deadline);
  return first;
}

Nanos Activity::EndOfBriefRun(const Sleep& sleep, Nanos woken) {
  return std::clamp<Nanos>(std::min(sleep.deadline, FirstTimer()) - kTimerMargin, 0, woken + kBriefRun);
}

void Activity::ReadPipe(const ThreadEvent& event) {
  const auto pipe = pipes_.find(event.object);
  if (pipe == pipes_.end()) return ReadOther(event);
  Thread& thread = Running(event.thread, event.time);
  if (thread.input == pipe->second || HandlesAnother(thread, pipe->second)) return;
  thread.roused = 0;
  TakeUp(thread, pipe->second);
}

void Activity::ReadOther(const ThreadEvent& event) {
  burst_.until = 0;
  Thread& thread = Running(event.thread, event.time);
  thread.roused = 0;
  thread.sole_until = thread.was_sole_until = 0;
}

void Activity::PassOver(const ThreadEvent& event) {
  Thread& thread = Running(event.thread, event.time);
  if (event.kind != kSocketReads || thread.roused <= burst_.began || !Coincide(thread.roused, event.instant))
    return;
  thread.roused = 0;
  --burst_.stirrings;
}

Nanos Activity::Arrival(const ThreadEvent& read, Nanos stamp) {
  const Nanos roused = Find(read.thread).roused;
  if (stamp == 0) return roused != 0 ? roused : read.time;
  // The stamp is that of the message's last packet so far.
  return Coincide(roused, stamp) ? std::min(roused, stamp) : stamp;
}

bool Activity::Read(const ThreadEvent& read, const std::shared_ptr<Input>& input, bool own_call) {
  Thread& thread = Running(read.thread, read.time);
  Actor& actor = ActorIn(read, thread);
  if (!burst_.input && Coincide(burst_.began, input->arrived) && asleep_since_ < input->arrived) {
    burst_.input = input;
  } else if (burst_.input != input) {
    burst_.until = 0;
  }
  if (actor.handles != input->request) actor.handles = nullptr;
  Stir(input, read.time);

  const Sleep& sleep = thread.roused_from;
  const Nanos roused = std::exchange(thread.roused, 0);
  const bool woke = Coincide(roused, input->arrived) && sleep.began < input->arrived;
  bool blocked = false;
  if (woke) {
    const bool in_job = own_call && sleep.inside && sleep.deadline > roused + kTimerMargin &&
                        (sleep.kind == kSleepsOnOneFile || sleep.kind == kSleepsOnFiles);
    TakeUp(thread, input, in_job ? kNever : EndOfBriefRun(sleep, roused));
    blocked = in_job && sleep.kind == kSleepsOnOneFile;
  } else if (thread.input != input) {
    TakeUp(thread, input);
  }
  if (read.goroutine != 0) {
    auto& goroutine = static_cast<Goroutine&>(actor);
    blocked = own_call && std::exchange(goroutine.awaited, 0) == read.object;
    goroutine.input = input;
  }
  if (blocked && actor.handles) input->blocked_reader = actor.handles->reader_blocked = true;
  return woke;
}

void Activity::ReadRequest(const ThreadEvent& read, const std::shared_ptr<Input>& input) {
  Read(read, input, false);
  Thread& thread = Find(read.thread);
  ActorIn(read, thread).handles = input->request;
  input->request->taken_over = taken_over_;
  // A loop is found in its poll. A pool's thread may have waited for locks since it left its place.
  const uint64_t between = std::exchange(thread.least_deep_since_answer, 0);
  const uint64_t place = thread.sleep.kind == kSleepsOnFiles ? thread.sleep.stack : between;
  auto& places = thread.idle_places;
  if (between == 0 || std::ranges::find(places, place) != places.end()) return;
  if (places.size() == kMostIdlePlaces) places.erase(places.begin());
  places.push_back(place);
}

bool Activity::HasRival(const Input& input) const {
  const Request* request = input.request.get();
  const Request::Stir& other = request->stirs[request->stirs[0].input == &input ? 1 : 0];
  return other.at > input.arrived || std::ranges::any_of(awake_, [&](const Thread* thread) {
           return RequestOf(thread->input) == request && thread->input.get() != &input;
         });
}

Ground Activity::GroundOf(const Actor& actor, Nanos now) const {
  const Input* input = actor.input.get();
  if (input == nullptr || !input->request) return Ground::kNone;
  if (burst_.input == actor.input && IsAlone(now + kTimerMargin)) return Ground::kFirm;
  if (now < actor.sole_until && !HasRival(*input))
    return actor.sole_until == kNever ? Ground::kJob : Ground::kFirm;
  const bool in_order = input->blocked_reader && actor.handles == input->request;
  return in_order && !input->request->TimerSpans(input->arrived) ? Ground::kJob : Ground::kNone;
}

Step Activity::Send(const ThreadEvent& send) {
  Thread& thread = Running(send.thread, send.time);
  Actor& actor = ActorIn(send, thread);
  thread.roused = 0;
  // The kernel doesn't see one goroutine wake another, but the woken one mostly runs next on the same thread.
  if (&actor != &thread && IsOpen(RequestOf(actor.input))) {
    if (RequestOf(thread.input) == RequestOf(actor.input) && thread.input->arrived >= actor.input->arrived) {
      actor.input = thread.input;
    } else {
      TakeUp(thread, actor.input);
    }
  }
  Stir(thread.input, send.time);
  return {thread.input, GroundOf({thread.input, thread.sole_until, actor.handles}, send.time)};
}

Step Activity::SendFirst(const ThreadEvent& send, const Step& dial, Nanos dialled) {
  if (dialled < burst_.began) burst_.until = 0;  // the handshake's end came from outside
  Step step = Send(send);
  if (step.input == dial.input) return {step.input, std::max(step.ground, dial.ground)};
  Thread& thread = Find(send.thread);
  if (HandlesAnother(ActorIn(send, thread), dial.input) || (step.input && !IsOpen(RequestOf(dial.input))))
    return step;
  TakeUp(thread, dial.input);
  return dial;
}

void Activity::NoteAnswer(const ThreadEvent& send, Request& request) {
  if (request.reader_blocked && request.reader != ActorOf(send) && request.carrier != Carrier::kDelivery)
    *taken_over_ = send.time;
  Thread& thread = Find(send.thread);
  thread.least_deep_since_answer = 0;
  Actor& actor = ActorIn(send, thread);
  request.in_program_order = actor.handles.get() == &request;
  if (request.in_program_order) actor.handles = nullptr;
}

}  // namespace ripplemap::threads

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

constexpr int kMostNaps = 16;
constexpr size_t kMostTimers = 64;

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
      Keep(thread, kNever);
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
      if (goroutine.handles && goroutine.handles->EndsByReading(event.object)) goroutine.handles = nullptr;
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
  if (!thread.awake && !thread.is_monitor) {
    burst_.until = 0;  // nothing that was seen woke it
    SetAwake(thread, true, now);
  }
  if (IsAlone(now) && burst_.input && thread.input != burst_.input && !thread.HandlesAnother(burst_.input))
    thread.TakeUp(burst_.input);
  return thread;
}

Activity::Actor& Activity::ActorIn(const ThreadEvent& event, Thread& thread) {
  thread.uses_sockets = true;
  thread.is_monitor = false;
  SetAwake(thread, true, event.time);
  if (event.goroutine == 0) return thread;
  is_go_ = true;
  return goroutines_[event.goroutine];
}

void Activity::SetAwake(Thread& thread, bool awake, Nanos now) {
  if (std::exchange(thread.awake, awake) == awake) return;
  began_ = std::min(began_, now);
  if (awake) {
    awake_.push_back(&thread);
    if (thread.sleep.began != 0 && !thread.sleep.PollsLock()) {
      thread.waited = now;
      thread.wait_deadline = thread.sleep.deadline;
    }
    if (thread.sleep.deadline != kNever) deadlines_.erase(deadlines_.find(thread.sleep.deadline));
    return;
  }
  std::erase(awake_, &thread);
  if (thread.sleep.deadline != kNever) deadlines_.insert(thread.sleep.deadline);
  if (awake_.empty()) asleep_since_ = now;
}

bool Activity::IsInside(const Thread& thread, const Sleep& sleep) const {
  if (is_go_) return false;
  if (sleep.kind == kSleepsOnOneFile) return !thread.handles || !thread.handles->EndsByReading(sleep.socket);
  if (std::ranges::find(thread.idle_places, sleep.stack) != thread.idle_places.end()) return false;
  if (sleep.IsPoll()) return thread.handles && !thread.idle_places.empty();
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
  sleep.socket = event.object;
  if (thread.alarm_stack == event.stack) sleep.deadline = alarm;
  // Go's own timers never use nanosleep. Its monitor thread does, at up to 50 kHz, and runs no goroutine.
  thread.naps = std::clamp(thread.naps + (sleep.kind == kSleepsForTime ? 2 : -1), -kMostNaps, kMostNaps);
  thread.is_monitor = is_go_ && thread.naps > 2 && !thread.uses_sockets;
  if (thread.is_monitor) {
    thread.sleep.deadline = kNever;
    Keep(thread, kNever);
    return SetAwake(thread, false, event.time);
  }
  SetAwake(thread, true, event.time);

  Stir(thread.input, event.time);
  NoteSleep(thread, sleep);
  if (thread.handles && sleep.kind == kSleepsOnOneFile) thread.handles->reader_blocked = true;
  // A thread that goes back to the sleep from which an input woke it was waiting for something else.
  const bool goes_on = sleep.inside && sleep.stack != thread.woken_from &&
                       (sleep.kind == kSleepsOnFutex || sleep.kind == kSleepsForTime);
  if (!goes_on) {
    thread.sole = {};
    thread.roused = 0;
  }
  if (sleep.deadline != kNever && std::abs(sleep.deadline - thread.timer.deadline) > kRounding)
    thread.timer = {sleep.deadline, thread.input};
  const bool is_handler = IsOpen(thread.handles.get());
  if (is_handler && !sleep.PollsLock()) thread.handles->readers_deadline = sleep.deadline;
  Keep(thread, is_handler ? kNever : sleep.deadline);
  thread.sleep = sleep;
  SetAwake(thread, false, event.time);
}

void Activity::Wake(const ThreadEvent& event) {
  const Nanos now = event.time;
  const Thread* waker = event.waker == 0 ? nullptr : &Running(event.waker, now);
  Thread& thread = Find(event.thread);
  if (thread.is_monitor) return;
  if (thread.awake || thread.sleep.began == 0) {
    // Its sleep was not seen: it had not quite begun, or it began before the following.
    thread.woken_early = thread.awake ? now : 0;
    thread.sleep = {static_cast<SleepKind>(event.how), event.stack, thread.woken_early};
    NoteSleep(thread, thread.sleep);
    thread.sole = {};
  }
  if (!thread.sleep.PollsLock()) {
    const Rousing own = {now, thread.sleep.deadline, thread.sleep.IsPoll() && !thread.sleep.inside};
    thread.rousing = waker != nullptr ? waker->rousing : own;
  }
  if (waker != nullptr) {
    const Request* request = RequestOf(waker->input);
    if (request != nullptr && request->reader == event.thread && thread.sleep.inside &&
        !thread.sleep.PollsLock())
      waker->input->held_reader = true;
    WakeByThread(thread, *waker, now);
  } else if (const Timer* timer = DueTimer(thread, now)) {
    if (!thread.sleep.inside && timer->input != thread.input) thread.TakeUp(timer->input);
    // A loop that gives its client until its next turn to speak takes that turn anyway.
    Request* request = RequestOf(thread.input);
    if (request != nullptr && !request->has_calls && !thread.sleep.PollsLock() &&
        request->awaited_until - kTimerMargin < now)
      request->awaited_until = 0;
  } else {
    if (awake_.empty()) {
      burst_ = {now, std::min(deadlines_.empty() ? kNever : *deadlines_.begin(), FirstTimer())};
    } else {
      ++burst_.stirrings;
    }
    thread.roused = now;
    thread.roused_from = thread.sleep;
    thread.woken_from = thread.sleep.stack;
    thread.sole = {};
    if (!thread.sleep.inside) thread.TakeUp(nullptr);
  }
  SetAwake(thread, true, now);
}

void Activity::WakeByThread(Thread& thread, const Thread& waker, Nanos now) {
  const Sleep& sleep = thread.sleep;
  const std::shared_ptr<Input>& input = waker.input;
  const Request* own = IsOpen(thread.handles.get()) ? thread.handles.get() : RequestOf(thread.input);
  const bool same_request = own != nullptr && own == RequestOf(input);
  const bool polls_lock = !is_go_ && sleep.PollsLock();
  const bool is_idle = (!sleep.inside || sleep.kind == kSleepsOnOneFile) && !polls_lock && !thread.handles;
  if (!same_request && IsOpen(own) && !is_idle) {
    if (polls_lock) return;
    if (input && thread.handles) input->strayed = true;
    if (now - sleep.began > kSameMoment)
      thread.TakeUp(thread.input);  // it may have waited for more than a lock
    return;
  }

  const bool again = input == thread.input && thread.was_sole.until != 0;
  const bool sole = GroundOf(waker, waker, now) != Ground::kNone && (again || sleep.began < input->arrived) &&
                    sleep.deadline > input->arrived + kTimerMargin;
  if (!sole && same_request && now < thread.sole.until) return;
  if (!sole) return thread.TakeUp(input);
  if (again && sleep.inside) {
    thread.sole = thread.was_sole;
    return;
  }
  const bool in_job = sleep.inside && same_request && !is_idle;
  thread.TakeUp(input, SoleAfter(sleep, now, in_job));
  thread.woken_from = sleep.stack;
  if (in_job && thread.handles) thread.handles->reader_blocked = true;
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

void Activity::SetTimer(const ThreadEvent& event) {
  const Thread& thread = Running(event.thread, event.time);
  Timer& timer = timers_[event.object];
  if (std::abs(event.instant - timer.deadline) > kResetting) timer.input = thread.input;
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

void Activity::Keep(Thread& thread, Nanos deadline) {
  if (thread.keeps == deadline) return;
  if (thread.keeps != kNever) kept_.erase(kept_.find(thread.keeps));
  if (deadline != kNever) kept_.insert(deadline);
  thread.keeps = deadline;
}

Nanos Activity::FirstTimerFor(const Input& reply, const Thread& reader, Call& call) {
  // A thread whose sleep began before the following has let all calls since then go by, so its timeout is
  // longer.
  const Nanos unseen = reply.arrived + (reply.arrived - began_);
  const Nanos handlers = reader.handles == reply.request ? kNever : reply.request->readers_deadline;
  const Nanos first = std::min({handlers, kept_.empty() ? kNever : *kept_.begin(), FirstTimer(), unseen});
  // A quick reply can come before its timeout is set. Then the socket's earlier calls must tell.
  const auto may_set_one = [&](const Thread* other) {
    return other != &reader && other->input.get() != &reply && RequestOf(other->input) == reply.request.get();
  };
  if (reader.waited > call.sent && std::ranges::none_of(awake_, may_set_one))
    call.untimed = std::min(first, reader.wait_deadline) - call.sent;
  return std::min(first, call.sent + call.untimed);
}

Activity::Sole Activity::SoleAfter(const Sleep& sleep, Nanos woken, bool in_job) {
  const Nanos timer = sleep.kind == kSleepsOnFutex && in_job ? kNever : FirstTimer();
  const Nanos until = std::max<Nanos>(std::min(sleep.deadline, timer) - kTimerMargin, 0);
  return in_job ? Sole{until, Ground::kJob} : Sole{std::min(until, woken + kBriefRun), Ground::kFirm};
}

void Activity::ReadPipe(const ThreadEvent& event) {
  const auto pipe = pipes_.find(event.object);
  if (pipe == pipes_.end()) return ReadOther(event);
  Thread& thread = Running(event.thread, event.time);
  if (thread.input == pipe->second || thread.HandlesAnother(pipe->second)) return;
  thread.roused = 0;
  thread.TakeUp(pipe->second);
}

}  // namespace ripplemap::threads

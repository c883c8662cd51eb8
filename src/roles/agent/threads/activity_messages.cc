// The half of Activity that is about reads and sends. activity.cc has sleeps, wake-ups and timers.
#include <algorithm>
#include <utility>

#include "roles/agent/threads/activity.h"

namespace ripplemap::threads {
namespace {

constexpr size_t kMostIdlePlaces = 8;

}  // namespace

void Activity::ReadOther(const ThreadEvent& event) {
  burst_.until = 0;
  Thread& thread = Running(event.thread, event.time);
  thread.roused = 0;
  thread.TakeUp(thread.input);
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

void Activity::ReadInBurst(const Thread& thread, const std::shared_ptr<Input>& input, const Call* call) {
  if (burst_.input == input) return;
  if (!burst_.input && Coincide(burst_.began, input->arrived) && asleep_since_ < input->arrived) {
    input->came_at_once = false;
    burst_.input = input;
  } else if (burst_.input && call != nullptr && call->sent > burst_.began &&
             input->call.input == burst_.input && input->call.ground == Ground::kFirm) {
    // The burst's own call has drawn this reply, so it is nothing new.
    if (thread.roused > burst_.began && Coincide(thread.roused, input->arrived)) --burst_.stirrings;
    input->came_at_once = true;
    burst_.input = input;
  } else {
    burst_.until = 0;
  }
}

bool Activity::Read(const ThreadEvent& read, const std::shared_ptr<Input>& input, Call* call) {
  Thread& thread = Running(read.thread, read.time);
  Actor& actor = ActorIn(read, thread);
  ReadInBurst(thread, input, call);
  Stir(input, read.time);
  // In gRPC's C library, a handler that awaits its reply also reads those of other handlers.
  if (actor.HandlesAnother(input) && call != nullptr && thread.sleep.inside && thread.sleep.IsPoll()) {
    if (!thread.HandlesAnother(thread.input)) thread.set_aside = thread.input;
  } else if (actor.handles != input->request) {
    actor.handles = nullptr;
  }

  const Sleep& sleep = thread.roused_from;
  const Nanos roused = std::exchange(thread.roused, 0);
  const bool woke = Coincide(roused, input->arrived) && sleep.began < input->arrived;
  const bool is_own = call != nullptr && call->sender == ActorOf(read) && !actor.HandlesAnother(input);
  // A reply can come before its caller sleeps. The socket's earlier calls tell whether it would have.
  bool blocked = is_own && call->blocks && actor.last_sent == call->sent && call->sent <= input->arrived &&
                 read.time - input->arrived < kBriefRun;
  if (woke) {
    const bool on_socket = sleep.socket == read.object;
    blocked = is_own && sleep.inside && on_socket;
    if (is_own) call->blocks = blocked;
    thread.TakeUp(input, SoleAfter(sleep, roused, blocked || (is_own && sleep.inside && sleep.IsPoll())));
  } else if (thread.input != input) {
    thread.TakeUp(input);
  }
  if (call == nullptr || !input->request) {
    actor.input = input;
    return woke;
  }

  if (read.goroutine != 0) {
    // Go has no read that doesn't block.
    const bool found_empty = std::exchange(static_cast<Goroutine&>(actor).awaited, 0) == read.object;
    blocked = is_own && (found_empty || actor.last_sent == call->sent);
    actor.input = input;
  }
  input->first_timer = FirstTimerFor(*input, thread, *call);
  input->held_reader |= blocked && call->sender == input->request->reader;
  if (blocked && actor.handles) input->blocked_reader = actor.handles->reader_blocked = true;
  return woke;
}

// A server that pushes at its own pace reads its acknowledgements when it gets round to them.
Nanos Activity::AwaitedUntil(const ThreadEvent& read, Nanos arrived) {
  const Rousing& rousing = Find(read.thread).rousing;
  if (Coincide(rousing.at, arrived)) return rousing.deadline;
  const bool was_parked = read.goroutine != 0 && goroutines_[read.goroutine].awaited == read.object;
  const bool was_busy = rousing.by_loop && rousing.at < arrived;
  if (was_parked || was_busy) return kNever;
  return read.time - arrived < kBriefRun ? read.time : 0;
}

void Activity::ReadRequest(const ThreadEvent& read, const std::shared_ptr<Input>& input) {
  input->request->awaited_until = AwaitedUntil(read, input->arrived);
  Read(read, input);
  Thread& thread = Find(read.thread);
  ActorIn(read, thread).handles = input->request;
  input->request->taken_over = taken_over_;
  // A loop is found in its poll. A pool's thread may have waited for locks since it left its place.
  const uint64_t between = std::exchange(thread.least_deep_since_answer, 0);
  const uint64_t place = thread.sleep.IsPoll() ? thread.sleep.stack : between;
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

Ground Activity::GroundOf(const Thread& thread, const Actor& actor, Nanos now) const {
  const Input* input = thread.input.get();
  if (input == nullptr || !input->request) return Ground::kNone;
  if (burst_.input == thread.input && IsAlone(now + kTimerMargin)) return Ground::kFirm;
  if (now < thread.sole.until && !HasRival(*input)) return thread.sole.ground;
  return input->blocked_reader && actor.handles == input->request ? Ground::kJob : Ground::kNone;
}

Step Activity::Send(const ThreadEvent& send) {
  Thread& thread = Running(send.thread, send.time);
  Actor& actor = ActorIn(send, thread);
  thread.roused = 0;
  actor.last_sent = send.time;
  if (thread.HandlesAnother(thread.input) && !thread.HandlesAnother(thread.set_aside))
    thread.TakeUp(thread.set_aside);
  // The kernel doesn't see one goroutine wake another, but the woken one mostly runs next on the same thread.
  if (&actor != &thread && IsOpen(RequestOf(actor.input))) {
    if (RequestOf(thread.input) == RequestOf(actor.input) && thread.input->arrived >= actor.input->arrived) {
      actor.input = thread.input;
    } else {
      if (thread.input && RequestOf(thread.input) != RequestOf(actor.input)) thread.input->strayed = true;
      thread.TakeUp(actor.input);
    }
  }
  Stir(thread.input, send.time);
  return {thread.input, GroundOf(thread, actor, send.time)};
}

Step Activity::SendFirst(const ThreadEvent& send, const Call& dial) {
  if (dial.sent < burst_.began) burst_.until = 0;  // the handshake's end came from outside
  const std::shared_ptr<Input>& dialler = dial.step.input;
  Step step = Send(send);
  if (step.input == dialler) return step.ground > dial.step.ground ? step : dial.step;
  Thread& thread = Find(send.thread);
  if (ActorIn(send, thread).HandlesAnother(dialler) || (step.input && !IsOpen(RequestOf(dialler))))
    return step;
  thread.TakeUp(dialler);
  return dial.step;
}

void Activity::NoteAnswer(const ThreadEvent& send, Request& request) {
  if (request.reader_blocked && request.reader != ActorOf(send) && request.carrier != Carrier::kDelivery)
    *taken_over_ = send.time;
  Thread& thread = Find(send.thread);
  thread.least_deep_since_answer = 0;
  request.sender_woke = send.goroutine != 0 ? send.time : thread.waited;  // a goroutine's sleeps are unseen
  Actor& actor = ActorIn(send, thread);
  request.in_program_order = actor.handles.get() == &request;
  if (request.in_program_order) actor.handles = nullptr;
}

}  // namespace ripplemap::threads

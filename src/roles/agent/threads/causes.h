// What the linker knows of requests, and of the messages that set work going.
#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "engine/span/call_trace.h"
#include "roles/agent/threads/rivals.h"

namespace ripplemap::threads {

// These three are fitted. journal/kernel-witnesses.md says what each guards against.
// A timer this near may have been what let the work go on. No hold may last longer.
inline constexpr Nanos kTimerMargin = 5'000'000;
// For this long after a message woke an idle thread, its work is that message's, and no job queued behind it.
inline constexpr Nanos kBriefRun = 1'500'000;
// An arrival and the wake-up that it causes are at most this far apart. The sensor takes as long a silence
// for the start of a new message.
inline constexpr Nanos kSameMoment = 300'000;

struct Input;

// One turn of a client's on one connection, or a delivery.
struct Request {
  Carrier carrier = Carrier::kNetwork;
  uint64_t socket = 0;
  uint64_t reader = 0;   // the thread or goroutine
  uint32_t bytes = 0;    // of its first read
  Nanos usual_wait = 0;  // of a delivery: for the earlier messages on its connection
  // Until when the process would have waited for it. It is 0 if the process was not seen to wait, or if a
  // timer that came no sooner set the work going.
  Nanos awaited_until = 0;
  bool follows_awaited = false;  // its connection's last request was, so this one may just have queued
  bool has_calls = false;
  bool abandoned = false;       // no answer can follow
  bool muddled = false;         // another request may have overlapped it, or events were lost
  bool reader_blocked = false;  // its reader has slept for a call

  Nanos answered = kNever;
  Nanos last_answered = kNever;  // when the answer's last piece was sent
  uint32_t answer = 0;
  const Input* answers_cause = nullptr;  // it is only compared
  bool follows_reply = false;            // that cause is one of its replies
  // TLS 1.3's tickets come first if the handshake's end and the request are read together. So on a
  // connection's second turn, what is sent before any call is the answer only if nothing is sent after one.
  bool provisional = false;
  Rivals calls;
  bool closed = false;
  Nanos sender_woke = 0;  // when the last sleep of the answer's sender had ended
  // The sends on its connection after the answer, but for those that only finish that.
  uint32_t later_sends = 0;
  uint32_t readers_later_sends = 0;
  uint32_t answer_bytes = 0;
  // Sends of one length are more likely the answers to requests that came together than a hint and an answer.
  // That says nothing if the request had that length too. Headers vary, so it holds for this many more turns.
  uint32_t alike_for = 0;
  bool is_over = false;           // its client has spoken again, or its connection has closed
  bool was_taken = false;         // some row of it has left the linker
  bool in_program_order = false;  // its reader answered it without leaving its job
  // When its process last had a request answered by another than the reader that had blocked for it.
  std::shared_ptr<const Nanos> taken_over;

  std::array<Nanos, 8> sends{};  // the latest of its calls and its answer, newest first

  // The last two inputs under which some thread worked for it, newest first.
  struct Stir {
    const Input* input = nullptr;
    Nanos at = 0;
  };
  std::array<Stir, 2> stirs;
  Nanos readers_deadline = kNever;  // of its reader's last sleep, but for a lock

  // Whether its handler has left the job if it waits for that socket. It may read a body before its calls.
  bool EndsByReading(uint64_t awaited) const { return has_calls && awaited == socket; }
  bool IsOpen() const { return (answered == kNever || provisional) && !abandoned; }
};

// What shows that nothing but one input could have set a send off. A chain has its weakest step's ground.
enum class Ground : uint8_t {
  kNone,
  kJob,  // a thread stayed inside the request's job, which counts only while no other would finish that job
  kFirm,
};

// Why a message was sent.
struct Step {
  std::shared_ptr<Input> input;  // may be null
  Ground ground = Ground::kNone;
};

// A message that a process has read: a request, or a reply with all its pieces.
struct Input {
  std::shared_ptr<Request> request;  // null if it belongs to none
  Step call;                         // of a reply. Its input has the same request
  uint32_t depth = 0;                // how many replies lead from the request to it, itself included
  Nanos arrived = 0;                 // of the latest piece
  bool blocked_reader = false;       // the request's reader made the call, and slept on its socket alone

  Nanos first_timer = 0;  // had it not come, no timer of the process could have ended the wait before then
  // Of a message with no call of its own: the reply before it on its connection, which it may go on with.
  std::shared_ptr<Input> rest_of;
  uint32_t pieces = 0;
  bool doubled = false;      // sends have overlapped on its connection, so each piece may be another's reply
  bool contested = false;    // it is `overlapped` by the call of a request that was still open
  bool held_reader = false;  // the request's reader waited for it, and so could take no other request
  bool overlapped = false;  // other requests' calls were open on its socket, and may have been answered first
  // It came before the process slept again, so it shares the ground of what set its call off, and has none
  // itself.
  bool came_at_once = false;

  // What the walk back from an answer found.
  bool linked = false;
  Ground ground = Ground::kNone;
  uint32_t later_sends = 0;                // those of its request's that followed from it too
  Witness after_hint = Witness::kUnknown;  // as in CallTrace, for the later send with the next number
  uint32_t last_later_send = 0;
  bool strayed = false;  // it led to another request's answer, so its call may be that one's
};

inline Request* RequestOf(const std::shared_ptr<Input>& input) {
  return input ? input->request.get() : nullptr;
}
inline bool Coincide(Nanos a, Nanos b) { return a - b <= kSameMoment && b - a <= kSameMoment; }
inline bool IsOpen(const Request* request) { return request != nullptr && request->IsOpen(); }

// Notes that a thread is working on the input.
inline void Stir(const std::shared_ptr<Input>& input, Nanos now) {
  Request* request = RequestOf(input);
  if (request == nullptr) return;
  if (request->stirs[0].input != input.get()) request->stirs[1] = request->stirs[0];
  request->stirs[0] = {input.get(), now};
}

}  // namespace ripplemap::threads

// What a host's kernel showed of the way from a call's reply to the answer of the request that it was made
// for. The agent follows each process's sends, receives, sleeps and wake-ups, and reads no payload.
#pragma once

#include <cstdint>

#include "engine/span/message.h"

namespace ripplemap {

// How much the kernel saw of the reply's part in the answer.
enum class Witness : uint8_t {
  kUnknown,
  kIgnored,  // the whole answer left before the reply had been read, and the handler was free by then
  // Links lead from the reply to the answer. That is no proof of a wait, since the answer may only have been
  // queued behind the work on the reply.
  kLinked,
  // They do, and nothing but this reply could have let the request go on, at every step up to the answer.
  // A later sleep or call may still absorb the reply's delay.
  kReleased,
};

// How a request or a call travelled.
enum class Carrier : uint8_t {
  kNetwork,  // its messages are in the host's channels, under the same names
  kUnix,     // the agent makes up the names, which are the same at both ends
  // Only of a request: a server's message to a consumer. Its "answer" is the consumer's next message to that
  // server, such as an acknowledgement or the next fetch.
  kDelivery,
};

// One call whose links lead back to a request. Only what came before the call decides which request that is,
// so no coin on the reply can change it, or whether the call is listed. A reply that comes in pieces, as
// after TLS's tickets, has a row for each of the first three, all with the same `called`.
struct CallTrace {
  static constexpr Offset kNever = INT32_MAX;

  uint32_t owner = 0;        // that made the call, as the records' channels number their owners
  uint32_t unix_server = 0;  // of a call over a Unix socket: the owner that served it
  uint32_t reply = 0;        // the names of the call's reply and of the request's answer, as in Message
  uint32_t answer = 0;
  Offset called = 0;         // when the call's last message before this reply was sent
  Offset replied = 0;        // when the reply was there to be read
  Offset resumed = kNever;   // when the request's work first went on after `replied`
  Offset answered = kNever;  // when the answer was sent
  Offset patience = 0;       // for this long after `replied`, no timer or other call could end the wait
  Carrier call = Carrier::kNetwork;
  Carrier request = Carrier::kNetwork;
  Witness witness = Witness::kUnknown;
  bool closed = false;  // the links from the answer lead back to the request on its own connection
  // The process was not seen waiting for the request, which may be the acknowledgement of a push.
  bool unasked = false;
  // The server went on with a message that doesn't follow from this reply. Either may be the real answer.
  bool bypassed = false;
  // A later message on the call's connection shares its link, and may be the reply to another call.
  bool mingled = false;
  // The answer's sender didn't sleep after the reply, so nothing was there to absorb a delay.
  bool worked_through = false;
  // Where the answer is bypassed, and so may be a hint: this reply's part in the turn's last message, or
  // in one just like it. That may be a push, and proves nothing. With kIgnored, the client had gone on.
  Witness after_hint = Witness::kUnknown;

  friend bool operator==(const CallTrace&, const CallTrace&) = default;
};

}  // namespace ripplemap

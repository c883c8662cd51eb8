// The silences on a channel's connections that its server ended. leads.h and relays.h judge by them.
#pragma once

#include <vector>

#include "formats/records/batch.h"

namespace ripplemap {

// This is a choice. A message after a shorter silence is taken for an answer, or for the rest of one.
inline constexpr Offset kLongSilence = 5 * kMillisecond;

// One that is older than the span is taken to begin with it, at 0.
struct Silence {
  Offset begin = 0;  // the connection's last message
  // The client's first message since the server's last, or else that one. A client that goes on speaking
  // can't hide how long the server has said nothing.
  Offset since = 0;
  Offset end = 0;
  uint16_t connection = 0;
  bool asked = false;     // the client has spoken since the server's last message
  bool streamed = false;  // it is one of several messages to a client that says nothing in the span
  // Its connection has nothing earlier in the span, and no request. So it is a greeting, if the connection is
  // one of the new ones, or else the answer to a request of an earlier span.
  bool may_greet = false;

  Offset length() const { return end - begin; }
  Offset unanswered() const { return end - since; }
};

// By rising end. A greeting on a new connection ends none. `opens` tells whether the span has such
// connections on the record's path.
std::vector<Silence> FindSilences(const ChannelRecord& record, bool opens);

}  // namespace ripplemap

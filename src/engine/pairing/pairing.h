// Finds which of a server's messages are answers. Claims and health both go by this.
//
// That a server's message follows a client's doesn't show that it waited for it, since a push follows the
// acknowledgement of the last push too. So a message is an answer only by one of these kinds of evidence:
//
// - The kernel saw the client's message open the connection.
// - It came just after a long pause, on a connection whose server has kept silent in such pauses.
//
// Invariant: evidence never passes from one connection to another. docs/internals/dependencies.md gives the
// argument, and says how the kernel's links show other answers.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "engine/span/host_span.h"

namespace ripplemap {

// What is known of one of a server's messages.
struct Paired {
  bool answer = false;  // or else it may not have waited for any message of the client's
  // From its request, in microseconds. It is 0 unless that is like the latencies of its connection's answers.
  // It is also 0 where requests overlap, where the server goes on later, and for a handshake.
  float latency = 0;
  // From the client's first message that the server had not yet followed, or 0. It need not be that one's
  // answer.
  float waited = 0;
};

// A connection whose client has spoken last, with no gap in the records since.
struct OpenWait {
  uint16_t port = 0;
  uint16_t requests = 0;  // the client's messages since the server's last, but for extra turns
  Micros age = 0;
};

// A connection's start and end show no answer: either side may close it for reasons of its own.
constexpr bool ShowsAnswers(Sensor sensor) { return sensor != Sensor::kConnections; }

// Follows the connections of one channel, at either end.
class Pairing {
 public:
  // Give it the spans in order, with or without gaps. The result has one entry for each of the replies.
  std::vector<Paired> Add(const Channel& channel, SpanId span);
  // The same for a span without messages. Returns false if it follows a gap.
  bool AddSilence(SpanId span);
  // As of the end of the last span. A wait for which `goes_on` returns false is not given until its client
  // speaks again.
  void ReviewWaits(absl::FunctionRef<bool(const OpenWait&)> goes_on);

 private:
  static constexpr uint32_t kNoPlace = UINT32_MAX;

  // Times are by a clock that runs only while messages are recorded.
  struct Connection {
    Micros asked = 0;           // when the client's first message since `replied` came
    Micros replied = 0;         // or when the watch began
    float pause = 0;            // from the server's last message until `asked`
    float latency = 0;          // of the last exchange
    float cycle = 0;            // from the server's message before that exchange to its end
    float slowest = 0;          // of the latest latencies that followed a pause
    float by_pauses = 0;        // the evidence that its server waits for its client, in nats
    uint32_t unanswered = 0;    // the client's messages less the server's, since the last long pause
    uint32_t stretch = 0;       // as of its last message
    uint32_t place = kNoPlace;  // of the last exchange's reply, if it is in this span
    uint16_t requests = 0;      // as in OpenWait
    bool reviewed_out = false;  // since `asked`
    bool open = false;          // the client spoke last
    bool opening = false;       // and first, in the last exchange or the open one
    bool seen_opening = false;
    bool after_silence = false;  // the server kept silent in the long pause before `asked`
    bool timed = false;          // no gap in the records has come since `asked`
  };

  Connection& Find(const Channel& channel, const Message& message);
  static bool IsOver(const Connection& connection, Micros now);
  void Ask(Connection& connection, const Message& request);
  Paired Reply(Connection& connection, const Message& reply);
  void ForgetOld();

  absl::flat_hash_map<uint64_t, Connection> connections_;  // by the peer's host and the client's port
  std::vector<Paired> paired_;                             // the span's replies so far
  Micros clock_ = 0;                                       // at the start of the span
  uint32_t stretch_ = 0;                                   // it counts the gaps in the records
  SpanId goes_on_in_ = -1;
};

}  // namespace ripplemap

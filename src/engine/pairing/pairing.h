#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "engine/pairing/early_answers.h"
#include "engine/pairing/held_requests.h"
#include "engine/span/host_span.h"

namespace ripplemap {

// What is known of one of a server's messages.
enum class Standing : uint8_t {
  kUnshown,  // it follows a message of the client's, but may not have waited for that
  kAnswer,   // to a request
  kUnasked,  // the client has sent nothing since the server's last
};

// A detector gives its services' unshown messages this name, so that no test takes them for answers.
inline constexpr uint32_t kNameOfUnshown = kNameOfGoodbye - 1;

// A connection's start and end show no answer: either side may close it for reasons of its own.
constexpr bool ShowsAnswers(Sensor sensor) { return sensor != Sensor::kConnections; }

// Finds which of the server's messages on one channel are answers. That one follows a message of the client's
// doesn't show it, since a push follows the acknowledgement of the last push too. It takes one of these:
//
// - The client's message opened the connection.
// - It came after a pause, on a connection whose server has kept silent whenever the client paused for long.
//   One such pause comes just before it or soon after it, since a client can stop asking and subscribe.
// - Holds on such messages have moved the server's. Only a server's own records have those holds.
//
// docs/internals/pairing.md gives the argument.
class Pairing {
 public:
  // Give it the spans in order, with or without gaps. The result has one entry for each of the replies.
  std::vector<Standing> Add(const Channel& channel, SpanId span);
  // The last span's exchanges that only more holds on the channel's requests could show.
  uint32_t untried() const { return untried_; }

 private:
  // Times are by a clock that runs only while messages are recorded.
  struct Connection {
    Micros asked = 0;          // when the client's first message since `replied` came
    Micros replied = 0;        // or when the watch began
    float latency = 0;         // of the last exchange
    float unheld_latency = 0;  // of the last that was not held
    float cycle = 0;           // from the server's message before that exchange to its end
    float usual = 0;           // the mean log of its latest latencies
    // The evidence that its server waits for its client, in nats.
    float by_pauses = 0;
    float by_holds = 0;
    std::map<uint8_t, HeldRequests> own_bets;  // by place in a row
    std::vector<uint32_t> pending;             // the span's replies that the next silent pause would show
    uint32_t unanswered = 0;  // the client's messages less the server's, since the last long pause
    uint32_t stretch = 0;     // as of its last message
    uint16_t held_us = 0;     // the open request
    uint16_t borrowed = 0;    // answers that only other connections' holds have shown
    uint8_t since_pause = 0;  // exchanges since the last silent one
    uint8_t age = 0;          // exchanges that only holds could show, until it has bets of its own
    uint8_t in_row = 0;       // messages of the client's, each of which followed the server's at once
    bool open = false;        // the client spoke last
    bool opening = false;     // and first
    bool seen_opening = false;
    bool timed = false;  // no gap in the records has come since `asked`
  };

  // Exchanges with the same place in a row, and about the same usual latency.
  struct Kind {
    HeldRequests bets;
    EarlyAnswers by_latency;
    EarlyAnswers by_change;  // from the connection's last, since it may be slower than the others
  };

  Connection& Find(const Channel& channel, const Message& message, bool is_request);
  static bool IsOver(const Connection& connection, Micros now);
  void Ask(Connection& connection, Micros now, uint16_t held_us);
  Standing Reply(Connection& connection, Micros now);
  static void AgePauses(Connection& connection);
  bool IsShownByHolds(Connection& connection, Micros now);
  static void BetOnOwnLatencies(Connection& connection, Micros now, float won_by_kind);
  void ForgetOld();

  absl::flat_hash_map<uint64_t, Connection> connections_;  // by the peer's host and the client's port
  std::map<std::pair<int, int>, Kind> kinds_;
  std::vector<Standing> standings_;  // of the span's replies so far
  Micros clock_ = 0;                 // at the start of the span
  uint32_t stretch_ = 0;             // it counts the gaps in the records
  uint32_t untried_ = 0;
  SpanId goes_on_in_ = -1;
};

}  // namespace ripplemap

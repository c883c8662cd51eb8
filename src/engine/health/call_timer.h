#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <vector>

#include "engine/span/host_span.h"
#include "proto/health.pb.h"

namespace ripplemap {

// Times one channel's calls, span after span, from a request's first bytes to its reply's. A request is
// counted as untimed if it gets no reply, or if nothing tells which of the server's messages is its reply:
//
// - It overlaps with another on its connection.
// - The server speaks again before the client does, as after TLS tickets or a push.
// - It is its connection's second, and the server is known to send tickets then. They come even if it hangs.
// - The client has long followed each message at once, as a subscriber does that acknowledges pushes.
class CallTimer {
 public:
  pb::CallCounts Count(const Channel& channel, SpanId span);

 private:
  static constexpr uint8_t kOpeningExchanges = 8;
  static constexpr uint8_t kLongestRow = 16;
  static constexpr int64_t kSureOfTickets = 16;

  // Its latest exchange.
  struct Connection {
    Micros asked = 0;
    Micros answered = 0;  // 0 unless the last message was the server's
    Micros latency = 0;   // 0 unless it is counted as timed
    uint32_t open_requests = 0;
    uint32_t request_name = 0;
    uint32_t reply_name = 0;
    uint8_t place = 0;   // among the connection's exchanges, up to kOpeningExchanges
    uint8_t in_row = 0;  // exchanges that each began as soon as the last had ended
    bool overlapped = false;
    bool overdue = false;      // so it is counted as untimed
    bool had_tickets = false;  // the server spoke again in the second exchange
  };
  // Of one span.
  struct Outcomes {
    std::vector<Micros> latencies;
    int64_t unpaired = 0;
    int64_t unanswered = 0;  // less those of earlier spans that were answered after all
    bool has_extra_turns = false;
    int64_t signs_of_tickets = 0;          // second exchanges whose true reply came later, less the others
    bool went_on_without_tickets = false;  // a third exchange was answered, after a second with one reply
  };

  static void Ask(Connection& connection, Micros now);
  void Reply(Connection& connection, Micros now, Outcomes& outcomes);
  void GiveUp(Connection& connection, Outcomes& outcomes) const;
  void Follow(const Channel& channel, Micros start, Outcomes& outcomes);
  void EndSpan(const Channel& channel, Micros start, Outcomes& outcomes);

  absl::flat_hash_map<uint64_t, Connection> connections_;  // by the server's host and the client's port
  std::bitset<kOpeningExchanges + 1> answered_places_;
  int64_t signs_of_tickets_ = 0;  // it stays at kSureOfTickets until a connection goes on without them
  SpanId goes_on_in_ = -1;        // the span in which those may still be answered
};

}  // namespace ripplemap

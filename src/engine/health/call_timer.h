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
// - The server's next message is a TLS alert, after the client has closed.
// - It follows a TLS hello, and the server's message is as quick as the end of a handshake, or as tickets.
//   Those come even if the server hangs.
// - The client has long followed each message at once, as a subscriber does that acknowledges pushes.
// - The server has long kept its own pace, however late the client spoke.
class CallTimer {
 public:
  pb::CallCounts Count(const Channel& channel, SpanId span);

 private:
  static constexpr uint8_t kOpeningExchanges = 8;
  static constexpr uint8_t kLongestRow = 16;

  // Its latest exchange.
  struct Connection {
    Micros asked = 0;
    Micros answered = 0;  // 0 unless the last message was the server's
    Micros latency = 0;   // 0 unless it is counted as timed
    Micros pause = 0;     // of the client, before it asked
    Micros last_pause = 0;
    Micros last_cycle = 0;  // that pause, and the latency after it
    Micros hello = 0;       // the latency of what may be a TLS hello, until the first request is over
    uint32_t timed_as = 0;  // 1 + the place of `latency` in this span's Outcomes
    uint32_t open_requests = 0;
    uint32_t request_name = 0;
    uint32_t reply_name = 0;
    uint8_t place = 0;    // among the connection's exchanges, up to kOpeningExchanges
    uint8_t in_row = 0;   // exchanges that each began as soon as the last had ended
    uint8_t on_beat = 0;  // replies that kept the server's pace though the client's changed, less the others
    bool doubtful = false;      // the server's next message may not be the reply to it
    bool leaving = false;       // the client's last message was its goodbye
    bool overdue = false;       // so it is counted as untimed
    bool in_handshake = false;  // the server may still have a part of that to send
    bool unproved = false;      // nothing that it has sent since its hello is surely a reply
  };
  // Of one span.
  struct Outcomes {
    std::vector<Micros> latencies;  // 0 for one that is taken back
    int64_t unpaired = 0;
    int64_t unanswered = 0;  // less those of earlier spans that were answered after all
    bool has_extra_turns = false;
  };

  static void FollowHandshake(Connection& connection, const Message& request, Outcomes& outcomes);
  static void Ask(Connection& connection, Micros now);
  static bool KeepsOwnPace(Connection& connection, Micros latency);
  void Reply(Connection& connection, Micros now, Outcomes& outcomes);
  void GiveUp(Connection& connection, Outcomes& outcomes) const;
  void Follow(const Channel& channel, Micros start, Outcomes& outcomes);
  void EndSpan(const Channel& channel, Micros start, Outcomes& outcomes);

  absl::flat_hash_map<uint64_t, Connection> connections_;  // by the server's host and the client's port
  std::bitset<kOpeningExchanges + 1> answered_places_;
  SpanId goes_on_in_ = -1;  // the span in which those may still be answered
};

}  // namespace ripplemap

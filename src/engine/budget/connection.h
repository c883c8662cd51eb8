// What one connection, or one flow of datagrams, may earn and suffer. Plain C, like budget.h. All-zero is a
// valid start.
//
// Packets don't show where a request ends: five exchanges are the same packets as one request of five steps.
// So the budget makes one assumption, that a client sends all of a request within a known time, the service's
// longest request. Messages that are further apart than that belong to different requests, whatever the
// protocol. Few catalogs have that setting, so messages that look like one conversation also count as one.
#pragma once

#include "engine/budget/budget.h"

enum {
  kHoldLimitUs = 5000,  // the promise; a longer hold is an overrun

  kDefaultLongestRequestMs = 100,  // journal/one-assumption.md has the recall at other values
  kMostLongestRequestMs = 3600000,

  // A connection's first request gets this much longer, for handshakes with a distant client.
  kOpeningUs = 1000000,
  // A connection gets no hold for this many longest requests after the last. One would keep the 5 ms,
  // so the others are a margin for a setting that is too low.
  kRestInRequests = 10,

  // A pause ends a conversation if it is this many times the one before, and this much more.
  kPausesInBreak = 2,
  kPauseJitterUs = 10000,
  // A connection that keeps its pace for longer, or for more messages, is taken for a pool's.
  kLongestConversationUs = 10000000,
  kMostConversationTurns = 300,
};

// Times are BudgetTime::steady.
struct Connection {
  uint64_t counts_from;  // an earlier message may belong to the request that was last counted
  uint64_t rested_at;
  uint64_t busy_since;  // when its client last broke its pace
  uint32_t pause_us;    // before the client's latest message
  uint16_t turns;       // the client's messages since `busy_since`
  bool counted;         // its latest conversation has been, like the next
  bool held;
};

// From the catalog's setting.
RIPPLE_INLINE uint32_t LongestRequestUs(uint32_t longest_request_ms) {
  return 1000 * (longest_request_ms == 0 ? (uint32_t)kDefaultLongestRequestMs
                                         : Least(longest_request_ms, kMostLongestRequestMs));
}

// Comes first for each of the client's messages but the first. `pause_us` is since either end last sent.
// A client that keeps its pace is in one conversation, which is counted once and held once. A setting below
// the default says that the service has none.
RIPPLE_INLINE void ConnectionHears(struct Connection* connection, uint64_t now, uint32_t pause_us,
                                   uint32_t longest_request_us) {
  const bool keeps_pace = pause_us < longest_request_us &&
                          pause_us <= (uint64_t)kPausesInBreak * connection->pause_us + kPauseJitterUs;
  connection->pause_us = pause_us;
  if (!keeps_pace) {
    connection->busy_since = now;
    connection->turns = 0;
  }
  connection->turns += connection->turns <= kMostConversationTurns;
  if (!keeps_pace || longest_request_us < LongestRequestUs(0) ||
      now >= connection->busy_since + kLongestConversationUs || connection->turns > kMostConversationTurns) {
    connection->counted = connection->held = false;
  }
  if (connection->counted && connection->counts_from <= now) connection->counts_from = now + 1;
  if (connection->held && connection->rested_at <= now) connection->rested_at = now + 1;
}

// For a message that may begin a request. Returns whether it is sure to be of another than the last counted.
RIPPLE_INLINE bool ConnectionCounts(struct Connection* connection, uint64_t now,
                                    uint32_t longest_request_us) {
  if (now < connection->counts_from) return false;
  connection->counts_from = now + longest_request_us + 1;
  connection->counted = true;
  return true;
}

RIPPLE_INLINE void ConversationBegins(struct Connection* connection, uint64_t now) {
  connection->busy_since = now;
  connection->pause_us = UINT32_MAX;
}

// For its first message, which always begins a request.
RIPPLE_INLINE void ConnectionOpens(struct Connection* connection, uint64_t now, uint32_t longest_request_us) {
  ConversationBegins(connection, now);
  ConnectionCounts(connection, now + kOpeningUs, longest_request_us);
}

// For the first message to be seen on an older one. Another agent may have counted its request, or held it.
RIPPLE_INLINE void ConnectionIsFound(struct Connection* connection, uint64_t now,
                                     uint32_t longest_request_us) {
  ConversationBegins(connection, now);
  ConnectionCounts(connection, now, longest_request_us);
  connection->rested_at = connection->counts_from;
}

// Whether no request that is still going on can have been held.
RIPPLE_INLINE bool ConnectionIsRested(const struct Connection* connection, uint64_t now) {
  return now >= connection->rested_at;
}

RIPPLE_INLINE void ConnectionNoteHold(struct Connection* connection, uint64_t now,
                                      uint32_t longest_request_us) {
  connection->rested_at = now + kHoldLimitUs + (uint64_t)kRestInRequests * longest_request_us;
  connection->held = true;
}

// Counts a connection's requests from the times and sizes of its messages, erring on the low side: one
// request may take several turns, and a held one may delay others. Plain C, like budget.h. All-zero is a
// valid start.
#pragma once

#include "engine/budget/trial.h"

enum {
  // A turn may belong to the same request as the last, unless the client paused for a round trip and this
  // long,
  kPauseUs = 20000,
  // or that request has had this many.
  kTurnsPerRequest = 8,
  // A new connection's first turns are one request unless they are this far apart. Behind a proxy, a
  // handshake's round trips are longer than the socket can tell.
  kOpeningPauseUs = 1000000,
  kOpeningTurns = 12,

  // A turn is prompt if the client spoke within a round trip and this long of the server.
  kPromptUs = 2000,
  // A connection is chatty if this many of its last 32 turns were.
  kChattyTurns = 12,

  // Requests are earned in parts. The parts withheld are a margin for those that wait in the client, unseen.
  kPartsInRequest = 48,
  kPartsEarned = 45,

  kBulkBytes = 8192,
  kFlowControlBytes = 64,
  // Messages that go one way for this long are requests, or pushes, in their own right.
  kStreamUs = 5000000,

  kOverlapMemoryTurns = 32,
  // Where requests overlap, one of them may meet a hold each way, and wait behind another.
  kOverlappedHoldUs = 1500,
  kBurstWindowUs = 4096,
  // Followers are not expected on a connection whose messages are this far apart, and never overlap.
  kSparseGapUs = 250000,
  kMeanGapMessages = 16,
  kLongestGapUs = 16 * kSparseGapUs,
};

// The start of a message from the client.
struct Arrival {
  uint32_t bytes;           // of its first packet
  uint32_t previous_bytes;  // of the client's last message
  uint32_t reply_bytes;     // of the server's last message
  uint32_t after_reply_us;  // since the server last sent, less the round trip
  bool turn;                // the client has heard from the server since it last sent
  bool in_stream;           // the server has been silent for kStreamUs
};

struct Turns {
  uint32_t prompt;        // a bit for each recent turn; the lowest is the last
  uint8_t chatty;         // see kChattyTurns
  uint8_t opening_turns;  // how many more may belong to the handshake
  uint8_t later_turns;    // how many more may belong to the latest request
  uint8_t began;          // the latest message was taken to begin a request
  uint8_t parts;          // towards the next request
  uint8_t held_turns;     // how many more may belong to a request that was held
};

// How closely the messages of one direction follow each other.
struct Pace {
  uint32_t mean_gap_us;
  uint32_t window;  // the latest kBurstWindowUs that had a message
  struct Load in_window;
  struct Load peak;      // of recent windows
  uint32_t least_bytes;  // of recent requests
  uint32_t least_reply_bytes;
  uint8_t open;     // requests that no reply has been counted for
  uint8_t gaps;     // how many the mean is of
  uint8_t overlap;  // above 0 if messages have overlapped lately
};

// For the first message of a connection that was seen to open. It earns one request.
RIPPLE_INLINE void TurnsOpen(struct Turns* turns) {
  turns->opening_turns = kOpeningTurns;
  turns->parts = kPartsEarned;
}

// The length of HTTP's "100 Continue", bare and in TLS 1.3 and 1.2.
RIPPLE_INLINE bool IsGoAhead(uint32_t bytes) { return bytes == 25 || bytes == 47 || bytes == 54; }

RIPPLE_INLINE bool ArrivalIsPrompt(const struct Arrival* arrival) {
  return arrival->after_reply_us < kPromptUs || IsGoAhead(arrival->reply_bytes);
}

// Whether the message only keeps a long transfer going, in either direction.
RIPPLE_INLINE bool ArrivalIsInBulk(const struct Arrival* arrival) {
  if (arrival->previous_bytes >= kBulkBytes) {
    return !arrival->turn || arrival->reply_bytes <= kFlowControlBytes;
  }
  return arrival->reply_bytes >= kBulkBytes && arrival->bytes <= kFlowControlBytes &&
         ArrivalIsPrompt(arrival);
}

// For every later message from the client. Returns how many requests it earns: 0 or 1.
RIPPLE_INLINE uint32_t TurnsEarn(struct Turns* turns, const struct Arrival* arrival) {
  turns->began = false;
  if (ArrivalIsInBulk(arrival) || !(arrival->turn || arrival->in_stream)) return 0;
  if (turns->opening_turns > 0 && arrival->after_reply_us < kOpeningPauseUs) {
    turns->opening_turns -= 1;
    return 0;
  }
  turns->opening_turns = 0;
  turns->prompt = turns->prompt << 1 | (arrival->turn && ArrivalIsPrompt(arrival));
  turns->chatty = __builtin_popcount(turns->prompt) >= kChattyTurns;
  const bool goes_on =
      arrival->turn && (arrival->after_reply_us < kPauseUs || IsGoAhead(arrival->reply_bytes));
  turns->held_turns = turns->held_turns > 0 && goes_on ? turns->held_turns - 1 : 0;
  if (goes_on && turns->later_turns > 0) {
    turns->later_turns -= 1;
    return 0;
  }
  turns->began = true;
  turns->later_turns = kTurnsPerRequest - 1;
  turns->parts += kPartsEarned;
  if (turns->parts < kPartsInRequest) return 0;
  turns->parts -= kPartsInRequest;
  return 1;
}

// After a hold either way, the connection gets no trial until that request is surely over.
RIPPLE_INLINE void TurnsNoteHold(struct Turns* turns) { turns->held_turns = kTurnsPerRequest; }
RIPPLE_INLINE bool TurnsAllowTrial(const struct Turns* turns) { return turns->held_turns == 0; }

RIPPLE_INLINE uint32_t FadingPeak(uint32_t peak, uint32_t latest) {
  const uint32_t faded = peak - (peak + 15) / 16;
  return latest > faded ? latest : faded;
}

// For each message but a connection's first. It `overlaps` if the one before it was still unanswered.
RIPPLE_INLINE void PaceAdd(struct Pace* pace, uint64_t now, uint32_t gap_us, uint32_t bytes, bool overlaps) {
  if (gap_us > kLongestGapUs) gap_us = kLongestGapUs;
  if (pace->gaps < kMeanGapMessages) pace->gaps += 1;
  pace->mean_gap_us = (pace->mean_gap_us * (pace->gaps - 1) + gap_us) / pace->gaps;
  pace->overlap = overlaps ? kOverlapMemoryTurns : pace->overlap - (pace->overlap > 0);
  const uint32_t window = (uint32_t)(now / kBurstWindowUs);
  if (window != pace->window) {
    pace->peak.requests = FadingPeak(pace->peak.requests, pace->in_window.requests);
    pace->peak.bytes = FadingPeak(pace->peak.bytes, pace->in_window.bytes);
    pace->in_window.requests = 0;
    pace->in_window.bytes = 0;
    pace->window = window;
  }
  pace->in_window.requests += 1;
  pace->in_window.bytes += bytes;
}

RIPPLE_INLINE uint32_t RisingLeast(uint32_t least, uint32_t latest) {
  return least == 0 ? latest : Least(latest, least + (least + 63) / 64);
}

// For each of those messages that may be a request.
RIPPLE_INLINE void PaceAddLength(struct Pace* pace, uint32_t bytes) {
  pace->least_bytes = RisingLeast(pace->least_bytes, bytes);
}

RIPPLE_INLINE uint32_t MessagesIn(uint32_t bytes, uint32_t least_bytes) {
  return bytes < least_bytes ? 1 : (bytes + least_bytes / 2) / least_bytes;
}

// Where requests overlap, a client may send several in one packet, and only its length tells.
RIPPLE_INLINE uint32_t PaceRequestsIn(const struct Pace* pace, uint32_t bytes) {
  return pace->overlap == 0 || pace->least_bytes == 0 ? 1 : MessagesIn(bytes, pace->least_bytes);
}

// For each write of the client's that may hold requests. Returns how many.
RIPPLE_INLINE uint32_t PaceAsk(struct Pace* pace, uint32_t bytes) {
  const uint32_t requests = PaceRequestsIn(pace, bytes);
  pace->open = Least((pace->overlap > 0 ? pace->open : 0) + requests, UINT8_MAX);
  return requests;
}

// For each write of the server's that may hold replies. Returns how many: no more than there are open
// requests, nor than the shortest recent reply would fit.
RIPPLE_INLINE uint32_t PaceAnswer(struct Pace* pace, uint32_t bytes) {
  const uint32_t fitting = pace->least_reply_bytes == 0 ? bytes : MessagesIn(bytes, pace->least_reply_bytes);
  const uint32_t replies = Least(pace->open, fitting);
  pace->open -= replies;
  pace->least_reply_bytes = RisingLeast(pace->least_reply_bytes, bytes);
  return replies > 0 ? replies : 1;
}

// Where requests are packed together, some wait in the client long after a hold, unseen. So a quarter of the
// bytes are withheld there.
RIPPLE_INLINE uint32_t BytesEarned(const struct Turns* turns, const struct Pace* pace, uint32_t bytes) {
  return turns->chatty || pace->overlap > 0 ? bytes - bytes / 4 : bytes;
}

// What may queue behind a message of this many bytes: several times what comes in the length of a hold.
RIPPLE_INLINE struct Load PaceReserve(const struct Pace* pace, uint32_t bytes) {
  struct Load reserve = {0, 0};
  if (pace->gaps > 0 && (pace->mean_gap_us < kSparseGapUs || pace->overlap > 0)) {
    reserve.requests = 1 + 3 * kBurstWindowUs / (pace->mean_gap_us + 1);
    reserve.bytes = reserve.requests * bytes;
  }
  if (pace->overlap > 0) {
    if (2 * pace->peak.requests > reserve.requests) reserve.requests = 2 * pace->peak.requests;
    if (2 * pace->peak.bytes > reserve.bytes) reserve.bytes = 2 * pace->peak.bytes;
  }
  return reserve;
}

#include "engine/budget/turns.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <vector>

#include "engine/budget/trial.h"

namespace {

constexpr uint32_t kRequests = 1600;
constexpr uint32_t kEarned = kRequests * kPartsEarned / kPartsInRequest;
constexpr Arrival kFresh = {
    .bytes = 200, .previous_bytes = 200, .reply_bytes = 500, .after_reply_us = kOpeningPauseUs, .turn = true};

constexpr Arrival After(uint32_t us, uint32_t reply_bytes = kFresh.reply_bytes) {
  Arrival arrival = kFresh;
  arrival.after_reply_us = us;
  arrival.reply_bytes = reply_bytes;
  return arrival;
}

// For kRequests on an old connection, each of which is made of these messages.
uint32_t Earnings(const std::vector<Arrival>& messages) {
  Turns turns{};
  uint32_t earned = 0;
  for (uint32_t request = 0; request < kRequests; ++request) {
    for (const Arrival& message : messages) earned += TurnsEarn(&turns, &message);
  }
  return earned;
}

TEST(TurnsTest, PlainRequestsEarnAllButTheMargin) {
  EXPECT_EQ(Earnings({kFresh}), kEarned);
  EXPECT_EQ(Earnings({After(kPauseUs)}), kEarned);
}

TEST(TurnsTest, RequestsOfSeveralTurnsEarnNoMoreThanOneEach) {
  for (const uint32_t gap_us : {100, 5000, kPauseUs - 1}) {
    std::vector<Arrival> request = {kFresh};
    while (request.size() < kTurnsPerRequest) {
      request.push_back(After(gap_us));
      EXPECT_EQ(Earnings(request), kEarned);
      const std::vector<Arrival> without_a_pause(request.size(), After(gap_us));
      EXPECT_EQ(Earnings(without_a_pause), kEarned * request.size() / kTurnsPerRequest);
    }
  }
}

TEST(TurnsTest, ASlowClientsBodyAfterAGoAheadIsNoRequest) {
  EXPECT_EQ(Earnings({kFresh, After(90000, 25)}), kEarned);
}

TEST(TurnsTest, AHandshakeEarnsNothing) {
  Turns turns{};
  TurnsOpen(&turns);
  const Arrival slow_handshake = After(kOpeningPauseUs - 1);
  for (int turn = 0; turn < kOpeningTurns; ++turn) EXPECT_EQ(TurnsEarn(&turns, &slow_handshake), 0U);
  EXPECT_EQ(TurnsEarn(&turns, &kFresh), 1U);
}

TEST(TurnsTest, LongTransfersEarnOnce) {
  const Arrival piece = {.bytes = 1000, .previous_bytes = 1000, .after_reply_us = 90000};
  const Arrival long_piece = {
      .bytes = 1448, .previous_bytes = 65536, .after_reply_us = 9000000, .in_stream = true};
  const Arrival after_window_update = {
      .bytes = 1448, .previous_bytes = 65536, .reply_bytes = 35, .after_reply_us = 9000, .turn = true};
  const Arrival window_update = {.bytes = 35, .reply_bytes = 65536, .after_reply_us = 100, .turn = true};
  EXPECT_EQ(Earnings({kFresh, piece, long_piece, after_window_update, window_update}), kEarned);
}

TEST(TurnsTest, OneWayMessagesEarnOnceTheyAreAStream) {
  EXPECT_EQ(Earnings({{.bytes = 100, .previous_bytes = 100, .after_reply_us = kStreamUs, .in_stream = true}}),
            kEarned);
}

TEST(TurnsTest, AHeldRequestsLaterTurnsGetNoTrial) {
  Turns turns{};
  const Arrival prompt = After(100);
  TurnsNoteHold(&turns);
  for (int turn = 1; turn < kTurnsPerRequest; ++turn) {
    TurnsEarn(&turns, &prompt);
    EXPECT_FALSE(TurnsAllowTrial(&turns));
  }
  TurnsEarn(&turns, &prompt);
  EXPECT_TRUE(TurnsAllowTrial(&turns));
  TurnsNoteHold(&turns);
  TurnsEarn(&turns, &kFresh);
  EXPECT_TRUE(TurnsAllowTrial(&turns));
}

// On the wire, each of these is the same as several requests.
TEST(KnownIssue, ARequestWithPausesOrOverEightTurnsCountsAsSeveral) {
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(Earnings({kFresh, After(kPauseUs)}), kRequests), "");
  EXPECT_NONFATAL_FAILURE(
      EXPECT_LE(Earnings(std::vector(2 * size_t{kTurnsPerRequest}, After(100))), kRequests), "");
}

TEST(KnownIssue, AnUploadThatTricklesInCountsAsSeveralRequests) {
  const Arrival piece = {.bytes = 100, .previous_bytes = 100, .after_reply_us = kStreamUs, .in_stream = true};
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(Earnings({kFresh, piece}), kRequests), "");
}

Load ReserveAfter(uint32_t gap_us, uint32_t burst) {
  Pace pace{};
  for (uint64_t round = 0; round < 100; ++round) {
    for (uint32_t i = 0; i < burst; ++i) PaceAdd(&pace, round * gap_us, i == 0 ? gap_us : 0, 30, i > 0);
  }
  return PaceReserve(&pace, 30);
}

TEST(PaceTest, WhereRequestsOverlapALongPacketCountsAsSeveral) {
  for (const bool overlaps : {false, true}) {
    Pace pace{};
    for (const uint32_t bytes : {80, 40, 120, 360}) {
      PaceAdd(&pace, 0, 500, bytes, overlaps);
      PaceAddLength(&pace, bytes);
    }
    EXPECT_EQ(PaceRequestsIn(&pace, 40), 1U);
    EXPECT_EQ(PaceRequestsIn(&pace, 360), overlaps ? 9U : 1U);
  }
}

// How many requests a packet of replies is taken to answer, after one reply of 100 bytes.
uint32_t RepliesIn(uint32_t bytes, int open_requests) {
  Pace pace{};
  PaceAnswer(&pace, 100);
  for (int i = 0; i < open_requests; ++i) {
    PaceAdd(&pace, 0, 500, 30, i > 0);
    PaceAsk(&pace, 30);
  }
  return PaceAnswer(&pace, bytes);
}

TEST(PaceTest, APacketAnswersAsManyOpenRequestsAsFitInIt) {
  EXPECT_EQ(RepliesIn(300, 5), 3U);
  EXPECT_EQ(RepliesIn(300, 2), 2U);
  EXPECT_EQ(RepliesIn(300, 1), 1U);
  EXPECT_EQ(RepliesIn(300, 0), 1U);
}

// Five replies of 20 bytes are the same on the wire as the usual one of 100.
TEST(KnownIssue, PackedMessagesThatAreShorterThanAnyBeforeCountAsOne) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(RepliesIn(5 * 20, 5), 5U), "");
}

TEST(PaceTest, TheReserveGrowsWithTheRateAndWithBursts) {
  EXPECT_EQ(ReserveAfter(kSparseGapUs, 1).requests, 0U);
  EXPECT_EQ(ReserveAfter(100000, 1).requests, 1U);
  EXPECT_GT(ReserveAfter(100, 1).requests, 4U * kLongestHoldUs / 100);
  EXPECT_GE(ReserveAfter(1000000, 8).bytes, 2 * 8 * 30U);
}

}  // namespace

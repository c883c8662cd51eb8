// Requests whose bodies follow their headers after a pause, on connections that stay open.
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "plumbing/base/clock.h"
#include "tests/agent/packet_fixture.h"

namespace ripplemap {
namespace {

class SplitRequestsTest : public PacketTest {
 protected:
  static constexpr int kRounds = 5;

  // Plays these lengths of the client's messages, and the negative ones of the server's, over and over on a
  // new connection. Returns how many requests are recorded in its last kRounds rounds.
  int64_t RequestsIn(const std::vector<int>& round) {
    last_ = Open(NewSyn());
    for (int i = 0; i < kOpeningTurns + 1; ++i) Play(round);
    path_.Events();
    for (int i = 0; i < kRounds; ++i) Play(round);
    return std::ranges::count_if(
        path_.Events(), [](const Event& event) { return event.kind == kEventRequest && !event.extra_turn; });
  }
  void Play(const std::vector<int>& round, Micros pause = kMillisecond) {
    for (const int bytes : round) {
      SleepFor(pause);
      const bool goes_on = (last_.to_port == Rig::kPort) == (bytes > 0);
      last_ = goes_on ? last_.Then(kData, std::abs(bytes)) : last_.Answer(kData, std::abs(bytes));
      bytes > 0 ? path_.Receive(last_) : path_.Send(last_);
    }
  }

  Frame last_;
};

TEST_F(SplitRequestsTest, ABodyIsNoRequestOfItsOwn) {
  EXPECT_EQ(RequestsIn({150, 400, -90}), kRounds);
  EXPECT_EQ(RequestsIn({150, -25, 400, -90}), kRounds) << "after 100 Continue";
}

TEST_F(SplitRequestsTest, RequestsThatOverlapOrShareAnAnswerAllCount) {
  EXPECT_EQ(RequestsIn({150, 400, -90, -90}), 2 * kRounds);
  EXPECT_EQ(RequestsIn({150, 150, -90}), 2 * kRounds);
  EXPECT_EQ(RequestsIn({150, 400, 200, -90}), 3 * kRounds);
  EXPECT_EQ(RequestsIn({150, 400, -90, 200, -90}), 3 * kRounds);
  EXPECT_EQ(RequestsIn({150, -25, 400, -25}), 2 * kRounds);
}

TEST_F(SplitRequestsTest, ABodyEarnsNoBudgetHoweverLateItComes) {
  path_.Plan(0, 0);
  last_ = Open(NewSyn());
  Play({150, -90});
  SleepFor(kOpeningUs);
  for (int i = 0; i < kRounds; ++i) Play({150, 400, -90}, 3 * kMillisecond);
  EXPECT_EQ(path_.instance().requests, 1U + kRounds);
}

// These are the packets of two requests that overlap.
TEST_F(SplitRequestsTest, KnownIssueARequestCountsTwiceIfItsReplyIsInTwoPiecesToo) {
  const int64_t counted = RequestsIn({150, 400, -90, -700});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(counted, kRounds), "counted");
}

// The lengths are those of gRPC-Go. Its window updates for the reply have the lengths of short requests.
TEST_F(SplitRequestsTest, KnownIssueWindowUpdatesForALargeReplyCountAsRequests) {
  const int64_t counted = RequestsIn({150, -30, 17, -1400, -1400, 56, -17});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(counted, kRounds), "counted");
  EXPECT_EQ(RequestsIn({150, -30, 17, -1400, -1400, 30, -17}), kRounds) << "with one update";
}

}  // namespace
}  // namespace ripplemap

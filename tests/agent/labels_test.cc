// How the sensor counts requests that take several messages, and messages that may be no requests.
#include <algorithm>

#include "plumbing/base/clock.h"
#include "tests/agent/packet_fixture.h"

namespace ripplemap {
namespace {

class LabelsTest : public PacketTest {
 protected:
  static constexpr int kRounds = 5;

  struct Counts {
    int sure = 0;
    int guess = 0;
    int all = 0;
  };

  Counts Take() {
    Counts counts;
    for (const Event& event : path_.Events()) {
      counts.sure += event.ends_round;
      counts.all += event.kind == kEventRequest ? 1 : 0;
      counts.guess += event.kind == kEventRequest && !event.extra_turn && !event.ping ? 1 : 0;
    }
    return counts;
  }
  // Plays these lengths of the client's messages, and the negative ones of the server's, over and over on a
  // new connection. Returns the counts of its last kRounds rounds.
  Counts CountsIn(const std::vector<int>& round) {
    last_ = Open(NewSyn());
    for (int i = 0; i < kOpeningTurns + 1; ++i) Play(round);
    path_.Events();
    for (int i = 0; i < kRounds; ++i) Play(round);
    return Take();
  }
  int RequestsIn(const std::vector<int>& round) { return CountsIn(round).guess; }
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

TEST_F(LabelsTest, ABodyIsNoRequestOfItsOwn) {
  EXPECT_EQ(RequestsIn({150, 400, -90}), kRounds);
  EXPECT_EQ(RequestsIn({150, -25, 400, -90}), kRounds) << "after 100 Continue";
}

TEST_F(LabelsTest, RequestsThatOverlapOrShareAnAnswerAllCount) {
  EXPECT_EQ(RequestsIn({150, 400, -90, -90}), 2 * kRounds);
  EXPECT_EQ(RequestsIn({150, 150, -90}), 2 * kRounds);
  EXPECT_EQ(RequestsIn({150, 400, 200, -90}), 3 * kRounds);
  EXPECT_EQ(RequestsIn({150, 400, -90, 200, -90}), 3 * kRounds);
  EXPECT_EQ(RequestsIn({150, -25, 400, -25}), 2 * kRounds);
}

TEST_F(LabelsTest, ABodyEarnsNoBudgetHoweverLateItComes) {
  path_.Plan(0, 0);
  last_ = Open(NewSyn());
  Play({150, -90});
  SleepFor(kOpeningUs);
  for (int i = 0; i < kRounds; ++i) Play({150, 400, -90}, 3 * kMillisecond);
  EXPECT_EQ(path_.instance().requests, 1U + kRounds);
}

TEST_F(LabelsTest, ARequestIsSureOnceHoweverManyPiecesItHas) {
  const std::vector<std::vector<int>> rounds = {
      {150, -90},
      {150, 400, -90, -700},                     // also the packets of two requests that overlap
      {150, -25, 400, -90},                      // with 100 Continue
      {150, -30, 17, -1400, -1400, 56, -17},     // gRPC-Go's window updates for a large reply
      {150, -30, 17, -1400, 78, -1400, 30, -17}  // and in the midst of it
  };
  for (const std::vector<int>& round : rounds) {
    const Counts counts = CountsIn(round);
    EXPECT_EQ(counts.sure, kRounds) << testing::PrintToString(round);
    EXPECT_EQ(counts.all, kRounds * std::ranges::count_if(round, [](int bytes) { return bytes > 0; }));
  }
  EXPECT_EQ(RequestsIn({150, -30, 17, -1400, -1400, 30, -17}), kRounds) << "with one update";
}

// Redis's "GET user:12345" has 30 bytes, and a Unix time in reply has 17.
TEST_F(LabelsTest, AQueryAsLongAsAPingIsWithinTheCounts) {
  const Counts counts = CountsIn({90, -120, 30, -17});
  EXPECT_EQ(counts.sure, kRounds);
  EXPECT_EQ(counts.all, 2 * kRounds);
}

TEST_F(LabelsTest, ALoginAndAGoodbyeOnlyRaiseTheUpperCount) {
  last_ = Open(NewSyn());
  Play({12, -13, 90, -91, 90, -91, 40, -41});
  Play({5}, kOpeningPromptUs + kMillisecond);
  const Counts counts = Take();
  EXPECT_EQ(counts.sure, 1);
  EXPECT_EQ(counts.all, 5);
}

}  // namespace
}  // namespace ripplemap

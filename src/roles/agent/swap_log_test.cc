#include "roles/agent/swap_log.h"

#include <gmock/gmock.h>

namespace ripplemap {
namespace {

constexpr SpanId kSpan = 100;
constexpr uint16_t kHold = 2500;

class SwapLogTest : public testing::Test {
 protected:
  static uint64_t Nanos(Micros into_span) { return (SpanStart(kSpan) + into_span) * kNanosPerMicro; }
  static Event At(Micros into_span, EventKind kind, uint16_t port = 40000) {
    Event event{.time_ns = Nanos(into_span), .kind = static_cast<uint8_t>(kind)};
    event.tuple.client_port = port;
    return event;
  }
  void Ask(Micros at, bool marked, bool on_answer, uint16_t port = 40000, uint64_t start_ns = 0) {
    Event event = At(at, kEventRequest, port);
    event.hold_us = kHold;
    event.marked = marked;
    event.on_answer = on_answer;
    log_.Add(event, start_ns, {});
  }
  void Miss(Micros at, uint32_t shortfall, uint16_t port = 40000) {
    Event event = At(at, kEventLateAnswer, port);
    event.detail = shortfall;
    log_.Add(event, 0, {});
  }
  std::vector<ReplyRecord> Take(uint16_t held_us = kHold + 50) {
    return log_.Take(kSpan, [=](uint64_t) { return held_us; });
  }

  SwapLog log_;
};

TEST_F(SwapLogTest, OnlyAMarkHasACoinAndThatIsFair) {
  Ask(1000, false, false, 1, Nanos(700));
  Ask(2000, true, false, 2);
  Ask(3000, true, true, 3);
  log_.Add(At(4000, kEventReply, 3), 0, {});
  const std::vector<ReplyRecord> records = Take();
  ASSERT_EQ(records.size(), 3);
  EXPECT_FALSE(records[0].coin.flipped());
  EXPECT_EQ(records[0].start, SpanStart(kSpan) + 700);
  EXPECT_EQ(records[0].reply_after_us, 300);
  EXPECT_EQ(records[1].reply_after_us, 0);
  EXPECT_EQ(std::pair(records[1].coin.odds, records[1].coin.marked), std::pair(kOddsOfSwap, true));
  EXPECT_EQ(std::pair(records[2].coin.odds, records[2].coin.marked), std::pair(kOddsOfSwap, false));
  EXPECT_EQ(records[2].name, 0);
}

TEST_F(SwapLogTest, ItTellsWhenTheAnswerFirstMissedItsHoldAndByHowMuchAtWorst) {
  Ask(1000, true, true);
  log_.Add(At(2000, kEventReply), 0, {});
  Miss(2400, 500);
  Miss(2900, 1000);
  Miss(2950, 2500, /*port=*/7);
  const SwapName missed = SwapName::Unpack(Take().at(0).name);
  EXPECT_NEAR(missed.missed_after, 1400, SwapName::kStep);
  EXPECT_EQ(missed.shortfall, 1000);
}

TEST_F(SwapLogTest, AHoldThatWasCutShortIsAMiss) {
  Ask(1000, true, true);
  log_.Add(At(2000, kEventReply), 0, {});
  const SwapName missed = SwapName::Unpack(Take(/*held_us=*/600).at(0).name);
  EXPECT_NEAR(missed.missed_after, 1000, SwapName::kStep);
  EXPECT_EQ(missed.shortfall, kHold - 600);
}

TEST_F(SwapLogTest, AFloodCostsSamplesAndNoTrial) {
  for (size_t i = 0; i < SwapLog::kMostSamples + 10; ++i) Ask(1000, false, false);
  Ask(2000, true, true);
  const std::vector<ReplyRecord> records = Take();
  EXPECT_EQ(records.size(), SwapLog::kMostSamples + 1);
  EXPECT_TRUE(records.back().coin.flipped());
  Miss(3000, kHold);
  EXPECT_THAT(Take(), testing::IsEmpty());
}

}  // namespace
}  // namespace ripplemap

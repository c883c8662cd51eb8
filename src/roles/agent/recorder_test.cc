#include "roles/agent/recorder.h"

#include <gtest/gtest.h>

#include "formats/records/codec.h"
#include "formats/records/seal_time.h"
#include "roles/agent/kernel/wire_address.h"

namespace ripplemap {
namespace {

constexpr SpanId kSpan = 1000;  // the first that is watched from its start
constexpr Micros kStart = SpanStart(kSpan);
const Tuple kTuple = {ToWire(Address::FromV4(1)), ToWire(Address::FromV4(2)), 40000, 80};
const Tuple kBackwards = {kTuple.server, kTuple.client, kTuple.server_port, kTuple.client_port};

uint64_t Stamp(Micros into_span) { return (kStart + into_span) * kNanosPerMicro; }

class RecorderTest : public testing::Test {
 protected:
  explicit RecorderTest(Source source = Source::kAgent)
      : recorder_({kSpan - 1, "host", 1}, source,
                  [this](const std::string& bytes) { batches_.push_back(DecodeBatch(bytes)); }) {}

  void Start(Micros at, uint32_t sequence = 7, uint16_t odds = 0) {
    recorder_.Add({.time_ns = Stamp(at),
                   .detail = sequence,
                   .tuple = kTuple,
                   .odds = odds,
                   .hold_us = static_cast<uint16_t>(odds != 0 ? 4050 : 0),
                   .kind = kEventStart,
                   .side = kSideInbound},
                  clocks_);
  }
  void End(Micros at, const Tuple& tuple = kTuple) {
    recorder_.Add({.time_ns = Stamp(at), .tuple = tuple, .kind = kEventEnd}, clocks_);
  }
  const ClockReading& At(Micros into_span) {
    clocks_.monotonic = kStart + into_span;
    return clocks_;
  }
  // Moves on to the seal of `span`, and returns its last batch.
  Batch Sealed(SpanId span = kSpan) {
    At(SpanStart(span + 1) + kSealGrace + kSealSpread - kStart);
    while (recorder_.SealIsDue(clocks_)) recorder_.SealNext();
    EXPECT_EQ(batches_.back().header.piece.span, span);
    return batches_.back();
  }

  ClockReading clocks_;
  std::vector<Batch> batches_;
  Recorder recorder_;
};

TEST_F(RecorderTest, TimesAHandshakeByItsFirstAck) {
  Start(100);
  for (const Micros at : {1300, 1900})
    recorder_.Add({.time_ns = Stamp(at), .tuple = kTuple, .kind = kEventHandshake}, clocks_);
  End(5000);
  EXPECT_EQ(Sealed().flows.at(0).round_trip.us(), 1200);
}

TEST_F(RecorderTest, OnlyTheSpanInWhichItStartedIsIncomplete) {
  EXPECT_TRUE(Sealed(kSpan - 1).header.seal->lossy());
  EXPECT_FALSE(recorder_.SealIsDue(At(kSpanLength + SealDelay("host") - 1)));
  EXPECT_TRUE(recorder_.SealIsDue(At(kSpanLength + SealDelay("host"))));
  EXPECT_FALSE(Sealed().header.seal->lossy());
}

TEST_F(RecorderTest, TheFirstEndFromEitherSideCounts) {
  Start(100);
  End(350, kBackwards);
  End(900);
  const Batch batch = Sealed();
  ASSERT_EQ(batch.flows.size(), 1U);
  EXPECT_EQ(batch.flows[0].start, kStart + 100);
  EXPECT_EQ(batch.flows[0].duration_us, 250U);
  EXPECT_EQ(batch.flows[0].direction, Direction::kInbound);
}

TEST_F(RecorderTest, ARepeatedSynIsNoNewConnectionEvenAfterTheSeal) {
  Start(100);
  Start(kSecond);
  const Batch batch = Sealed();
  ASSERT_EQ(batch.flows.size(), 1U);
  EXPECT_EQ(batch.flows[0].start, kStart + 100);
  EXPECT_EQ(batch.flows[0].duration_us, Connection::kStillOpen);
  Start(7 * kSecond);
  End(8 * kSecond);
  EXPECT_TRUE(Sealed(kSpan + 1).flows.empty());
}

TEST_F(RecorderTest, ANewSequenceNumberOnTheSamePortsIsANewConnection) {
  Start(100, 1);
  Start(200, 2);
  EXPECT_EQ(Sealed().flows.size(), 2U);
}

TEST_F(RecorderTest, TimesFollowTheRecordClockButSpansDoNot) {
  clocks_.record_offset_ns = -20 * kSecond * kNanosPerMicro;
  clocks_.record_resolution = 1000;
  Start(1900);
  clocks_.record_offset_ns = 0;
  End(2100);
  const FlowRecord flow = Sealed().flows.at(0);
  EXPECT_EQ(flow.start, kStart - 20 * kSecond + 1000);
  EXPECT_EQ(flow.duration_us, 1000U);
}

TEST_F(RecorderTest, AReplyTrialGoesWithItsConnectionsStart) {
  Start(kSpanLength - 10);
  clocks_.record_offset_ns = 5000;
  recorder_.Add({.time_ns = Stamp(kSpanLength + 30),
                 .detail = Stamp(kSpanLength - 10),
                 .tuple = kTuple,
                 .odds = 99,
                 .hold_us = 2800,
                 .kind = kEventReply,
                 .marked = 1},
                clocks_);
  const Batch batch = Sealed();
  EXPECT_EQ(batch.replies.at(0).start, batch.flows.at(0).start);
  EXPECT_EQ(batch.replies[0].reply_after_us, 40U);
  EXPECT_TRUE(batch.replies[0].coin.marked);
}

TEST_F(RecorderTest, ALossSpoilsEverySpanThatIsNotYetSealed) {
  recorder_.AddLoss(3, At(kSpanLength + 1));
  EXPECT_TRUE(Sealed().header.seal->lossy());
  EXPECT_EQ(Sealed(kSpan + 1).header.seal->dropped, 3U);
  EXPECT_FALSE(Sealed(kSpan + 2).header.seal->lossy());
}

TEST_F(RecorderTest, AFullSpoolDropsRecordsAndSaysSo) {
  recorder_.set_spool_full(true);
  Start(1);
  const Batch batch = Sealed();
  EXPECT_TRUE(batch.flows.empty());
  EXPECT_EQ(batch.header.seal->dropped, 1U);
}

TEST_F(RecorderTest, TheCensusCountsWhatWasOpenThroughout) {
  const CensusRecord pooled{Address::FromV4(1), Address::FromV4(2), 80, Direction::kOutbound, false, 1};
  recorder_.AddCensus({{1, pooled}, {2, pooled}, {3, pooled}}, At(0));
  recorder_.AddCensus({{2, pooled}, {3, pooled}, {4, pooled}}, At(kSpanLength));
  const Batch batch = Sealed();
  ASSERT_EQ(batch.census.size(), 1U);
  EXPECT_EQ(batch.census[0].count, 2U);
  EXPECT_FALSE(batch.header.seal->lossy());
}

TEST_F(RecorderTest, ALateCensusLeavesItsSpanIncomplete) {
  recorder_.AddCensus({}, At(0));
  recorder_.AddCensus({}, At(kSpanLength + kSealGrace));
  EXPECT_TRUE(Sealed().header.seal->lossy());
}

TEST_F(RecorderTest, AfterAClockJumpBackASpanIsSealedAgainOnlyByAnotherBoot) {
  Start(1);
  recorder_.Restart(2, kSpan);
  EXPECT_EQ(batches_.back().flows.size(), 1U);
  EXPECT_TRUE(batches_.back().header.seal->lossy());
  const Batch again = Sealed();
  EXPECT_EQ(again.header.piece.boot, 2U);
  EXPECT_TRUE(again.header.seal->lossy());
}

class InjectorRecorderTest : public RecorderTest {
 protected:
  InjectorRecorderTest() : RecorderTest(Source::kInjector) {}
};

TEST_F(InjectorRecorderTest, ReportsTrialsAlone) {
  Start(5, 7, 1234);
  const FlowRecord trial = Sealed().flows.at(0);
  EXPECT_EQ(trial.kind, StartKind::kTrialOnly);
  EXPECT_EQ(trial.coin.odds, 1234);
  EXPECT_EQ(trial.coin.hold_us, 4050);
}

}  // namespace
}  // namespace ripplemap

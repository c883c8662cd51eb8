#include "roles/agent/recorder.h"

#include <gtest/gtest.h>

#include "engine/health/call_counts.h"
#include "formats/records/codec.h"
#include "formats/records/refusals.h"
#include "formats/records/route_keys.h"
#include "formats/records/seal_time.h"
#include "roles/agent/kernel/wire_address.h"

namespace ripplemap {
namespace {

constexpr SpanId kSpan = 1000;  // the first that is watched from its start
constexpr Micros kStart = SpanStart(kSpan);
const Tuple kTuple = {ToWire(Address::FromV4(1)), ToWire(Address::FromV4(2)), 40000, 80};
const Tuple kBackwards = {kTuple.server, kTuple.client, kTuple.server_port, kTuple.client_port};

constexpr uint32_t kWorker = 1;
constexpr uint32_t kOtherWorker = 2;
constexpr uint32_t kAgent = 3;
const OwnerRecord kWeb = {.command = "web"};

uint64_t Stamp(Micros into_span) { return (kStart + into_span) * kNanosPerMicro; }

class RecorderTest : public testing::Test {
 protected:
  RecorderTest()
      : recorder_(
            {.first = {kSpan - 1, "host", 1},
             .sink = [this](const std::string& bytes) { batches_.push_back(DecodeBatch(bytes)); },
             .caller = [](uint32_t id) { return id == kWorker || id == kOtherWorker ? &kWeb : nullptr; },
             .server = [](const Destination&) { return nullptr; },
             .is_hosts = [this](const Address&) { return server_is_host_; },
             .is_agent = [](uint32_t id) { return id == kAgent; }}) {}

  void Start(Micros at, uint32_t sequence = 7) {
    recorder_.Add(
        {.time_ns = Stamp(at), .tuple = kTuple, .name = sequence, .kind = kEventStart, .side = kSideInbound},
        clocks_);
  }
  void End(Micros at, const Tuple& tuple = kTuple) {
    recorder_.Add({.time_ns = Stamp(at), .tuple = tuple, .kind = kEventEnd}, clocks_);
  }
  void Call(Micros at, uint32_t owner = kWorker) {
    recorder_.Add({.time_ns = Stamp(at), .tuple = kTuple, .detail = owner, .kind = kEventRequest}, clocks_);
  }
  void Mark(Micros at, EventKind kind, Side side, uint32_t held_us) {
    recorder_.Add({.time_ns = Stamp(at),
                   .tuple = kTuple,
                   .name = 77,
                   .odds = 9,
                   .hold_us = 1500,
                   .kind = static_cast<uint8_t>(kind),
                   .side = static_cast<uint8_t>(side),
                   .marked = 1},
                  clocks_);
    recorder_.Add({.time_ns = Stamp(at), .detail = held_us, .kind = kEventRelease}, clocks_);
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
  bool server_is_host_ = true;
  Recorder recorder_;
};

TEST_F(RecorderTest, RowsAreKeptOnlyWithinTheWindowsOfTheirOwners) {
  Sealed(kSpan - 1);
  const auto row = [](Micros at, uint32_t owner) {
    return TimedTrace{kStart + at, {.owner = owner, .called = -300, .resumed = 50}};
  };
  recorder_.AddTraces(
      {.until = {{kWorker, kSecond}},
       .traces = {row(-1, kWorker), row(1000, kWorker), row(2000, kOtherWorker), row(kSecond, kWorker)}},
      clocks_);
  const Batch batch = Sealed();
  EXPECT_EQ(batch.owners, std::vector{kWeb});
  EXPECT_EQ(batch.followed, (std::vector<FollowedRecord>{{1, kSecond}}));
  EXPECT_EQ(batch.traces,
            (std::vector<CallTrace>{{.owner = 1, .called = 700, .replied = 1000, .resumed = 1050}}));
}

TEST_F(RecorderTest, AConnectionIsRefusedUnlessItsHandshakeEnds) {
  Start(100, 1);
  End(200);
  Start(300, 2);
  recorder_.Add({.time_ns = Stamp(400), .tuple = kTuple, .kind = kEventEstablished}, clocks_);
  const Batch batch = Sealed();
  ASSERT_EQ(batch.flows.size(), 2U);
  for (const FlowRecord& flow : batch.flows) EXPECT_EQ(flow.refused, flow.start == kStart + 100);
}

TEST_F(RecorderTest, MarksAClientsRequestsWithTheirHandshakeAndTheirKind) {
  for (const Event& event : {Event{.time_ns = Stamp(100), .handshake_steps = 50, .kind = kEventRequest},
                             {.time_ns = Stamp(900), .kind = kEventRequest, .extra_turn = 1},
                             {.time_ns = Stamp(990), .kind = kEventRequest, .extra_turn = 1, .alert = 1}})
    recorder_.Add(event, clocks_);
  const std::vector<Message> requests = Sealed().channels.at(0).requests;
  EXPECT_EQ(requests.at(0).handshake_us, 400);
  EXPECT_EQ(requests.at(1).turn, TurnKind::kExtra);
  EXPECT_EQ(requests.at(2).turn, TurnKind::kGoodbye);
}

// The client has given up and closed, and only then does the server send a TLS alert.
TEST_F(RecorderTest, AnAlertAfterATimeoutIsNoReply) {
  recorder_.Add({.time_ns = Stamp(100), .kind = kEventRequest}, clocks_);
  recorder_.Add({.time_ns = Stamp(kSecond), .kind = kEventReply, .extra_turn = 1, .alert = 1}, clocks_);
  const ChannelRecord record = Sealed().channels.at(0);
  const Channel calls = {.peers = {{.requests = 1}}, .requests = record.requests, .replies = record.replies};
  const pb::CallCounts counts = CallTimer().Count(calls, kSpan);
  EXPECT_EQ(TimedRequests(counts), 0);
  EXPECT_EQ(counts.requests(), 1);
}

TEST_F(RecorderTest, CountsPingsUnlistedAndRequestsAsSureOnlyByTheirRounds) {
  for (const Event& event : {Event{.time_ns = Stamp(100), .kind = kEventRequest, .opens = 1},
                             {.time_ns = Stamp(500), .kind = kEventRequest},
                             {.time_ns = Stamp(900), .kind = kEventReply, .ends_round = 1, .redirected = 1},
                             {.time_ns = Stamp(990), .kind = kEventRequest, .ping = 1}})
    recorder_.Add(event, clocks_);
  const ChannelRecord record = Sealed().channels.at(0);
  ASSERT_EQ(record.requests.size(), 2);
  EXPECT_EQ(record.requests[0].turn, TurnKind::kOpening);
  EXPECT_EQ(std::tuple(record.request_count, record.doubtful, record.pings), std::tuple(2, 1, 1));
  EXPECT_TRUE(record.redirected);
}

class ConnectingTest : public RecorderTest {
 protected:
  void Note(EventKind kind, Micros at, uint32_t sequence = 7, const Tuple& tuple = kTuple) {
    recorder_.Add({.time_ns = Stamp(at),
                   .tuple = tuple,
                   .name = sequence,
                   .detail = kind == kEventFailure ? kWorker : 0,
                   .kind = static_cast<uint8_t>(kind)},
                  clocks_);
  }
  // Each must be counted for its owner too, in the same span and for the same server.
  size_t Failures(SpanId span) {
    const Batch batch = Sealed(span);
    std::multiset<std::pair<Address, uint16_t>> failed;
    std::multiset<std::pair<Address, uint16_t>> owned;
    for (const FlowRecord& flow : batch.flows) {
      if (HasFailed(flow, Source::kAgent)) failed.emplace(flow.ends.server, flow.ends.server_port);
    }
    for (const CensusRecord& entry : batch.census) {
      if (!CountsFailures(entry, Source::kAgent) || entry.owner == 0) continue;
      for (uint32_t i = 0; i < entry.count; ++i) owned.emplace(entry.server, entry.server_port);
    }
    EXPECT_EQ(owned, failed);
    return failed.size();
  }
};

TEST_F(ConnectingTest, ASlowHandshakeIsNoFailure) {
  Note(kEventStart, 100);
  EXPECT_EQ(Failures(kSpan), 0);
  EXPECT_EQ(batches_.back().flows.size(), 1);
  Note(kEventEstablished, 7 * kSecond);
  EXPECT_TRUE(Sealed(kSpan + 1).flows.empty());
}

TEST_F(ConnectingTest, AFailureCountsInTheSpanInWhichItsClientGivesUp) {
  Note(kEventStart, 100);
  EXPECT_EQ(Failures(kSpan), 0);
  Note(kEventFailure, 7 * kSecond);
  EXPECT_EQ(Failures(kSpan + 1), 1);
  for (SpanId span = kSpan + 2; span < kSpan + 40; ++span) EXPECT_EQ(Failures(span), 0);
}

TEST_F(ConnectingTest, AConnectionThatFailsInALaterSpanIsOneConnection) {
  Note(kEventStart, 100);
  EXPECT_EQ(Sealed(kSpan).flows.at(0).kind, StartKind::kConnection);
  Note(kEventFailure, 7 * kSecond);
  const std::vector<FlowRecord> later = Sealed(kSpan + 1).flows;
  ASSERT_EQ(later.size(), 1);
  EXPECT_NE(later[0].kind, StartKind::kConnection);
}

TEST_F(ConnectingTest, AFailureJustBeforeItsStartIsSealedKeepsItsOwner) {
  Note(kEventStart, kSpanLength - 100);
  Note(kEventFailure, kSpanLength + 100);
  EXPECT_EQ(Failures(kSpan), 1);
  EXPECT_EQ(Failures(kSpan + 1), 0);
}

TEST_F(ConnectingTest, AConnectionWhoseSynNeverLeftHasFailed) {
  Note(kEventFailure, 100);
  Note(kEventFailure, 200, 8);
  EXPECT_EQ(Failures(kSpan), 2);
}

TEST_F(ConnectingTest, AFailureThatPacketsShowTooCountsOnceWhateverItsSocketsAddresses) {
  for (const uint32_t sequence : {1000, 2000}) {
    Note(kEventFailure, sequence + 30, sequence, {.client_port = 1});
    Note(kEventStart, sequence + 10, sequence);
    Note(kEventEnd, sequence + 20, 0, kBackwards);
  }
  EXPECT_EQ(Failures(kSpan), 2);
}

TEST_F(RecorderTest, ListsTheCalledAddressesThatAreNotTheHosts) {
  server_is_host_ = false;
  Call(50);
  Start(100);
  recorder_.Add({.time_ns = Stamp(200), .tuple = kTuple, .kind = kEventEstablished}, clocks_);
  const OwnerRecord guests = {.listeners = {{.address = FromWire(kTuple.server)}}};
  EXPECT_EQ(Sealed().owners, (std::vector{kWeb, guests}));
}

TEST_F(RecorderTest, AServersGoodbyeIsNamedAsOne) {
  recorder_.Add({.time_ns = Stamp(100),
                 .tuple = kTuple,
                 .name = 7,
                 .kind = kEventReply,
                 .side = kSideInbound,
                 .extra_turn = 1},
                clocks_);
  EXPECT_EQ(Sealed().channels.at(0).replies.at(0).name, kNameOfGoodbye);
}

TEST_F(RecorderTest, CallsHaveTheirOwnerAndTheAgentsAreLeftOut) {
  clocks_.record_offset_ns = 20 * kSecond * kNanosPerMicro;
  Call(900);
  Call(700);
  Call(800, kAgent);
  const Batch batch = Sealed();
  ASSERT_EQ(batch.channels.size(), 1U);
  EXPECT_EQ(batch.owners.at(batch.channels[0].owner - 1), kWeb);
  EXPECT_EQ(batch.channels[0].requests.at(0).at, 700);
  EXPECT_EQ(batch.header.clock_error, 20 * kSecond);
}

TEST_F(RecorderTest, EachKindOfMarkHasItsMeasuredLength) {
  Mark(100, kEventRequest, kSideInbound, 1510);
  Mark(200, kEventReply, kSideOutbound, 1520);
  Mark(300, kEventReply, kSideInbound, 1530);
  const Batch batch = Sealed();
  ASSERT_EQ(batch.channels.size(), 2U);
  for (const ChannelRecord& channel : batch.channels) {
    ASSERT_EQ(channel.trials.size(), 1U);
    EXPECT_EQ(channel.trials[0].coin.held_us, channel.inbound ? 1510 : 1520);
  }
  EXPECT_EQ(batch.replies.at(0).coin.held_us, 1530);
  EXPECT_EQ(batch.replies[0].name, 77U);
}

TEST_F(RecorderTest, AnOwnersBusyChannelsAreThinnedTogetherByTheSpanBefore) {
  pb::HostPlan plan;
  plan.set_channel_limit(25);  // which allows 10 calls
  recorder_.SetPlan(plan);
  const auto call_through = [&](SpanId span) {
    for (int i = 0; i < 100; ++i) Call(SpanStart(span - kSpan) + i * kSpanLength / 100, kWorker + i % 2);
    return Sealed(span).channels.at(0);
  };
  EXPECT_EQ(call_through(kSpan).recorded_until, kWholeSpan);
  const ChannelRecord thinned = call_through(kSpan + 1);
  EXPECT_EQ(thinned.recorded_until, kWholeSpan / 10);
  EXPECT_EQ(thinned.requests.size() * 10, thinned.request_count);
  plan.add_whole_ports(kTuple.server_port);
  recorder_.SetPlan(plan);
  EXPECT_EQ(call_through(kSpan + 2).recorded_until, kWholeSpan);
}

TEST_F(RecorderTest, TimesAllCallsThoughFewAreShipped) {
  const ChannelRecord called = {.server = FromWire(kTuple.server), .server_port = kTuple.server_port};
  pb::Recording recording;
  recording.add_timed_services(0);
  recording.add_channels()->set_service(1);
  recording.mutable_channels(0)->add_keys(KeyedRouteOf(called, 0).keys.wide);
  pb::HostPlan plan;
  plan.set_channel_limit(10);
  plan.add_recording(recording.SerializeAsString());
  Sealed(kSpan - 1);
  recorder_.SetPlan(plan);
  for (Micros at = 0; at < 2 * kSpanLength; at += kMillisecond) {
    for (const uint8_t kind : {kEventRequest, kEventReply}) {
      Tuple tuple = kTuple;
      tuple.client_port = at / kMillisecond;
      recorder_.Add({.time_ns = Stamp(at + at % 7 + (kind == kEventReply ? 300 : 0)),
                     .tuple = tuple,
                     .kind = kind,
                     .side = kSideOutbound,
                     .opens = kind == kEventRequest},
                    clocks_);
    }
  }
  for (int span = 0; span < 3; ++span) recorder_.SealNext();

  const Batch& second = batches_.back();
  ASSERT_EQ(second.header.piece.span, kSpan + 1);
  EXPECT_LE(second.channels.at(0).requests.size(), 10);
  EXPECT_FALSE(second.channels.at(0).requests.empty());
  pb::AgentNotes notes;
  ASSERT_TRUE(notes.ParseFromString(second.notes) && recording.ParseFromString(notes.recording()));
  EXPECT_EQ(recording.timed().at(0).samples(), kSpanLength / kMillisecond);
  EXPECT_EQ(recording.timed().at(0).thinned_samples(), 0);
}

TEST_F(RecorderTest, ABusyCallsRequestWaitsThroughSilentSpansUntilItsConnectionEnds) {
  const ChannelRecord called = {.server = FromWire(kTuple).server, .server_port = kTuple.server_port};
  pb::Recording recording;
  recording.add_timed_services(0);
  recording.add_channels()->set_service(1);
  recording.mutable_channels(0)->add_keys(KeyedRouteOf(called, 0).keys.wide);
  pb::HostPlan plan;
  plan.add_recording(recording.SerializeAsString());
  Sealed(kSpan - 1);
  recorder_.SetPlan(plan);
  Tuple answered = kTuple;
  ++answered.client_port;
  for (const uint8_t kind : {kEventRequest, kEventReply})
    recorder_.Add({.time_ns = Stamp(kind), .tuple = answered, .kind = kind, .side = kSideOutbound}, clocks_);
  Call(kSecond, /*owner=*/0);
  End(2 * kSpanLength, answered);
  End(2 * kSpanLength, kBackwards);
  for (int span = 0; span < 4; ++span) recorder_.SealNext();

  pb::AgentNotes notes;
  ASSERT_TRUE(notes.ParseFromString(batches_.end()[-2].notes) &&
              recording.ParseFromString(notes.recording()));
  EXPECT_EQ(recording.timed().at(0).exchanges().oldest_s(), 9);
  ASSERT_TRUE(notes.ParseFromString(batches_.back().notes) && recording.ParseFromString(notes.recording()));
  EXPECT_EQ(recording.timed().at(0).exchanges().unanswered(), 1);
  ASSERT_EQ(notes.ended().gaps_size(), 1);
  EXPECT_EQ(notes.ended().gaps(0), kTuple.client_port);
}

TEST(LastSpeakers, AnotherConnectionsAnswerNeverHidesAnEnd) {
  LastSpeakers speakers;
  speakers.Add({.tuple = kTuple, .kind = kEventRequest});
  Tuple other = kTuple;
  other.server = ToWire(Address::FromV4(3));
  speakers.Add({.tuple = other, .kind = kEventReply});
  std::vector<uint16_t> unanswered;
  speakers.End(other, unanswered);
  EXPECT_TRUE(unanswered.empty());
  speakers.End(kBackwards, unanswered);
  EXPECT_EQ(std::ranges::count(unanswered, kTuple.client_port), 1);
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
  EXPECT_EQ(batch.flows[0].duration_us, FlowRecord::kStillOpen);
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
  const OpenConnection pooled{.ends = FromWire(kTuple), .owner_id = kWorker};
  recorder_.AddCensus({{1, pooled}, {2, pooled}, {3, pooled}}, At(0));
  recorder_.AddCensus({{2, pooled}, {3, pooled}, {4, pooled}}, At(kSpanLength));
  const Batch batch = Sealed();
  ASSERT_EQ(batch.census.size(), 1U);
  EXPECT_EQ(batch.census[0].count, 2U);
  EXPECT_FALSE(batch.header.seal->lossy());
}

TEST_F(RecorderTest, AnOpenConnectionKeepsItsOwnerWhenTheKernelForgetsIt) {
  recorder_.AddCensus({{1, {.ends = FromWire(kTuple), .owner_id = kWorker}}}, At(0));
  recorder_.AddCensus({{1, {.ends = FromWire(kTuple)}}}, At(kSpanLength));
  EXPECT_NE(Sealed().census.at(0).owner, 0U);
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

TEST_F(RecorderTest, DatagramsAreRecordedOnlyIfTheyPassedTheFirewall) {
  for (const uint16_t port : {53, 514, 998, 999}) {
    Event event = {.time_ns = Stamp(kSecond),
                   .tuple = kTuple,
                   .kind = kEventRequest,
                   .side = kSideInbound,
                   .udp = 1,
                   .before_nat = 1};
    event.tuple.server_port = port;
    recorder_.Add(event, clocks_);
    event.kind = port == 53 ? kEventReply : kEventDelivered;
    if (port != 999) recorder_.Add(event, clocks_);
    event.undone = 1;
    if (port == 998) recorder_.Add(event, clocks_);
  }
  const Batch batch = Sealed();
  ASSERT_EQ(batch.channels.size(), 2);
  for (const ChannelRecord& channel : batch.channels) EXPECT_LT(channel.server_port, 998);
}

TEST_F(RecorderTest, AFlowWhoseDirectionIsInDoubtIsCountedWithItsOwnerButNotListed) {
  for (Micros at = 0; at < 4 * kSecond; at += kSecond) {
    recorder_.Add({.time_ns = Stamp(at),
                   .tuple = kTuple,
                   .detail = kWorker,
                   .kind = kEventRequest,
                   .udp = 1,
                   .doubted = 1},
                  clocks_);
  }
  const Batch batch = Sealed();
  ASSERT_EQ(batch.channels.size(), 1);
  EXPECT_EQ(batch.channels[0].request_count, 4);
  EXPECT_EQ(batch.channels[0].recorded_until, 0);
  EXPECT_EQ(batch.owners.at(batch.channels[0].owner - 1), kWeb);
}

TEST_F(RecorderTest, ASynThatIsRepeatedAfterAResetIsOneCompletedConnection) {
  Start(100);
  End(200);
  Start(300);
  recorder_.Add({.time_ns = Stamp(400), .tuple = kTuple, .kind = kEventEstablished}, clocks_);
  const Batch batch = Sealed();
  ASSERT_EQ(batch.flows.size(), 1U);
  EXPECT_FALSE(batch.flows[0].refused);
  EXPECT_EQ(batch.flows[0].duration_us, FlowRecord::kStillOpen);
}

}  // namespace
}  // namespace ripplemap

// Each record is stored, or is provably of no watched host, or leaves its span incomplete.
#include <gtest/gtest-spi.h>

#include "formats/netflow/ingest/testing/assembler_fixture.h"

namespace ripplemap::netflow {
namespace {
using testing::IsEmpty;
using testing::SizeIs;

constexpr uint32_t kContainer = 0xac110002;
constexpr uint32_t kFloating = 0x0a000064;
constexpr uint32_t kOutsider = 0x0a090001;

std::string SharedService(const std::string& hosts) {
  return ", {name: t, hosts: [" + hosts + "], listeners: [{address: 10.0.0.100, port: 81, shared: true}]}";
}

TEST_F(Assembly, LateUdpRecordsMakeLaterSpansWaitLonger) {
  RunUntil(kT + 40 * kSecond);
  Send(0, {{.flags = 0, .protocol = 17}});
  RunUntil(kT + 80 * kSecond);
  Send(0, {{.start = kT + 41 * kSecond, .flags = 0, .protocol = 17}});
  EXPECT_THAT(Sealed("b", kSpan + 8).census, SizeIs(1));
}

TEST_F(Assembly, ALateRecordIsStoredInAFurtherPieceThatIsIncomplete) {
  RunUntil(kT + 40 * kSecond);
  Send(0, {{}});
  RunUntil(kT + 50 * kSecond);
  ASSERT_THAT(further_, SizeIs(1));
  EXPECT_EQ(further_[0].flows.at(0).start, kT + kSecond);
  EXPECT_TRUE(further_[0].header.seal.value().lossy());
  EXPECT_NE(further_[0].header.piece, batches_.at({"b", kSpan}).header.piece);
}

TEST_F(Assembly, ARecordOfTheTimeBeforeARestartIsStored) {
  RunUntil(kT + 10 * kSecond);
  Start(true);
  Send(0, {{}});
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(1));
}

TEST_F(Assembly, OnlyDatagramsFromTheServerShowThatAFlowWasAnswered) {
  Extend(0, {{2, 4}, {0x8000 + 2, 4}});
  RunUntil(kT + 24 * kSecond);
  const auto in = [](SpanId span) { return Export{.start = SpanStart(span), .flags = 0, .protocol = 17}; };
  Export reply = in(kSpan + 1);
  reply.reverse = true;
  Send(0, {in(kSpan), in(kSpan + 1), reply});
  for (const uint32_t packets_back : {0, 1}) {
    Export both = in(kSpan + 2 + packets_back);
    both.more_fields = Bytes(1, 4) + Bytes(packets_back, 4);
    Export turned = in(kSpan + 4 + packets_back);
    turned.reverse = true;
    turned.more_fields = Bytes(packets_back, 4) + Bytes(1, 4);
    Send(0, {both, turned}, 257);
  }
  for (SpanId span = 0; span < 6; ++span)
    EXPECT_EQ(Sealed("b", kSpan + span).census.at(0).answered, span % 2 == 1) << span;
}

TEST_F(Assembly, ADatagramFromTheServerIsAReplyOnlyIfItsPeerHasJustAsked) {
  RunUntil(kT + 24 * kSecond);
  const auto in = [](SpanId span, bool reverse) {
    Export datagram{.start = SpanStart(span), .flags = 0, .protocol = 17};
    datagram.reverse = reverse;
    return datagram;
  };
  Send(0, {in(kSpan, true), in(kSpan + 1, false), in(kSpan + 2, true), in(kSpan + 3, true)});
  for (SpanId span = 0; span < 4; ++span)
    EXPECT_EQ(Sealed("b", kSpan + span).census.at(0).answered, span == 2) << span;
}

TEST_F(Assembly, AnOldConnectionOnWhichOnlyTheServerSendsIsStored) {
  RunUntil(kT + 2 * kSecond);
  Send(0, {{.flags = TH_ACK}, {.flags = TH_ACK | TH_PUSH, .reverse = true}});
  EXPECT_EQ(Sealed("b", kSpan).census.at(0).client, Address::FromV4(kA));
}

TEST_F(Assembly, WhatWaitsAtTheCloseIsStoredAsIncomplete) {
  RunUntil(kT + 2 * kSecond);
  Send(0, {{}});
  Close();
  EXPECT_THAT(batches_.at({"b", kSpan}).flows, SizeIs(1));
  EXPECT_FALSE(Complete("b", kSpan));
}

TEST_F(Assembly, FlowsThatWaitForAKnownClientAreStoredAtTheClose) {
  RunUntil(kT + 2 * kSecond);
  Send(0, {{.flags = TH_ACK | TH_PUSH, .server_port = 5432}});
  Close();
  EXPECT_THAT(batches_.at({"b", kSpan}).census, SizeIs(1));
}

TEST_F(Assembly, LateRecordsOfAnOpenConnectionMakeLaterSpansWaitLonger) {
  RunUntil(kT + 5 * kSecond);
  Send(0, {{.start = kT - 35 * kSecond, .length = 40 * kSecond, .flags = TH_ACK | TH_PUSH}});
  RunUntil(kT + 40 * kSecond);
  Send(0, {{.start = kT + 5 * kSecond, .length = 35 * kSecond, .flags = TH_ACK | TH_PUSH}});
  EXPECT_THAT(Sealed("b", kSpan + 1).census, SizeIs(1));
}

TEST_F(Assembly, ALateConnectionWithNoKnownClientMakesLaterSpansWaitLonger) {
  RunUntil(kT + 40 * kSecond);
  Send(0, {{.server_port = 60000}});
  RunUntil(kT + 80 * kSecond);
  EXPECT_FALSE(batches_.contains({"b", kSpan + 8}));
}

TEST_F(Assembly, PartsThatRepeatTheirStartAreNotLate) {
  for (Micros end = kT + 10 * kSecond; end < kT + 2 * kMinute; end += 10 * kSecond) {
    RunUntil(end);
    Send(0, {{.start = kT, .length = end - kT, .flags = TH_SYN | TH_ACK | TH_PUSH}});
  }
  for (SpanId span = kSpan + 1; span < SpanOf(now_ - 30 * kSecond); ++span)
    EXPECT_THAT(batches_.at({"b", span}).census, SizeIs(1));
}

TEST_F(Assembly, AnActiveTimeoutTooLongToWaitForSpoilsTheSpansBetweenItsRecords) {
  RunUntil(kT + 10 * kMinute);
  Send(0, {{.start = kT, .length = 10 * kMinute, .flags = TH_ACK | TH_PUSH}});
  EXPECT_FALSE(Complete("b", SpanOf(kT + 15 * kMinute)));
  EXPECT_TRUE(Complete("b", SpanOf(kT + 31 * kMinute)));
}

TEST_F(Assembly, ACallToAPublishedPortIsStoredAtThatPortAndAContainersCallAsItsHosts) {
  Extend(0, {{225, 4}, {226, 4}});
  RunUntil(kT + 10 * kSecond);
  Send(0,
       {{.more_fields = Bytes(kA, 4) + Bytes(kContainer, 4)},
        {.reverse = true, .more_fields = Bytes(kB, 4) + Bytes(kA, 4), .server = kContainer}},
       257);
  SetCatalog("10.0.0.2", ", {name: t, port: 81, hosts: [a]}");
  RunUntil(kT + 18 * kSecond);
  Send(0,
       {{.start = kT + 16 * kSecond,
         .server_port = 81,
         .more_fields = Bytes(kB, 4) + Bytes(kA, 4),
         .client = kContainer,
         .server = kA}},
       257);
  ASSERT_THAT(Sealed("b", kSpan).flows, SizeIs(1));
  EXPECT_EQ(Sealed("b", kSpan).flows[0].ends.server, Address::FromV4(kB));
  ASSERT_THAT(Sealed("b", kSpan + 3).flows, SizeIs(1));
  EXPECT_EQ(Sealed("b", kSpan + 3).flows[0].direction, Direction::kOutbound);
}

TEST_F(Assembly, ACallToASharedAddressReachesTheHostThatHasIt) {
  for (const std::string hosts : {"b", "a, b"}) {
    SetCatalog("10.0.0.2", SharedService(hosts));
    const SpanId span = SpanOf(now_) + 2;
    RunUntil(SpanStart(span + 1));
    Send(0, {{.start = SpanStart(span), .server_port = 81, .client = kOutsider, .server = kFloating},
             {.start = SpanStart(span), .server_port = 81, .client = kFloating, .server = kFloating}});
    std::vector<Direction> directions;
    for (const FlowRecord& flow : Sealed("b", span).flows) directions.push_back(flow.direction);
    EXPECT_THAT(directions, testing::UnorderedElementsAre(Direction::kInbound, Direction::kLocal)) << hosts;
  }
}

TEST_F(Assembly, ARouterCannotTellWhichInstanceHasASharedAddress) {
  SetCatalog("10.0.0.2", SharedService("a, b"));
  RunUntil(kT + 10 * kSecond);
  Send(1, {{}, {.server_port = 81, .client = kOutsider, .server = kFloating}});
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(1));
  EXPECT_EQ(std::ranges::count(Sealed("b", kSpan).census, 1, &CensusRecord::count), 1);
}

TEST_F(Assembly, WithoutFlagsAPortThatIsUsedAgainStartsAConnection) {
  Extend(0, {{136, 1}});
  for (const uint8_t end_reason : {3, 1}) {
    const SpanId span = SpanOf(now_) + 20;
    RunUntil(SpanStart(span + 3));
    for (const Micros start : {SpanStart(span), SpanStart(span + 2)})
      Send(0, {{.start = start, .flags = 0, .more_fields = Bytes(end_reason, 1)}}, 257);
    EXPECT_THAT(Sealed("b", span + 2).flows, SizeIs(1));
    // After an idle timeout it may just as well be the same connection.
    EXPECT_EQ(std::ranges::count_if(Sealed("b", span + 2).census, std::not_fn(Unanswered::IsMark)),
              end_reason == 1);
  }
}

TEST_F(Assembly, AClockThatIsOverASecondOffSpoilsSpans) {
  now_ += 900 * kMillisecond;
  clock_error_ = -900 * kMillisecond;
  EXPECT_TRUE(Complete("b", kSpan));
  clock_error_ = -1950 * kMillisecond;
  EXPECT_FALSE(Complete("b", SpanOf(now_)));
}

TEST_F(Assembly, ASilentProcessIsAwaitedUntilItsDomainIsHeardAgain) {
  SendAsSecondProcess(2);
  EXPECT_FALSE(Complete("b", SpanOf(kT + 10 * kMinute)));
  EXPECT_EQ(assembler_->ExportedHosts(now_), std::vector<std::string>{"a"});
  SendAsSecondProcess(3);
  RunUntil(now_ + kSecond);
  EXPECT_THAT(assembler_->ExportedHosts(now_), SizeIs(2));
}

TEST_F(Assembly, ARestartedCollectorAwaitsAProcessThatDiedBefore) {
  SendAsSecondProcess(2);
  RunUntil(kT);
  Start(true);
  EXPECT_FALSE(Complete("b", kSpan + 4));
  EXPECT_TRUE(Complete("a", kSpan + 4));
  ++generation_;
  Start(true);
  EXPECT_TRUE(Complete("b", SpanOf(now_) + 4));
}

TEST_F(Assembly, ADelayThatHasGrownOutlastsARestart) {
  RunUntil(kT + 40 * kSecond);
  Send(0, {{}});
  RunUntil(kT + 45 * kSecond);
  Start(true);
  RunUntil(kT + 90 * kSecond);
  Send(0, {{.start = kT + 51 * kSecond}});
  EXPECT_THAT(Sealed("b", kSpan + 10).flows, SizeIs(1));
}

TEST_F(Assembly, OnlySpansWhoseCatalogWasConfirmedAreComplete) {
  RunUntil(kT);
  controllers_answer_ = false;
  RunUntil(kT + kMinute);
  SetCatalog("10.0.0.2, 10.0.0.3");
  controllers_answer_ = true;
  EXPECT_TRUE(Complete("b", kSpan - 2));
  for (SpanId span = kSpan; span <= kSpan + 12; ++span) EXPECT_FALSE(Complete("b", span)) << span - kSpan;
  EXPECT_TRUE(Complete("a", kSpan + 10));
  EXPECT_TRUE(Complete("b", kSpan + 13));
}

TEST_F(Assembly, ACatalogThatNumbersItsHostsAfreshMovesNoRecordToAnotherHost) {
  RunUntil(kT + 10 * kSecond);
  Send(0, {{}});
  pb::Catalog catalog;
  ParseYaml(
      "{hosts: [{name: b, addresses: [10.0.0.2]}, {name: a, addresses: [10.0.0.1]}], "
      "services: [{name: s, port: 50000, hosts: [b]}]}",
      "", catalog);
  assembler_->SetCatalog(std::make_shared<const Catalog>(catalog), now_);
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(1));
  EXPECT_FALSE(Complete("b", kSpan));
  EXPECT_TRUE(Complete("b", kSpan + 4));
}

TEST_F(Assembly, ARestartedCollectorAwaitsEachProcessOfADomain) {
  const auto send_from = [&](uint16_t port) {
    port_ = port;
    SendSets(0, TemplateSet(256, kFields));
    Send(0, {{.start = now_}});
  };
  const auto is_exported = [&] { return std::ranges::count(assembler_->ExportedHosts(now_), "b") > 0; };
  for (; now_ < kT - 15 * kSecond; RunUntil(now_ + kSecond)) {
    for (const uint16_t port : {2, 1}) send_from(port);
  }
  RunUntil(now_ + 2 * kSecond);
  Start(true);
  EXPECT_FALSE(is_exported());
  send_from(2);
  EXPECT_TRUE(is_exported());
}

TEST_F(Assembly, AProcessThatWasReplacedIsNotAwaitedAfterARestart) {
  port_ = 2;
  SendSets(0, TemplateSet(256, kFields));
  Send(0, {{.start = now_}});
  RunUntil(now_ + 2 * kSecond);
  Start(true);
  EXPECT_TRUE(Complete("b", kSpan));
}

TEST_F(Assembly, ASilentExporterIsNamedButLeavesItsCollectorHealthy) {
  RunUntil(kT + 2 * Exporter::kLongestSilence, /*silent=*/2);
  EXPECT_THAT(metrics_.OutsideProblems()["exporter 10.0.0.1"], testing::HasSubstr("silent"));
  EXPECT_THAT(metrics_.Problems(), testing::IsEmpty());
}

TEST_F(Assembly, RecordsThatWaitedAtACrashAreStoredAsIncomplete) {
  RunUntil(kT + 2 * kSecond);
  Send(0, {{}, {.flags = TH_SYN | TH_RST, .client_port = 1}, {.flags = 0, .protocol = 17}});
  RunUntil(kT + 10 * kSecond);
  Send(0, {{.client_port = 2}, {.reverse = true}, {.flags = 0, .reverse = true, .protocol = 17}});
  RunUntil(kT + 11 * kSecond);
  Start(true);
  ASSERT_TRUE(batches_.contains({"b", kSpan}));
  EXPECT_FALSE(Complete("b", kSpan));
  const Batch& batch = Sealed("b", kSpan);
  EXPECT_EQ(batch.flows.size(), 3);
  EXPECT_EQ(std::ranges::count(batch.flows, true, &FlowRecord::refused), 1);
  ASSERT_EQ(batch.census.size(), 1);
  EXPECT_TRUE(batch.census[0].answered);
}

TEST_F(Assembly, RecordsThatWaitedAtACrashStayWithTheHostThatHadTheirAddress) {
  RunUntil(kT + 2 * kSecond);
  Send(1, {{}});
  RunUntil(kT + 10 * kSecond);
  SetCatalog("10.0.0.3");
  RunUntil(kT + 11 * kSecond);
  Start(true);
  ASSERT_TRUE(batches_.contains({"b", kSpan}));
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(1));
}

TEST_F(Assembly, ACallToAHostsUnlistedAddressIsRecorded) {
  RunUntil(kT + 10 * kSecond);
  Send(0, {{.client = 0x0b000001}, {.client = 0x0b000002, .server = 0x0a090002}});
  EXPECT_EQ(Sealed("b", kSpan).flows.size(), 2);
}

TEST_F(Assembly, TrafficThatAHostOnlyForwardsSpoilsNothing) {
  RunUntil(kT + 10 * kSecond);
  Send(0, {{},
           {.reverse = true, .client = 0x0b000001, .server = 0x0a090002},
           {.client_port = kService, .client = 0x0b000002, .server = 0x0a090002},
           {.server_port = 443, .client = 0x0b000003, .server = 0x0a090002},
           {.client = 0x0b000004, .server = kA}});
  EXPECT_EQ(Sealed("b", kSpan).flows.size(), 1);
  EXPECT_THAT(Sealed("b", kSpan).census, testing::ElementsAre(testing::Truly(Unanswered::IsMark)));
  EXPECT_TRUE(Complete("b", kSpan));
}

TEST_F(Assembly, DatagramsToAnUnlistedAddressAreAnsweredOnlyByAReply) {
  RunUntil(kT + 10 * kSecond);
  Send(0, {{.flags = 0, .protocol = 17, .client = 0x0b000001, .server = 0x0a090002},
           {.flags = 0, .reverse = true, .protocol = 17, .client = 0x0b000001, .server = 0x0a090002},
           {.flags = 0, .protocol = 17, .client = 0x0b000002, .server = 0x0a090002}});
  ASSERT_EQ(Sealed("b", kSpan).census.size(), 2);
  for (const CensusRecord& record : Sealed("b", kSpan).census)
    EXPECT_EQ(record.answered, record.client.ToV4() == 0x0b000001);
}

TEST_F(Assembly, AnExporterWhoseDelayIsNotDeclaredIsRecordedButItsHostsAreNotTested) {
  Start(true, /*delay_seconds=*/0);
  RunUntil(kT + 80 * kSecond);
  Send(0, {{}});
  EXPECT_THAT(assembler_->ExportedHosts(now_), IsEmpty());
  EXPECT_THAT(metrics_.OutsideProblems()["delay_seconds"], testing::HasSubstr("10.0.0.2 and 2 more"));
  RunUntil(kT + 100 * kSecond);
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(1));
  EXPECT_TRUE(Complete("b", kSpan));
}

// The declared delay was too short.
TEST_F(Assembly, ALateRecordRetractsTheSpansThatLackIt) {
  ASSERT_TRUE(Complete("b", kSpan));
  Send(0, {{}});
  RunUntil(now_ + kSecond);
  EXPECT_FALSE(Complete("b", kSpan));
  EXPECT_THAT(retracted_, SizeIs(1));
}

TEST_F(Assembly, APunctualRecordOfTheTimeBeforeARestartRetractsNothing) {
  RunUntil(kT + 10 * kSecond);
  Start(true);
  Send(0, {{}, {.start = now_ - kMinute, .length = kMinute, .flags = TH_ACK | TH_PUSH}});
  RunUntil(kT + kMinute);
  EXPECT_THAT(retracted_, IsEmpty());
}

TEST_F(Assembly, JudgingAnEndedRunRetractsOnlyWhatTheRunWouldHave) {
  RunUntil(kT + 40 * kSecond);
  Send(0, {{}});  // the delay grows to 44 s
  for (Micros end = now_; end < kT + 5 * kMinute; end += 10 * kSecond) {
    RunUntil(end);
    Send(0,
         {{.start = kT + 35 * kSecond, .length = end - kT - 35 * kSecond, .flags = TH_SYN | TH_ACK | TH_PUSH},
          {.start = std::max(end - 40 * kSecond, kT + 35 * kSecond), .client_port = 2}});
  }
  retracted_.clear();
  Send(0, {{.start = kT + 2 * kMinute, .client_port = 3}});
  intake_->Advance(now_);
  FinishLastRun();
  EXPECT_THAT(retracted_, testing::ElementsAre(testing::Pair("b", kSpan + 24)));
}

TEST_F(Assembly, TheLastMessagesOfAReplacedProcessDoNotMakeItAwaited) {
  for (const Micros lateness : {kSecond, 15 * kSecond, kMinute}) {
    const uint16_t old_port = port_++;
    SendSets(0, TemplateSet(256, kFields));
    Send(0, {{.start = now_}});
    RunUntil(now_ + lateness);
    Receive(0, old_port, BuildMessage({.protocol = kIpfix, .export_time = now_}, ""), now_);
    EXPECT_TRUE(Complete("b", SpanOf(now_) + 6)) << lateness;
  }
  Start(true);
  EXPECT_TRUE(Complete("b", SpanOf(now_) + 2));
}

using KnownIssue = Assembly;

// softflowd gives both directions the same times, so these records are the same whichever end asks.
TEST_F(Assembly, DatagramsBetweenTwoListedUdpPortsHaveNoDirection) {
  SetCatalog("10.0.0.2", ", {name: t, port: 5060, hosts: [a]}");
  RunUntil(kT + 2 * kSecond);
  Send(0, {{.flags = 0, .client_port = 5060, .protocol = 17},
           {.flags = 0, .client_port = 5060, .reverse = true, .protocol = 17}});
  const auto undirected = testing::Field(&CensusRecord::doubt, Doubt::kDirection);
  EXPECT_THAT(Sealed("b", kSpan).census, testing::ElementsAre(undirected, undirected));
}

TEST(OpenPiece, ASynWhoseCountsFitACallAndARefusalIsInDoubt) {
  std::array<SpanRecords, 2> records;
  records[0].refused = {{.ends = {Address::FromV4(kA), Address::FromV4(kB), 40000, kService},
                         .marks = RefusedRecord::kUnclear,
                         .start = kT}};
  Batch batch;
  PieceWriter writer({kSpan, "b", 1}, Source::kExporter,
                     [&](const std::string& bytes) { batch = DecodeBatch(bytes); });
  Carry carry;
  OpenPiece().Seal(kSpan, records, {}, {Attempts(), kT + kHour}, carry, writer);
  EXPECT_THAT(batch.flows, IsEmpty());
  EXPECT_THAT(batch.census, testing::ElementsAre(testing::Field(&CensusRecord::doubt, Doubt::kHandshake)));
}

// The record is that of a call to any other machine.
TEST_F(Assembly, ARoutersRecordsAreAHostsOnlyAtItsListedAddresses) {
  RunUntil(kT + 10 * kSecond);
  Send(1, {{.client = 0x0b000001}, {.client = 0x0b000002, .server = 0x0a090002}});
  ASSERT_THAT(Sealed("b", kSpan).flows, SizeIs(1));
  EXPECT_EQ(Sealed("b", kSpan).flows[0].ends.client, Address::FromV4(0x0b000001));
}

// An exporter gets no acknowledgement, and sends nothing twice.
TEST_F(KnownIssue, ACrashLosesTheRecordsOfItsLastRound) {
  RunUntil(kT + 10 * kSecond);
  Send(0, {{}});
  Start(true);
  RunUntil(kT + kMinute);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(batches_.contains({"b", kSpan})), "contains");
}

TEST_F(Assembly, SynsThatAConnectionFollowsFromTheirPortAreNoSureRefusal) {
  RunUntil(kT + 10 * kSecond);
  Send(0, {{.start = kT, .length = 3 * kSecond, .flags = TH_SYN},
           {.start = kT + 7 * kSecond},
           {.start = kT, .flags = TH_SYN, .client_port = 2},
           {.start = kT + 3 * kSecond, .client_port = 2},
           {.start = kT, .client_port = 3},
           {.start = kT + 3 * kSecond, .flags = TH_SYN, .client_port = 3}});
  const Batch batch = Sealed("b", kSpan);
  ASSERT_EQ(std::ranges::count(batch.flows, true, &FlowRecord::refused), 1);
  EXPECT_EQ(std::ranges::find(batch.flows, true, &FlowRecord::refused)->ends.client_port, 3);
  EXPECT_THAT(batch.census,
              testing::Contains(testing::AllOf(testing::Field(&CensusRecord::doubt, Doubt::kHandshake),
                                               testing::Field(&CensusRecord::count, 2))));
}

// The second address is b's too. Its own exporter would record both calls, and its rules would admit both.
TEST_F(KnownIssue, ARoutersExporterMissesAHostsUnlistedAddress) {
  RunUntil(kT + 10 * kSecond);
  Send(1, {{.client = 0x0b000001}, {.client = 0x0b000002, .server = 0x0a090002}});
  const size_t recorded = Sealed("b", kSpan).flows.size();
  ASSERT_GE(recorded, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(recorded == 2 || !Complete("b", kSpan)), "recorded");
}

}  // namespace
}  // namespace ripplemap::netflow

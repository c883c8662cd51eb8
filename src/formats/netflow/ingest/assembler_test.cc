#include <gtest/gtest-spi.h>

#include "formats/netflow/ingest/testing/assembler_fixture.h"

namespace ripplemap::netflow {
namespace {
using testing::IsEmpty;
using testing::SizeIs;

TEST_F(Assembly, OneStartForBothDirectionsAndAllExportersOrientedByTheCatalog) {
  RunUntil(kT + 10 * kSecond);
  const Micros start = kT + kSpanLength - kMillisecond;
  Send(0, {{.start = start + 1000, .reverse = true}, {.start = start}, {.start = start}});
  Send(1, {{.start = start + 2000}});
  Send(2, {{.start = start}});
  ASSERT_THAT(Sealed("b", kSpan).flows, SizeIs(1));
  const FlowRecord record = Sealed("b", kSpan).flows[0];
  EXPECT_EQ(record.ends, (Endpoints{Address::FromV4(kA), Address::FromV4(kB), 40000, kService}));
  EXPECT_EQ(record.start, start);
  EXPECT_EQ(record.duration_us, 2000);
  EXPECT_EQ(record.direction, Direction::kInbound);
  EXPECT_TRUE(Complete("b", kSpan));
  EXPECT_THAT(Sealed("b", kSpan + 1).flows, IsEmpty());
  EXPECT_EQ(Sealed("a", kSpan).flows.at(0).direction, Direction::kOutbound);
}

TEST_F(Assembly, AConnectionsTwoDirectionsGiveTheSameTogetherAndApart) {
  RunUntil(kT + 10 * kSecond);
  Send(0, {{}, {.reverse = true}});
  Send(0, {{.client_port = 40001}});
  Send(0, {{.client_port = 40001, .reverse = true}});
  std::vector<FlowRecord> flows = Sealed("b", kSpan).flows;
  ASSERT_THAT(flows, SizeIs(2));
  flows[1].ends.client_port = flows[0].ends.client_port;
  const auto all = [](const FlowRecord& flow) {
    return std::tie(flow.ends, flow.start, flow.duration_us, flow.direction);
  };
  EXPECT_EQ(all(flows[0]), all(flows[1]));
}

TEST_F(Assembly, APortUsedAgainAfterItsConnectionHasEndedIsANewConnection) {
  RunUntil(kT + 10 * kSecond);
  const Micros start = kT + kSecond;
  Send(0, {{.start = start + kSecond}, {.start = start}, {.start = start + 1000}, {.start = start + 5000}});
  // Another exporter's clock is ahead.
  Send(1, {{.start = start + 100'000}, {.start = start + 105'000}, {.start = start + kSecond + kSameStart}});
  Send(0, {{.start = kT + kSpanLength - 4000}, {.start = kT + kSpanLength + 1000}});
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(4));
  EXPECT_THAT(Sealed("b", kSpan + 1).flows, SizeIs(1));
}

TEST_F(Assembly, AnAnswerToASynThatWasSentAgainBelongsToItsConnection) {
  RunUntil(kT + 10 * kSecond);
  for (const Micros start : {kT + 1001 * kMillisecond, kT + 4203 * kMillisecond})
    Send(0, {{.start = start, .length = 1005 * kMillisecond}, {.start = start + kSecond, .reverse = true}});
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(2));
  for (const SpanId span : {kSpan, kSpan + 1}) EXPECT_THAT(Sealed("b", span).census, IsEmpty());
}

TEST_F(Assembly, AConnectionThatOutlastsAChangeOfTheCatalogFollowsIt) {
  for (Micros end = kT + kSecond; end < kT + 90 * kSecond; end += kSecond) {
    RunUntil(end);
    if (end == kT + 31 * kSecond) SetCatalog("10.0.0.2, 10.0.0.3");
    if (end == kT + 61 * kSecond) SetCatalog("10.0.0.2");
    Send(1, {{.start = kT, .length = end - kT, .flags = TH_ACK | TH_PUSH, .server = kB + 1}});
  }
  for (SpanId span = 0; span < 17; ++span)
    EXPECT_THAT(Sealed("b", kSpan + span).census, SizeIs(span >= 6 && span <= 12)) << span;
  EXPECT_THAT(retracted_, IsEmpty());
}

TEST_F(Assembly, AConnectionInPartsStartsOnceAndThenCountsAsOpen) {
  for (const bool flags : {true, false}) {
    const SpanId span = SpanOf(now_) + 6;
    const Micros start = SpanStart(span) + kSecond;
    RunUntil(start + 12 * kSecond);
    Send(0, {{.start = start,
              .length = 11 * kSecond,
              .flags = static_cast<uint8_t>(flags ? TH_SYN | TH_ACK : 0)}});
    RunUntil(start + 20 * kSecond);
    Send(0, {{.start = start + 15 * kSecond, .flags = static_cast<uint8_t>(flags ? TH_PUSH : 0)}});
    EXPECT_EQ(Sealed("b", span).flows.at(0).duration_us, FlowRecord::kStillOpen);
    EXPECT_THAT(Sealed("b", span + 1).census, SizeIs(1));
    EXPECT_THAT(Sealed("b", span + 3).flows, IsEmpty());
    EXPECT_THAT(Sealed("b", span + 3).census, SizeIs(1));
  }
}

TEST_F(Assembly, AShortConnectionThatItsExporterCutsInTwoIsNotOpen) {
  RunUntil(kT + 10 * kSecond);
  const Micros rest = kT + kSecond + 3 * kMillisecond;
  constexpr uint8_t kRest = TH_ACK | TH_PUSH | TH_FIN;
  for (const uint8_t first : {TH_SYN, TH_SYN | TH_ACK}) {
    Send(0, {{.flags = first, .client_port = first},
             {.flags = TH_SYN | TH_ACK, .client_port = first, .reverse = true},
             {.start = rest, .flags = kRest, .client_port = first},
             {.start = rest, .flags = kRest, .client_port = first, .reverse = true}});
  }
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(2));
  EXPECT_THAT(Sealed("b", kSpan).census, IsEmpty());
}

TEST_F(Assembly, LossSpoilsEverySpanThatWasOpenOnItsHostsOnly) {
  RunUntil(kT + 12 * kSecond);
  sequences_[1] += 7;
  EXPECT_FALSE(Complete("b", kSpan - 2));
  EXPECT_FALSE(Complete("b", kSpan + 2));
  EXPECT_TRUE(Complete("b", kSpan - 3));
  EXPECT_TRUE(Complete("b", kSpan + 4));
  EXPECT_TRUE(Complete("a", kSpan));
}

TEST_F(Assembly, SoDoAMissingTemplateAndAWrongClock) {
  RunUntil(kT + kSecond);
  SendSets(2, Set(999, "data"));
  EXPECT_FALSE(Complete("a", kSpan));
  clock_error_ = kMinute;
  EXPECT_FALSE(Complete("b", SpanOf(now_)));
}

TEST_F(Assembly, SilenceProvesNothing) {
  RunUntil(kT + 10 * kSecond);
  RunUntil(kT + 2 * kMinute, 1);
  EXPECT_FALSE(batches_.contains({"b", kSpan}));
  RunUntil(kT + 6 * kMinute, 1);
  EXPECT_FALSE(Complete("b", kSpan));
}

TEST_F(Assembly, TemplatesFromBeforeARestartAreReadButProveNothingUntilTheyAreSentAgain) {
  RunUntil(kT - kSecond);
  Start(false);
  RunUntil(kT + 10 * kSecond);
  Send(0, {{.start = kT + 6 * kSecond}});
  SendSets(0, TemplateSet(256, kFields));
  RunUntil(kT + 20 * kSecond);
  Send(0, {{.start = kT + 16 * kSecond}});
  EXPECT_FALSE(Complete("b", kSpan + 1));
  EXPECT_THAT(Sealed("b", kSpan + 1).flows, SizeIs(1));
  EXPECT_TRUE(Complete("b", kSpan + 3));
}

TEST_F(Assembly, ATemplateGoesOutOfDateWithARestartAndWithAge) {
  RunUntil(now_ + kSecond);
  sequences_[0] = 0;
  RunUntil(kT + 10 * kSecond);
  Send(0, {{}});
  EXPECT_FALSE(Complete("b", kSpan));
  RunUntil(kT + kDescriptionLife + 10 * kSecond);
  Send(2, {{.start = now_}});
  EXPECT_FALSE(Complete("a", SpanOf(now_)));
}

TEST_F(Assembly, ATwoWayRecordGivesItsClientsStartWhicheverEndComesFirst) {
  std::vector<FieldSpec> fields = kFields;
  fields.insert(fields.end(), {{0x8000 | 6, 1}, {0x8000 | 152, 8}});
  SendSets(0, TemplateSet(257, fields));
  RunUntil(kT + 10 * kSecond);
  const Micros start = kT + 500 * kMillisecond;
  const auto back = [](uint8_t flags, Micros time) {
    return Bytes(flags, 1) + Bytes(time / kMillisecond, 8);
  };
  Send(0,
       {{.start = start + 1000, .reverse = true, .server_port = 50001, .more_fields = back(kWhole, start)},
        {.start = start, .client_port = 2, .more_fields = back(kWhole, start + 1000)}},
       257);
  ASSERT_THAT(Sealed("b", kSpan).flows, SizeIs(2));
  for (const FlowRecord& record : Sealed("b", kSpan).flows) {
    EXPECT_EQ(record.ends.client, Address::FromV4(kA));
    EXPECT_EQ(record.start, start);
  }
}

TEST_F(Assembly, AConnectionSeenOnlyFromItsServerIsAConnection) {
  RunUntil(kT + 10 * kSecond);
  Send(0, {{}, {.client_port = 2, .reverse = true}, {.reverse = true}});
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(2));
  EXPECT_THAT(Sealed("b", kSpan).census, IsEmpty());
}

TEST_F(Assembly, OnlyCompletedHandshakesAreConnections) {
  RunUntil(kT + 18 * kSecond);
  Send(0, {{.length = 15 * kSecond, .flags = TH_SYN, .client_port = 1},
           {.length = 15 * kSecond, .flags = TH_RST | TH_ACK, .client_port = 1, .reverse = true},
           {.flags = TH_SYN | TH_RST, .client_port = 2},
           {.length = 15 * kSecond, .flags = TH_SYN | TH_ACK, .client_port = 2, .reverse = true},
           {.flags = TH_SYN | TH_ACK | TH_RST, .client_port = 3}});
  ASSERT_THAT(Sealed("b", kSpan).flows, SizeIs(3));
  for (const FlowRecord& record : Sealed("b", kSpan).flows)
    EXPECT_EQ(record.refused, record.ends.client_port != 3);
  EXPECT_THAT(Sealed("b", kSpan + 1).census, IsEmpty());
}

TEST_F(Assembly, AnUnlistedServerIsFoundFromItsHandshakesOrItsManyClientsButNeverFromItsPort) {
  RunUntil(kT + 15 * kSecond);
  Send(0, {{.start = kT + kSecond + 1000, .client_port = 1, .reverse = true, .server_port = 60000},
           {.client_port = 1, .server_port = 60000}});
  Send(0, {{.client_port = 2, .server_port = 60001},
           {.client_port = 3, .server_port = 60001},
           {.client_port = 4, .server_port = 60001}});
  Send(0, {{.start = kT + 11 * kSecond, .client_port = 5, .server_port = 60002}});
  EXPECT_TRUE(Complete("b", kSpan));
  ASSERT_THAT(Sealed("b", kSpan).flows, SizeIs(4));
  for (const FlowRecord& record : Sealed("b", kSpan).flows) EXPECT_GE(record.ends.server_port, 60000);
  EXPECT_FALSE(Complete("b", kSpan + 2));
}

TEST_F(Assembly, OpenConnectionsAndDatagramsToUnlistedServersAreListed) {
  RunUntil(kT + 10 * kSecond);
  Send(2, {{.flags = TH_ACK | TH_PUSH, .reverse = true, .server_port = 5432},
           {.flags = 0, .protocol = 17, .server_port = 514},
           {.flags = TH_ACK | TH_PUSH, .client_port = 800, .server_port = 2049}});
  EXPECT_TRUE(Complete("a", kSpan));
  std::set<std::pair<uint16_t, Direction>> calls;
  for (const CensusRecord& call : Sealed("a", kSpan).census) calls.emplace(call.server_port, call.direction);
  using enum Direction;
  using testing::Pair;
  EXPECT_THAT(calls, testing::ElementsAre(Pair(514, kOutbound), Pair(800, kInbound), Pair(2049, kOutbound),
                                          Pair(5432, kOutbound)));
}

TEST_F(Assembly, AConnectionWhoseFirstRecordEndsInItsHandshakeIsNotRefused) {
  RunUntil(kT + 10 * kSecond);
  const Micros later = kT + 2 * kSecond;
  Send(0, {{.flags = TH_SYN, .client_port = 1},
           {.start = later, .flags = TH_ACK | TH_PUSH | TH_FIN, .client_port = 1},
           {.flags = TH_SYN, .client_port = 2},
           {.start = later, .length = 7 * kSecond, .client_port = 2}});  // a second attempt, or a resent SYN
  std::set<std::tuple<uint16_t, Micros, bool>> flows;
  for (const FlowRecord& flow : Sealed("b", kSpan).flows)
    flows.emplace(flow.ends.client_port, flow.start, flow.refused);
  using testing::FieldsAre;
  EXPECT_THAT(flows, testing::ElementsAre(FieldsAre(1, kT + kSecond, false), FieldsAre(2, later, false)));
  EXPECT_TRUE(std::ranges::any_of(Sealed("b", kSpan).census, [](const CensusRecord& one) {
    return one.doubt == Doubt::kHandshake && one.count > 0;
  }));
}

TEST_F(Assembly, AnAgentsConnectionToItsCollectorIsNotListed) {
  RunUntil(kT + 10 * kSecond);
  Send(2, {{.flags = TH_ACK | TH_PUSH, .server_port = kCollectorPort},
           {.flags = TH_ACK | TH_PUSH, .reverse = true, .server_port = kCollectorPort}});
  EXPECT_THAT(Sealed("a", kSpan).census, IsEmpty());
}

TEST_F(Assembly, DatagramsWhosePortsTellNothingAreCallsOnlyByTheEndsThatSent) {
  RunUntil(kT + 10 * kSecond);
  Send(2, {{.flags = 0, .protocol = 17, .server_port = 33434},
           {.flags = 0, .client_port = 5004, .protocol = 17, .server_port = 5006},
           {.flags = 0, .client_port = 5004, .reverse = true, .protocol = 17, .server_port = 5006}});
  std::set<std::pair<uint16_t, bool>> calls;
  for (const CensusRecord& call : Sealed("a", kSpan).census) calls.emplace(call.server_port, call.answered);
  using testing::Pair;
  EXPECT_THAT(calls, testing::ElementsAre(Pair(5004, true), Pair(5006, true), Pair(33434, false)));
}

// Host b sends to a's port from its own, and is answered.
class ChancePort : public Assembly {
 protected:
  void Exchange(uint16_t own_port, uint16_t port_of_a) {
    Export one = {.flags = 0, .client_port = port_of_a, .protocol = 17, .server_port = own_port};
    Export other = one;
    other.reverse = true;
    Send(0, {other, one});
  }

  std::set<uint16_t> CalledPorts() {
    std::set<uint16_t> ports;
    for (const CensusRecord& call : Sealed("b", kSpan).census) ports.insert(call.server_port);
    return ports;
  }
};

TEST_F(ChancePort, AClientThatAsksSeveralServersFromALowPortStaysAClient) {
  RunUntil(kT + 10 * kSecond);
  for (const uint16_t port : {50000, 50001, 50002}) Exchange(port, 4000);
  EXPECT_THAT(CalledPorts(), testing::Contains(50000));
}

TEST_F(ChancePort, ARelayThatSendsFromItsListedLowPortStaysAClient) {
  SetCatalog("10.0.0.2", ", {name: t, port: 514, hosts: [a]}");
  RunUntil(kT + 10 * kSecond);
  Exchange(50000, 514);
  EXPECT_THAT(CalledPorts(), testing::Contains(50000));
}

TEST_F(ChancePort, AClientOnALowPortOutlastsACrash) {
  RunUntil(kT + 10 * kSecond);
  Exchange(50000, 4000);
  RunUntil(kT + 11 * kSecond);
  Start(true);
  ASSERT_TRUE(batches_.contains({"b", kSpan}));
  EXPECT_THAT(CalledPorts(), testing::ElementsAre(50000));
}

TEST_F(ChancePort, AClientOnALowPortStaysAClient) {
  RunUntil(kT + 10 * kSecond);
  Exchange(50000, 4000);
  EXPECT_THAT(CalledPorts(), testing::ElementsAre(50000));
}

TEST_F(ChancePort, APortThatIsListedAsUdpAlwaysServes) {
  SetCatalog("10.0.0.2", ", {name: t, listeners: [{port: 50001, protocol: UDP}], hosts: [b]}");
  RunUntil(kT + 10 * kSecond);
  for (const uint16_t port : {50001, 50002, 50003, 50004}) Exchange(port, 53);
  EXPECT_THAT(CalledPorts(), testing::ElementsAre(53, 50001));
}

TEST_F(Assembly, ALocalServersRecordEndsAtItsClientsReset) {
  constexpr uint8_t kOpened = TH_SYN | TH_ACK | TH_PUSH;
  RunUntil(kT + 10 * kSecond);
  Send(0,
       {{.start = kT + 3 * kSecond, .flags = kOpened | TH_RST, .client = kB},
        {.start = kT + 3 * kSecond, .length = 4 * kSecond, .flags = kOpened, .reverse = true, .client = kB},
        {.start = kT + 7 * kSecond, .flags = kOpened | TH_RST, .client = kB}});
  RunUntil(kT + 20 * kSecond);
  // The server may send on after a FIN, and an earlier connection's reset says nothing of this one.
  Send(
      0,
      {{.start = kT + 13 * kSecond, .client = kB},
       {.start = kT + 13 * kSecond, .length = 4 * kSecond, .flags = kOpened, .reverse = true, .client = kB}});
  EXPECT_THAT(Sealed("b", kSpan + 1).flows, testing::SizeIs(1));
  EXPECT_THAT(Sealed("b", kSpan + 1).census, IsEmpty());
  EXPECT_THAT(Sealed("b", kSpan + 3).census, testing::SizeIs(1));
}

TEST_F(Assembly, APacketWithoutPortsSpoilsNothing) {
  RunUntil(kT + 10 * kSecond);
  Send(0, {{}, {.flags = 0, .client_port = 0, .server_port = 0}});
  EXPECT_TRUE(Complete("b", kSpan));
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(1));
}

TEST_F(Assembly, FlowTimesThatTrailTheHeaderSpoilTheOpenSpans) {
  RunUntil(kT + kSecond);
  Send(2, {{.start = now_ - 90 * kMinute}});
  EXPECT_FALSE(Complete("a", kSpan));
}

TEST_F(Assembly, ConnectionsAreConnectionsWhateverTheClocksResolution) {
  RunUntil(kT + 15 * kSecond);
  for (const Micros tick : {10 * kMillisecond, kSecond}) {
    for (uint16_t i = 0; i < 70; ++i) {
      const Micros start = kT + 71 * kMillisecond * i;
      const auto stamp = [&](Micros time) { return time - time % tick; };
      const Micros end = stamp(start + 90 * kMillisecond);
      const Micros answer = stamp(start + 80 * kMillisecond);
      const auto port = static_cast<uint16_t>(i + tick / kMillisecond);
      Send(2, {{.start = stamp(start), .length = end - stamp(start), .client_port = port}});
      Send(2, {{.start = answer, .length = end - answer, .client_port = port, .reverse = true}});
    }
  }
  EXPECT_THAT(Sealed("a", kSpan).flows, SizeIs(140));
  EXPECT_THAT(Sealed("a", kSpan + 1).flows, IsEmpty());
  for (const SpanId span : {kSpan, kSpan + 1}) EXPECT_THAT(Sealed("a", span).census, IsEmpty());
  EXPECT_TRUE(Complete("a", kSpan));
  EXPECT_TRUE(HasCoarseStarts(Sealed("a", kSpan)));
}

// Its headers have whole seconds, and each connection's two directions come in different parts of a second.
TEST_F(Assembly, ShortConnectionsByNetflow9AreNoPool) {
  const auto uptime = [](Micros time) { return static_cast<uint32_t>((time - kT + kHour) / kMillisecond); };
  std::vector<FieldSpec> fields(kFields.begin(), kFields.end() - 3);
  fields.insert(fields.end(), {{22, 4}, {21, 4}});
  uint32_t sequence = 0;
  for (Micros start = kT - 10 * kSecond + 7000; start < kT + 10 * kSecond; start += kSecond) {
    const std::string times = Bytes(uptime(start), 4) + Bytes(uptime(start) + 2, 4);
    const std::string port = Bytes(uptime(start) % 30'000, 2);
    for (const bool answer : {false, true}) {
      now_ = start + (answer ? 100 : 900) * kMillisecond + answer * kSecond;
      const std::string ends = answer ? Bytes(kB, 4) + Bytes(kA, 4) + Bytes(kService, 2) + port
                                      : Bytes(kA, 4) + Bytes(kB, 4) + port + Bytes(kService, 2);
      const Header header = {
          .protocol = kNetflow9, .sequence = sequence++, .export_time = now_, .uptime_ms = uptime(now_)};
      Receive(2, 9,
              BuildMessage(header, TemplateSet(256, fields, kNetflow9) +
                                       Set(256, ends + Bytes(IPPROTO_TCP, 1) + Bytes(kWhole, 1) + times)),
              now_);
    }
  }
  EXPECT_THAT(Sealed("a", kSpan).flows, SizeIs(5));
  EXPECT_TRUE(HasCoarseStarts(Sealed("a", kSpan)));
  EXPECT_THAT(Sealed("a", kSpan).census, IsEmpty());
}

TEST_F(Assembly, SampledConnectionsAreListedInIncompleteSpans) {
  RunUntil(kT + 15 * kSecond);
  Send(0, {{.client_port = 1}, {.sampling = 100}});
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(2));
  EXPECT_FALSE(Complete("b", kSpan));
}

TEST_F(Assembly, ARouterAloneListsTheConnectionsOfAHostWithNeighbours) {
  SetCatalog("10.0.0.3", ", {name: t, port: 81, hosts: [b]}");  // b's own exporter is no longer b's
  RunUntil(kT + 10 * kSecond);
  Send(1, {{.server = kB + 1}});
  EXPECT_THAT(Sealed("b", kSpan).flows, SizeIs(1));
}

TEST_F(Assembly, AnExporterThatComesBackFromAnotherPortIsSoonWholeAgain) {
  RunUntil(kT);
  port_ = 2;
  EXPECT_FALSE(Complete("b", kSpan));
  EXPECT_TRUE(Complete("b", kSpan + 6));
}

TEST_F(Assembly, ALateStartMakesLaterSpansWaitLonger) {
  RunUntil(kT + 40 * kSecond);
  Send(0, {{}});
  RunUntil(kT + 80 * kSecond);
  Send(0, {{.start = kT + 41 * kSecond}});
  EXPECT_THAT(Sealed("b", kSpan + 8).flows, SizeIs(1));
}

TEST_F(Assembly, AnAddressMeansTheHostThatHadItWhenTheFlowStarted) {
  RunUntil(kT + 2 * kSecond);
  SetCatalog("10.0.0.3");
  RunUntil(kT + 10 * kSecond);
  Send(1, {{.start = kT + kSecond}, {.start = kT + 3 * kSecond}});
  ASSERT_THAT(Sealed("b", kSpan).flows, SizeIs(1));
  EXPECT_EQ(Sealed("b", kSpan).flows[0].start, kT + kSecond);
}

TEST_F(Assembly, AHostCountsAsExportedOnlyWhileAllItsExportersAreSending) {
  EXPECT_EQ(assembler_->ExportedHosts(now_), (std::vector<std::string>{"a", "b"}));
  now_ += kMinute;
  for (const size_t exporter : {0, 2}) Send(exporter, {{.start = now_}});
  EXPECT_EQ(assembler_->ExportedHosts(now_), std::vector<std::string>{"a"});
}

}  // namespace
}  // namespace ripplemap::netflow

#include "formats/netflow/decode/decoder.h"

#include <gmock/gmock.h>

#include <random>

#include "formats/netflow/decode/builder.h"
#include "formats/netflow/decode/handshake.h"
#include "formats/netflow/decode/sequence.h"

namespace ripplemap::netflow {
namespace {

constexpr Micros kNow = 1'700'000'000 * kSecond;
constexpr uint32_t kHost = 0x0a000001;
constexpr FieldSpec kSource = {8, 4};
constexpr FieldSpec kPort = {7, 2};

class Decoding : public testing::Test {
 protected:
  std::vector<Flow> Decode(const std::string& sets) {
    std::vector<Flow> flows;
    message_ = decoder_.Decode(BuildMessage(header_, sets), flows, header_.session);
    return flows;
  }
  // One record with a source address and then these fields.
  Flow One(std::vector<FieldSpec> fields, const std::string& values) {
    fields.insert(fields.begin(), kSource);
    return Decode(TemplateSet(256, fields, header_.protocol) + Set(256, Bytes(kHost, 4) + values)).at(0);
  }
  // One options record. Each pair is an element and its value.
  void Describe(std::pair<uint16_t, uint16_t> scope, std::pair<uint16_t, uint16_t> option) {
    const bool ipfix = header_.protocol == kIpfix;
    const std::string sizes = ipfix ? Bytes(2, 2) + Bytes(1, 2) : Bytes(4, 2) + Bytes(4, 2);
    Decode(Set(ipfix ? 3 : 1, Bytes(257, 2) + sizes + Bytes(scope.first, 2) + Bytes(2, 2) +
                                  Bytes(option.first, 2) + Bytes(2, 2)) +
           Set(257, Bytes(scope.second, 2) + Bytes(option.second, 2)));
  }

  Decoder decoder_;
  Header header_{.protocol = kIpfix, .export_time = kNow};
  Message message_;
};

TEST_F(Decoding, DataWaitsForItsTemplateWhileOtherSetsGoOn) {
  EXPECT_EQ(Decode(Set(300, Bytes(kHost, 4) + Bytes(7, 2)) + TemplateSet(256, {kSource}) +
                   Set(256, Bytes(kHost, 4)))
                .size(),
            1);
  EXPECT_STREQ(message_.doubt, "no template");
  EXPECT_EQ(Decode(TemplateSet(300, {kSource, kPort})).at(0).source_port, 7);
  for (int i = 0; i < 1000; ++i) Decode(Set(301, Bytes(kHost, 4)));
  EXPECT_EQ(Decode(TemplateSet(301, {kSource})).size(), Decoder::kMaxWaitingSets);
}

// The usual template has a decoder of its own. A firewall's event of 0 says nothing, but rules that one out.
TEST_F(Decoding, TheUsualFieldsMeanTheSameInAnyTemplate) {
  std::vector<FieldSpec> fields = {kSource, {12, 4},  kPort,    {11, 2}, {4, 1},
                                   {6, 1},  {152, 8}, {153, 8}, {136, 1}};
  std::mt19937 random(1);
  std::string usual;
  std::string other;
  for (int i = 0; i < 1000; ++i) {
    const auto draw = [&](size_t length) {
      return Bytes(i > 500 && random() % 30 == 0 ? 0 : random(), length);
    };
    const std::string record = draw(4) + draw(4) + draw(2) + draw(2) + Bytes(i % 3 == 0 ? 6 : 17, 1) +
                               draw(1) + draw(8) + draw(8) + Bytes(i % 5, 1);
    usual += record;
    other += record + Bytes(0, 1);
  }
  Decode(TemplateSet(256, fields) + Set(256, usual));  // which shows that it merges flags
  fields.push_back({233, 1});
  const std::vector<Flow> expected = Decode(TemplateSet(257, fields) + Set(257, other));
  const std::vector<Flow> flows = Decode(Set(256, usual));
  ASSERT_EQ(flows.size(), 1000);
  const auto all = [](const Flow& flow) {
    return std::tie(flow.source, flow.destination, flow.real_destination, flow.translated_source,
                    flow.source_port, flow.destination_port, flow.real_destination_port, flow.protocol,
                    flow.tcp_flags, flow.ended, flow.bulk, flow.sampling, flow.start, flow.end, flow.unit);
  };
  for (size_t i = 0; i < flows.size(); ++i) ASSERT_TRUE(all(flows[i]) == all(expected.at(i))) << i;
}

TEST_F(Decoding, TemplatesBelongToADomainAndANewDefinitionWins) {
  const std::string record = Set(256, Bytes(kHost, 4) + Bytes(7, 2));
  Decode(TemplateSet(256, {kSource, kPort}));
  header_.domain = 1;
  EXPECT_EQ(Decode(TemplateSet(256, {kSource, {11, 2}}) + record).at(0).destination_port, 7);
  header_.domain = 0;
  EXPECT_EQ(Decode(record).at(0).source_port, 7);
  EXPECT_EQ(Decode(TemplateSet(256, {kSource, {11, 2}}) + record).at(0).source_port, 0);
  EXPECT_THAT(Decode(TemplateSet(256, {}) + record), testing::IsEmpty());
}

TEST_F(Decoding, TemplatesAndSamplingSurviveInMemory) {
  const std::string options = Set(
      3, Bytes(257, 2) + Bytes(2, 2) + Bytes(1, 2) + Bytes(48, 2) + Bytes(1, 2) + Bytes(50, 2) + Bytes(4, 2));
  EXPECT_EQ(One({{48, 1}}, Bytes(2, 1)).sampling, 0);
  Decode(options + Set(257, Bytes(2, 1) + Bytes(4000, 4)));
  decoder_ = Decoder(decoder_.TakeChangedMemory().value());
  EXPECT_EQ(Decode(Set(256, Bytes(kHost, 4) + Bytes(2, 1))).at(0).sampling, 4000);
  Decode(options);
  EXPECT_FALSE(decoder_.TakeChangedMemory());
}

TEST_F(Decoding, SamplingMayBeOfPacketsOfFlowsOrOfTime) {
  for (const uint16_t taken : {305, 307, 396, 398}) {
    const auto skipped = static_cast<uint16_t>(taken + 1);
    EXPECT_EQ(One({{taken, 4}, {skipped, 4}}, Bytes(2, 4) + Bytes(18, 4)).sampling, 10) << taken;
    EXPECT_EQ(One({{taken, 4}, {skipped, 4}}, Bytes(2, 4) + Bytes(0, 4)).sampling, 1) << taken;
  }
  EXPECT_EQ(One({{311, 4}}, Bytes(std::bit_cast<uint32_t>(0.25F), 4)).sampling, 4);
  EXPECT_EQ(One({{311, 8}}, Bytes(std::bit_cast<uint64_t>(0.25), 8)).sampling, 4);
}

TEST_F(Decoding, SelectionByHashIsSampling) {
  const auto selecting = [&](uint64_t first, uint64_t last) {
    return One({{329, 8}, {330, 8}, {331, 8}, {332, 8}},
               Bytes(0, 8) + Bytes(0xffffffff, 8) + Bytes(first, 8) + Bytes(last, 8))
        .sampling;
  };
  EXPECT_EQ(selecting(0x10000000, 0x1fffffff), 16);
  EXPECT_EQ(selecting(1, 0xffffffff), 2);
  EXPECT_EQ(selecting(0, 0xffffffff), 1);
  EXPECT_EQ(selecting(9, 8), kUnknownSampling);
  EXPECT_EQ(One({{331, 4}, {332, 4}}, Bytes(0, 4) + Bytes(99, 4)).sampling, kUnknownSampling);
  for (const uint16_t element : {304, 390}) {
    for (const int algorithm : {5, 6, 7, 8, 9}) {
      EXPECT_EQ(One({{element, 2}, {34, 4}}, Bytes(algorithm, 2) + Bytes(1, 4)).sampling, kUnknownSampling);
    }
    EXPECT_EQ(One({{element, 2}, {34, 4}, {332, 8}}, Bytes(1, 2) + Bytes(1, 4) + Bytes(0, 8)).sampling, 1);
  }
}

TEST_F(Decoding, ASelectorWithNoIdStandsUntilItHasGoneUnrepeatedForAnHour) {
  for (const uint16_t scope : {10, 143, 999}) {
    header_.domain = scope;
    for (int round = 0; round < 3; ++round) {
      header_.export_time += kDescriptionLife / 2;
      Describe({scope, 1}, {34, 100});
      Describe({scope, 1}, {34, 1});
      Describe({scope, 2}, {34, 1});
      EXPECT_EQ(One({}, "").sampling, 100) << scope;
    }
    header_.export_time += kDescriptionLife + kSecond;
    Describe({scope, 2}, {34, 1});
    EXPECT_EQ(One({}, "").sampling, 1) << scope;
  }
}

TEST_F(Decoding, ASelectorWithAnIdIsReplacedAtOnce) {
  Describe({302, 1}, {34, 100});
  Describe({302, 1}, {34, 1});
  EXPECT_EQ(One({}, "").sampling, 1);
  EXPECT_FALSE(message_.sampled);
}

TEST_F(Decoding, SamplingIsPresumedFromOtherDomainsAndFromATemplateThatAwaitsItsRecord) {
  Decode(Set(3, Bytes(257, 2) + Bytes(1, 2) + Bytes(1, 2) + Bytes(34, 2) + Bytes(2, 2)));
  EXPECT_EQ(One({}, "").sampling, kUnknownSampling);
  Decode(Set(257, Bytes(100, 2)));
  header_.domain = 1;
  EXPECT_EQ(One({}, "").sampling, 100);
  Decode("");
  EXPECT_TRUE(message_.sampled);
}

TEST_F(Decoding, TemplatesBelongToASession) {
  const std::string record = Set(256, Bytes(kHost, 4) + Bytes(7, 2));
  Decode(TemplateSet(256, {kSource, kPort}));
  header_.session = 1;
  EXPECT_THAT(Decode(record), testing::IsEmpty());
  Decode(TemplateSet(256, {kSource, {11, 2}}));
  header_.session = 0;
  EXPECT_EQ(Decode(record).at(0).source_port, 7);
}

TEST_F(Decoding, DoubtsWhatMayBeMissingOrMisread) {
  const std::vector<FieldSpec> whole = {kSource, {12, 4}, {4, 1}, kPort, {11, 2}};
  const std::string record = Bytes(kHost, 4) + Bytes(kHost, 4) + Bytes(6, 1) + Bytes(7, 2) + Bytes(8, 2);
  Decode(TemplateSet(256, whole) + Set(256, record));
  EXPECT_EQ(message_.doubt, nullptr);
  Decode(Set(256, record + "more"));
  EXPECT_STREQ(message_.doubt, "template does not fit");
  Decode(TemplateSet(256, {kSource}));
  EXPECT_STREQ(message_.doubt, "template changed");
  Decode(TemplateSet(300, {kSource, {12, 4}, {4, 1}}) + Set(300, record.substr(0, 9)));
  EXPECT_STREQ(message_.doubt, "fields missing");
  Describe({144, 1}, {166, 5});
  EXPECT_STREQ(message_.doubt, "exporter dropped records");
  Describe({144, 1}, {166, 5});
  EXPECT_EQ(message_.doubt, nullptr);
}

TEST_F(Decoding, RecordsWithoutAddressesAreDoubted) {
  Decode(TemplateSet(256, {{44, 4}, {45, 4}, {4, 1}}) + Set(256, Bytes(kHost, 8) + Bytes(6, 1)));
  EXPECT_STREQ(message_.doubt, "fields missing");
  Decode(TemplateSet(257, {kSource, {12, 4}, kPort, {11, 2}, {4, 1}}) + Set(257, Bytes(0, 12) + Bytes(6, 1)));
  EXPECT_STREQ(message_.doubt, "fields missing");
}

TEST_F(Decoding, CountsTellACallFromARefusalUntilFlagsAreSeenToBeMerged) {
  const auto record = [&](uint8_t flags, uint32_t packets, uint32_t octets) {
    return One({{12, 4}, kPort, {11, 2}, {4, 1}, {6, 1}, {2, 4}, {1, 4}},
               Bytes(1, 8) + Bytes(IPPROTO_TCP, 1) + Bytes(flags, 1) + Bytes(packets, 4) + Bytes(octets, 4));
  };
  EXPECT_TRUE(Refused(record(TH_SYN, 1, 60)));
  EXPECT_TRUE(Refused(record(TH_SYN, 3, 180)));
  record(TH_SYN | TH_FIN | TH_PUSH, 1, 60);  // a scanner's
  EXPECT_FALSE(Refused(record(TH_SYN, 6, 421)));
  EXPECT_FALSE(Refused(record(TH_SYN, 58, 58 * 52)));
  EXPECT_EQ(InitiatorOf(record(TH_SYN, 8, 1600)), Initiator::kSource);
  EXPECT_TRUE(ShowsEstablished(record(TH_SYN | TH_ACK, 8, 7233).tcp_flags, false));
  record(TH_SYN | TH_ACK, 0, 0);
  EXPECT_STREQ(message_.doubt, "flags unclear");
  record(TH_SYN | TH_ACK | TH_FIN, 5, 403);
  EXPECT_TRUE(Refused(record(TH_SYN, 3, 152)));
}

TEST_F(Decoding, CountsThatFitBothACallAndARefusalLeaveItUnclear) {
  // A short call, a blocked client that drops options, and one that doesn't.
  for (const auto& [packets, octets] : {std::pair(5, 60 + 52 + 84 + 52 + 52), {3, 52 + 52 + 48}, {7, 420}}) {
    const Flow flow =
        One({{12, 4}, kPort, {11, 2}, {4, 1}, {6, 1}, {2, 4}, {1, 4}},
            Bytes(1, 8) + Bytes(IPPROTO_TCP, 1) + Bytes(TH_SYN, 1) + Bytes(packets, 4) + Bytes(octets, 4));
    EXPECT_TRUE(flow.unclear);
    EXPECT_FALSE(Refused(flow));
    EXPECT_FALSE(ShowsEstablished(flow.tcp_flags, true));
  }
}

TEST_F(Decoding, AV5StartIsFineOnlyIfItsHeadersTimeKeepsStepWithItsUptime) {
  const auto unit = [&](uint32_t uptime_ms, uint32_t nanos) {
    std::vector<Flow> flows;
    decoder_.Decode(Bytes(kNetflow5, 2) + Bytes(1, 2) + Bytes(uptime_ms, 4) + Bytes(kNow / kSecond, 4) +
                        Bytes(nanos, 4) + Bytes(0, 8) + Bytes(0, 48),
                    flows);
    return flows.at(0).unit;
  };
  EXPECT_EQ(unit(5000, 0), kSecond);
  EXPECT_EQ(unit(5300, 300'000'000), kMillisecond);
  EXPECT_EQ(unit(5000, 0), kMillisecond);
  EXPECT_EQ(unit(5600, 600'000), kSecond);
}

TEST_F(Decoding, WithdrawalsCountOverTcpOnly) {
  const std::string record = Set(256, Bytes(kHost, 4));
  for (const uint16_t withdrawn : {256, 2}) {
    for (const Session session : {Session{9}, 9 | kOverTcp}) {
      header_.session = session;
      Decode(TemplateSet(256, {kSource}));
      EXPECT_EQ(Decode(TemplateSet(withdrawn, {}) + record).size(), IsOverUdp(session));
    }
  }
}

TEST_F(Decoding, AV9PortUsesAnothersTemplatesOnlyIfItCarriesOnThatSequence) {
  header_ = {.session = 1, .protocol = kNetflow9, .sequence = 7};
  Decode(TemplateSet(256, {kSource}, kNetflow9));
  header_.session = 2;
  for (const uint32_t sequence : {8, 9, 30}) {
    header_.sequence = sequence;
    EXPECT_EQ(Decode(Set(256, Bytes(kHost, 4))).size(), sequence != 30);
  }
}

TEST_F(Decoding, ALaterSelectorDoesNotHideAnEarlierOne) {
  EXPECT_NE(One({{305, 1}, {306, 1}, {305, 1}, {306, 1}}, Bytes(0x01'63'01'00, 4)).sampling, 1);
}

TEST_F(Decoding, PaddingNeedNotBeZero) {
  One({{12, 4}, kPort, {11, 2}, {4, 1}, {210, 3}}, Bytes(0, 12) + std::string(4, '\xff'));
  EXPECT_EQ(message_.doubt, nullptr);
}

TEST_F(Decoding, EachDomainHasItsOwnCountOfIgnoredPackets) {
  Describe({149, 1}, {164, 7});
  Describe({149, 2}, {164, 9});
  Describe({149, 1}, {164, 7});
  EXPECT_EQ(message_.doubt, nullptr);
}

TEST_F(Decoding, AMalformedMessageGivesNeitherFlowsNorTemplates) {
  const std::string record = Set(256, Bytes(kHost, 4));
  EXPECT_THAT(Decode(TemplateSet(256, {kSource}) + record + Bytes(256, 2) + Bytes(4000, 2)),
              testing::IsEmpty());
  EXPECT_THAT(Decode(record), testing::IsEmpty());
}

TEST_F(Decoding, ASamplerBeyondTheLimitStillCounts) {
  constexpr uint16_t kSelector = 302;
  constexpr uint16_t kSampled = Samplers::kMost + 2;
  for (uint16_t id = 1; id <= kSampled + 1; ++id) Describe({kSelector, id}, {34, id == kSampled ? 100 : 1});
  EXPECT_EQ(One({}, "").sampling, 100);
  const pb::ExporterMemory memory = decoder_.TakeChangedMemory().value();
  EXPECT_EQ(memory.domains(0).sampling_size(), Samplers::kMost + 1);
  decoder_ = Decoder(memory);
  EXPECT_EQ(One({}, "").sampling, 100);
}

TEST_F(Decoding, AHashSelectorInOptionsAppliesToEveryFlowThatNamesNoOther) {
  constexpr uint16_t kSelector = 302;
  Describe({kSelector, 0}, {34, 1});
  Describe({kSelector, 1}, {34, 1});
  Describe({kSelector, 2}, {390, 6});
  decoder_ = Decoder(decoder_.TakeChangedMemory().value());
  EXPECT_EQ(One({}, "").sampling, kUnknownSampling);
  EXPECT_EQ(One({{34, 4}}, Bytes(1, 4)).sampling, kUnknownSampling);
  EXPECT_EQ(One({{302, 1}}, Bytes(2, 1)).sampling, kUnknownSampling);
  EXPECT_EQ(One({{302, 1}}, Bytes(1, 1)).sampling, 1);
}

TEST_F(Decoding, UptimeWraps) {
  header_ = {.protocol = kNetflow9, .export_time = kNow, .uptime_ms = 5};
  const Flow flow = One({{22, 4}}, Bytes(0xfffffffb, 4));
  EXPECT_EQ(flow.start, kNow - 10 * kMillisecond);
  EXPECT_EQ(flow.unit, kSecond);
  header_.protocol = kIpfix;
  EXPECT_EQ(One({{22, 4}}, Bytes(1, 4)).start, std::nullopt);
  EXPECT_EQ(One({{160, 8}, {22, 4}}, Bytes(kNow / 1000 - (int64_t{1} << 32) - 9, 8) + Bytes(2, 4)).start,
            kNow - 7000);
}

TEST_F(Decoding, TheFinestTimeWins) {
  const std::string seconds = Bytes(kNow / kSecond, 4);
  const std::string millis = Bytes(kNow / kMillisecond + 250, 8);
  const std::string ntp = Bytes(kNow / kSecond + 2'208'988'800, 4) + Bytes(0x40001000, 4);
  EXPECT_EQ(One({}, "").start, std::nullopt);
  EXPECT_EQ(One({{150, 4}, {152, 8}}, seconds + Bytes(0, 8)).start, kNow);
  EXPECT_EQ(One({{150, 4}, {152, 8}}, seconds + millis).start, kNow + 250'000);
  EXPECT_EQ(One({{152, 8}, {156, 8}}, millis + ntp).start, kNow + 250'001);
  EXPECT_EQ(One({{158, 4}}, Bytes(17, 4)).start, kNow - 17);
}

TEST_F(Decoding, SkipsEnterpriseVariableAndEmptyFields) {
  const Flow flow =
      One({{0x8007, 2, 1}, {82, 65535}, {11, 0}, {83, 65535}, kPort},
          Bytes(9, 2) + "\2ab" + "\xff" + Bytes(300, 2) + std::string(300, 'x') + Bytes(7, 2) + Bytes(0, 3));
  EXPECT_EQ(flow.source_port, 7);
  EXPECT_EQ(message_.flows, 1);
  EXPECT_EQ(message_.fault, nullptr);
}

TEST_F(Decoding, KeepsBothTheExportedAndTheRealDestination) {
  const Flow flow =
      One({{12, 4}, {11, 2}, {226, 4}, {228, 2}}, Bytes(1, 4) + Bytes(443, 2) + Bytes(2, 4) + Bytes(8443, 2));
  EXPECT_EQ(flow.destination, Address::FromV4(1));
  EXPECT_EQ(flow.real_destination, Address::FromV4(2));
  EXPECT_EQ(flow.real_destination_port, 8443);
}

TEST_F(Decoding, EveryTruncationIsAFault) {
  const std::string whole = BuildMessage(header_, TemplateSet(256, {kSource}) + Set(256, Bytes(kHost, 4)));
  for (size_t length = 0; length < whole.size(); ++length) {
    std::vector<Flow> flows;
    EXPECT_NE(decoder_.Decode(whole.substr(0, length), flows).fault, nullptr) << length;
    EXPECT_TRUE(flows.empty());
  }
}

TEST_F(Decoding, AWaitingSetSurvivesInMemory) {
  Decode(Set(300, Bytes(kHost, 4) + Bytes(7, 2)));
  decoder_ = Decoder(decoder_.TakeChangedMemory().value());
  EXPECT_EQ(Decode(TemplateSet(300, {kSource, kPort})).at(0).source_port, 7);
  EXPECT_EQ(decoder_.TakeChangedMemory().value().waiting_sets_size(), 0);
}

TEST_F(Decoding, DeadSessionsPushOutNoTemplateOfALiveConnection) {
  const auto in_each_domain = [&](Session session, const std::string& sets) {
    size_t flows = 0;
    header_.session = session;
    for (header_.domain = 0; header_.domain < 256; ++header_.domain) flows += Decode(sets).size();
    return flows;
  };
  const std::string definition = TemplateSet(256, {kSource});
  for (Session port = 10; port < 15; ++port) in_each_domain(port | kOverTcp, definition);
  decoder_ = Decoder(decoder_.TakeChangedMemory().value());
  in_each_domain(1 | kOverTcp, definition);
  for (Session port = 20; port < 25; ++port) in_each_domain(port, definition);
  EXPECT_EQ(in_each_domain(1 | kOverTcp, Set(256, Bytes(kHost, 4))), 256);
}

TEST(Sequences, AnExporterThatCountsAheadLosesNothingByItButShowsALossThatFittedTheStandard) {
  for (const uint32_t lost : {0, 2}) {
    Sequence sequence;
    uint32_t number = 0;
    for (const uint32_t flows :
         lost == 0 ? std::vector{3U, 3U, 5U, 5U, 1U} : std::vector{3U, 3U, 1U, 4U, 2U}) {
      number += flows + (flows == 1 ? lost : 0);
      EXPECT_NE(sequence.Follow({.header = {.protocol = kIpfix, .sequence = number}, .flows = flows}),
                Continuity::kRestart);
    }
    EXPECT_EQ(sequence.TakeAllMissing(), lost);
    EXPECT_EQ(sequence.TakeHiddenLoss().has_value(), lost > 0);
  }
}

TEST(Sequences, TellLossFromRestartByEachProtocolsCount) {
  using enum Continuity;
  const auto follow = [](uint16_t protocol,
                         const std::vector<std::pair<uint32_t, uint32_t>>& numbers_and_flows) {
    Sequence sequence;
    std::vector<Continuity> results;
    for (const auto& [number, flows] : numbers_and_flows) {
      results.push_back(
          sequence.Follow({.header = {.protocol = protocol, .sequence = number}, .flows = flows}));
    }
    return results;
  };
  const auto expected = testing::ElementsAre(kFirst, kUnbroken, kLoss, kUnbroken, kRestart);
  EXPECT_THAT(follow(kNetflow9, {{~0U, 5}, {0, 5}, {2, 5}, {3, 5}, {0, 5}}), expected);
  EXPECT_THAT(follow(kNetflow5, {{10, 5}, {15, 3}, {20, 4}, {24, 1}, {0, 1}}), expected);
  // The lost message has 2 records, and the step of 5 would fit an exporter that counts ahead.
  EXPECT_THAT(follow(kIpfix, {{10, 5}, {15, 3}, {20, 5}, {25, 1}, {0, 1}}), expected);
  EXPECT_THAT(follow(kIpfix, {{5, 5}, {8, 3}, {14, 4}, {15, 1}, {1, 1}}), expected);
}

}  // namespace
}  // namespace ripplemap::netflow

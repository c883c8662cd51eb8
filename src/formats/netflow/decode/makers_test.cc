// What firewalls, switches and eBPF exporters send. journal/what-exporters-send.md gives the source of each
// form.
#include <gtest/gtest.h>

#include "formats/netflow/decode/builder.h"
#include "formats/netflow/decode/decoder.h"
#include "formats/netflow/decode/handshake.h"

namespace ripplemap::netflow {
namespace {

constexpr uint64_t kNowMs = 1'700'000'000'000;
constexpr uint16_t kBack = 0x8000;
using Values = std::vector<std::pair<uint16_t, uint64_t>>;  // by element

class Makers : public testing::Test {
 protected:
  Flow Frame(const Values& values) {
    std::vector<FieldSpec> fields;
    std::string record;
    for (const auto& [element, value] : values) {
      fields.push_back({element, 8});
      record += Bytes(value, 8);
    }
    std::vector<Flow> flows;
    ++id_;
    const std::string sets = TemplateSet(id_, fields, format_) + Set(id_, record);
    message_ = decoder_.Decode(BuildMessage({.protocol = format_}, sets), flows);
    return flows.empty() ? Flow() : flows[0];
  }
  Flow Read(Values values, uint8_t protocol = IPPROTO_TCP) {
    values.insert(values.end(), {{8, 1}, {12, 2}, {7, 3}, {11, 4}, {4, protocol}});
    return Frame(values);
  }
  bool SourceAnswers(const Values& values) { return ShowsAnswer(Read(values), true); }
  bool DestinationAnswers(const Values& values) { return ShowsAnswer(Read(values), false); }

  uint16_t format_ = kIpfix;
  uint16_t id_ = 255;
  Decoder decoder_;
  Message message_;
};

// The times are those of a record from pmacctd 1.7.7, with nfprobe_tstamp_usec.
TEST_F(Makers, PmacctsFinerTimesAreSecondsAndMicroseconds) {
  const std::string record = Bytes(0x6b440bd4, 8) + Bytes(0xc89ba, 8) + Bytes(0x6b440bd4, 8) +
                             Bytes(0xc88ef, 8) + Bytes(1, 4) + Bytes(2, 4);
  for (const uint16_t format : {kNetflow9, kIpfix}) {
    const std::string sets =
        TemplateSet(256, {{155, 16}, {154, 16}, {8, 4}, {12, 4}}, format) + Set(256, record);
    std::vector<Flow> flows;
    decoder_.Decode(BuildMessage({.protocol = format}, sets), flows);
    ASSERT_EQ(flows.size(), 1);
    EXPECT_EQ(flows[0].start, 1'799'621'588'821'487);
    EXPECT_EQ(flows[0].end, 1'799'621'588'821'690);
    EXPECT_EQ(flows[0].unit, 1);
  }
}

TEST_F(Makers, WhatIsMissingOrNotUnderstoodIsNoAnswer) {
  EXPECT_FALSE(ShowsAnswer(Flow(), true));
  for (const Values& values : {Values{}, {{6, 0}}, {{6, 0x800}}, {{6, TH_URG}}, {{2, 9}}, {{1, 9000}}}) {
    EXPECT_FALSE(SourceAnswers(values));
    EXPECT_FALSE(DestinationAnswers(values));
  }
}

TEST_F(Makers, NoRunOfResetsOrSynAcksIsAnAnswer) {
  for (const uint64_t length : {40, 44, 46, 52, 54, 60, 64, 74, 78, 80, 98}) {
    for (const uint64_t packets : {1, 2, 7, 640}) {
      EXPECT_FALSE(SourceAnswers({{2, packets}, {1, packets * length}, {25, length}, {26, length}}));
      EXPECT_FALSE(DestinationAnswers({{6, TH_SYN}, {kBack | 2, packets}, {kBack | 1, packets * length}}));
    }
  }
  EXPECT_FALSE(SourceAnswers({{2, 2}, {1, 40 + 46}}));  // one was padded
}

TEST_F(Makers, CountsShowAnAnswerWhereThereAreNoFlags) {
  EXPECT_TRUE(SourceAnswers({{2, 8}, {1, 6634}}));
  EXPECT_TRUE(SourceAnswers({{2, 3}, {1, 60 + 52 + 52}}));
  EXPECT_TRUE(SourceAnswers({{2, 10}, {1, 10 * 59}}));
  EXPECT_TRUE(SourceAnswers({{2, 4}, {1, 4 * 56}, {25, 52}, {26, 60}}));
  EXPECT_TRUE(DestinationAnswers({{kBack | 86, 5}, {kBack | 85, 900}, {kBack | 2, 0}, {kBack | 1, 0}}));
  EXPECT_FALSE(SourceAnswers({{6, TH_RST | TH_ACK}, {2, 1}, {1, 133}}));  // a reset that gives its reason
}

TEST_F(Makers, ARecordThatCountsNothingShowsNoDatagram) {
  EXPECT_FALSE(Read({{2, 0}, {1, 0}}, IPPROTO_UDP).has_forward);
  EXPECT_TRUE(Read({{86, 1}, {85, 65}, {2, 0}, {1, 0}}, IPPROTO_UDP).has_forward);  // Barracuda's
}

TEST_F(Makers, AnAsasEventsNameTheClientAndShareAStart) {
  format_ = kNetflow9;
  for (const uint16_t element : {233, 40005}) {
    for (const uint64_t event : {1, 5, 2}) {
      const Flow flow = Read({{element, event}, {152, kNowMs}, {323, kNowMs + 20}});
      EXPECT_EQ(InitiatorOf(flow), Initiator::kSource);
      EXPECT_EQ(flow.start, kNowMs * kMillisecond);
      EXPECT_EQ(flow.end.value_or(0), event == 1 ? 0 : (kNowMs + 20) * kMillisecond);
      EXPECT_EQ(flow.ended, event == 2);
      EXPECT_FALSE(ShowsAnswer(flow, false));
    }
    const Flow denied = Read({{element, 3}});
    EXPECT_TRUE(Refused(denied));
    EXPECT_EQ(InitiatorOf(denied), Initiator::kUnknown);
  }
}

TEST_F(Makers, AnAsasCountsAreOfPayload) {
  const auto answers = [&](uint64_t asked, uint64_t packets, uint64_t payload) {
    return DestinationAnswers({{233, 2}, {231, asked}, {232, payload}, {298, 3}, {299, packets}});
  };
  EXPECT_TRUE(DestinationAnswers({{233, 2}, {231, 81}, {232, 2}}));
  EXPECT_TRUE(answers(300, 4, 0));  // a server that only listens
  EXPECT_FALSE(answers(300, 1, 0));
  EXPECT_FALSE(answers(0, 3, 0));
  EXPECT_FALSE(answers(60, 1, 40));
  EXPECT_TRUE(Read({{231, 30}, {232, 90}}, IPPROTO_UDP).has_reverse);
  EXPECT_FALSE(Read({{231, 30}, {232, 0}}, IPPROTO_UDP).has_reverse);
  const Flow turned = Read({{239, 2}, {231, 0}, {232, 900}});
  EXPECT_TRUE(ShowsAnswer(turned, true));
  EXPECT_FALSE(ShowsAnswer(turned, false));
}

TEST_F(Makers, OneWayRecordsWithASessionsFieldsNameNoClient) {
  EXPECT_EQ(InitiatorOf(Read({{233, 1}, {6, TH_SYN | TH_ACK}, {2, 1}, {1, 70}})),
            Initiator::kUnknown);                                                  // Palo Alto
  EXPECT_EQ(InitiatorOf(Read({{233, 2}, {2, 1}, {1, 81}})), Initiator::kUnknown);  // Barracuda
  EXPECT_FALSE(Read({{232, 0}, {2, 4}, {1, 200}}).two_way);                        // Huawei
}

TEST_F(Makers, OutCountsAreTheWayBackOnlyOnceTheyCannotBeTheSamePackets) {
  const auto with_out = [](uint64_t packets, uint64_t octets) {
    return Values{{2, 6}, {1, 748}, {24, packets}, {23, octets}};
  };
  // FortiGate's two forms, a tunnel, and a dropped packet.
  for (const Values& values :
       {with_out(6, 748), with_out(0, 0), with_out(6, 748 + 6 * 50), with_out(5, 696)}) {
    EXPECT_FALSE(DestinationAnswers(values));
    EXPECT_FALSE(Read(values, IPPROTO_UDP).has_reverse);
  }
  EXPECT_TRUE(DestinationAnswers(with_out(5, 900)));  // Meraki's
  EXPECT_TRUE(DestinationAnswers(with_out(5, 696)));
  EXPECT_FALSE(DestinationAnswers(with_out(6, 6 * 40)));
}

TEST_F(Makers, NetObservsOwnFlagsAreRead) {
  EXPECT_EQ(Read({{6, 0x100}}).tcp_flags, TH_SYN | TH_ACK);
  EXPECT_EQ(Read({{6, 0x200 | TH_SYN}}).tcp_flags, TH_SYN | TH_ACK | TH_FIN);
  EXPECT_TRUE(OnlyReset(Read({{6, 0x400}}).tcp_flags));
  EXPECT_TRUE(Refused(Read({{6, 0x1c0 | TH_SYN}})));  // a SYN that asks for Accurate ECN
  EXPECT_FALSE(MayOpen(Read({{6, 0x140 | TH_ACK}})));
}

TEST_F(Makers, NetObservsIpv6TemplateNamesItsProtocolAsTheNextHeader) {
  EXPECT_EQ(Frame({{256, 0x86dd}, {8, 1}, {12, 2}, {7, 3}, {11, 4}, {193, IPPROTO_UDP}}).protocol,
            IPPROTO_UDP);
  EXPECT_STREQ(message_.doubt, nullptr);
  EXPECT_EQ(Read({{193, IPPROTO_FRAGMENT}}).protocol, IPPROTO_TCP);
}

TEST_F(Makers, AClientsBulkDoesNotMakeAResetAnAnswer) {
  EXPECT_FALSE(DestinationAnswers({{6, TH_ACK}, {2, 9}, {1, 9000}, {kBack | 6, TH_RST}}));
}

TEST_F(Makers, OpenVswitchsTotalsAreNotTheFlows) {
  const Flow reset =
      Read({{2, 1}, {86, 977}, {1, 40}, {85, 250'001}, {218, 90}, {219, 80}, {221, 200}, {222, 700}});
  EXPECT_FALSE(ShowsAnswer(reset, true));
  EXPECT_TRUE(reset.one_packet);
}

TEST_F(Makers, OnlyFramesThatHoldNoIpAreHarmless) {
  for (const uint64_t type : {0x0806, 0x88cc, 0x05ff}) {  // ARP, LLDP and Open vSwitch's mark for 802.3
    EXPECT_EQ(Frame({{256, type}, {2, 1}}).protocol, kNotIp);
    EXPECT_STREQ(message_.doubt, nullptr);
    EXPECT_EQ(message_.flows, 1);
  }
  for (const uint64_t type : {0, 0x0800, 0x86dd, 0x8100, 0x8847}) {
    Frame({{256, type}, {2, 1}});
    EXPECT_STREQ(message_.doubt, "fields missing") << type;
  }
}

TEST_F(Makers, OpenVswitchsSamplingShowsInItsCounts) {
  uint64_t total = 0;
  const auto rate_after = [&](uint64_t records, uint64_t packets, uint64_t step) {
    Flow flow;
    while (records-- > 0) flow = Read({{2, packets}, {86, total += step}, {1, packets * 52}, {25, 52}});
    return flow.sampling;
  };
  EXPECT_EQ(rate_after(99, 4, 7), 1);  // calls that are all alike
  EXPECT_EQ(rate_after(6, 128, 64), 64);
  EXPECT_EQ(rate_after(1, 5, 1), 1);
}

}  // namespace
}  // namespace ripplemap::netflow

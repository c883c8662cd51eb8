// Runs the real BPF programs on hand-built frames.
#include <gtest/gtest.h>
#include <linux/pkt_cls.h>
#include <netinet/in.h>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/plan_loader.h"
#include "roles/agent/kernel/wire_address.h"
#include "tests/agent/rig/bare_datapath.h"
#include "tests/agent/rig/rig.h"

namespace ripplemap {
namespace {

constexpr int kPassed = TC_ACT_UNSPEC;
constexpr int kHeld = TC_ACT_REDIRECT;
constexpr uint32_t kEven = 32768;
constexpr int kManyFlips = 100;  // that all show the same face has a chance of 1e-30
const Frame kV6 = {.from = TestNetwork::kClientV6, .to = TestNetwork::kServerV6};

class PacketTest : public testing::Test {
 protected:
  Frame NewSyn() { return {.from_port = ++port_}; }
  // Sends new SYNs until `is_it` picks one.
  template <typename Pick>
  Frame FindSyn(Pick is_it) {
    for (int i = 0; i < kManyFlips; ++i) {
      Frame syn = NewSyn();
      if (is_it(syn, path_.Receive(syn).verdict)) return syn;
    }
    throw Error("no SYN fitted");
  }
  Frame HeldSyn() {
    return FindSyn([](const Frame&, int verdict) { return verdict == kHeld; });
  }
  void AllowHolds(uint32_t start_odds, uint32_t reply_odds) {
    path_.Plan(start_odds, reply_odds);
    path_.Earn(1000000);
  }

  TestNetwork network_;
  BareDatapath path_;
  uint16_t port_ = 40000;
};

TEST_F(PacketTest, EachKindOfPacketGivesItsEvent) {
  struct Case {
    const char* name;
    Frame frame;
    std::optional<EventKind> event;
  };
  Frame v6_options = kV6;
  v6_options.ip_options = true;
  const std::vector<Case> cases = {
      {"SYN", {}, kEventStart},
      {"IPv6 SYN", kV6, kEventStart},
      {"SYN with IP options", {.ip_options = true}, kEventStart},
      {"SYN behind an extension header", v6_options, kEventStart},
      {"SYN with data", {.payload_bytes = 100}, kEventStart},
      {"SYN for another host", {.to = "10.9.0.77"}, std::nullopt},
      {"SYN-ACK", {.flags = TH_SYN | TH_ACK}, std::nullopt},
      {"data", {.flags = TH_ACK, .payload_bytes = 100}, std::nullopt},
      {"FIN", {.flags = TH_FIN | TH_ACK}, kEventEnd},
      {"RST", {.flags = TH_RST}, kEventEnd},
      {"datagram", {.udp = true}, kEventUdp},
      {"the same flow's next datagram", {.udp = true}, std::nullopt},
  };
  for (const Case& test : cases) {
    SCOPED_TRACE(test.name);
    EXPECT_EQ(path_.Receive(test.frame).verdict, kPassed);
    const std::vector<Event> events = path_.Events();
    ASSERT_EQ(events.size(), test.event ? 1U : 0U);
    if (!test.event) continue;
    EXPECT_EQ(events[0].kind, *test.event);
    EXPECT_EQ(FromWire(events[0].tuple.client).ToString(), test.frame.from);
    EXPECT_EQ(events[0].tuple.server_port, test.frame.to_port);
  }
}

TEST_F(PacketTest, TheHandshakesOfOneConnectionInFourAreTimed) {
  path_.Plan(0, 0);
  for (uint32_t sequence = 0; sequence < 2 * kTimedHandshakes; ++sequence) {
    path_.Receive(Frame{.from_port = ++port_, .sequence = sequence});
    path_.Receive(Frame{.from_port = port_, .flags = TH_ACK, .sequence = sequence + 1});
    path_.Receive(Frame{.from_port = port_, .flags = TH_ACK, .sequence = sequence + 1, .payload_bytes = 8});
    path_.Receive(Frame{.from_port = port_, .flags = TH_ACK, .sequence = sequence + 9});
  }
  EXPECT_EQ(std::ranges::count(path_.Events(), kEventHandshake, &Event::kind), 2);
}

TEST_F(PacketTest, TheHandshakeOfAHeldStartIsNotTimed) {
  AllowHolds(kEven, 0);
  for (int i = 0; i < kManyFlips; ++i) {
    const bool held = path_.Receive(Frame{.from_port = ++port_, .sequence = 0}).verdict == kHeld;
    path_.Receive(Frame{.from_port = port_, .flags = TH_ACK, .sequence = 1});
    EXPECT_EQ(std::ranges::count(path_.Events(), kEventHandshake, &Event::kind), held ? 0 : 1);
  }
}

TEST_F(PacketTest, ACutOffHeaderPassesUnseen) {
  const std::string frame = Frame{}.Bytes();
  EXPECT_EQ(path_.Receive(frame.substr(0, frame.size() - 1)).verdict, kPassed);
  EXPECT_TRUE(path_.Events().empty());
}

TEST_F(PacketTest, AUdpFlowFirstSeenByItsAnswerIsStillInbound) {
  path_.Send(Frame{.udp = true}.Answer(0));
  const Event event = path_.Events().at(0);
  EXPECT_EQ(event.side, kSideInbound);
  EXPECT_EQ(event.tuple.server_port, Rig::kPort);
}

TEST_F(PacketTest, TheFiftiethRequestIsTheFirstTrial) {
  path_.Plan(1, 0);
  for (int i = 0; i < 50; ++i) path_.Receive(NewSyn());
  const std::vector<Event> events = path_.Events();
  EXPECT_EQ(events.at(48).odds, 0);
  EXPECT_EQ(events.at(49).odds, 1);
  EXPECT_EQ(events.at(49).hold_us, kHoldMaxUs);
}

TEST_F(PacketTest, ARepeatedSynNeitherEarnsNorIsHeld) {
  AllowHolds(kEven, 0);
  const Frame syn = HeldSyn();
  const Instance before = path_.instance();
  Frame refusal = syn.Answer(TH_RST | TH_ACK);
  refusal.sequence = 0;
  path_.Send(refusal);
  for (int i = 0; i < kManyFlips; ++i) EXPECT_EQ(path_.Receive(syn).verdict, kPassed);
  EXPECT_EQ(path_.instance().requests, before.requests);
  EXPECT_EQ(path_.instance().trials, before.trials);
}

// If the server still has an old connection from that port, the client resets it and sends its SYN again.
TEST_F(PacketTest, ASynRepeatedAfterClearingAnOldConnectionEarnsNothing) {
  AllowHolds(kEven, 0);
  const Frame syn = HeldSyn();
  const Instance before = path_.instance();
  path_.Send(syn.Answer(TH_ACK));
  path_.Receive(Frame{.from_port = syn.from_port, .flags = TH_RST, .sequence = 7777});
  EXPECT_EQ(path_.Receive(syn).verdict, kPassed);
  EXPECT_EQ(path_.instance().requests, before.requests);
}

TEST_F(PacketTest, AHeldStartGetsNoTrialOnItsReply) {
  AllowHolds(kEven, kEven);
  const Frame syn = HeldSyn();
  path_.Events();
  EXPECT_EQ(path_.Send(syn.Answer(TH_ACK, 10)).verdict, kPassed);
  EXPECT_TRUE(path_.Events().empty());
}

TEST_F(PacketTest, OnlyTheFirstPayloadOrFinIsATrial) {
  AllowHolds(0, 1);
  for (const auto& [flags, bytes] : {std::pair(TH_ACK, 10), std::pair(TH_ACK | TH_FIN, 0)}) {
    const Frame syn = NewSyn();
    const uint64_t before = path_.instance().trials;
    path_.Receive(syn);
    path_.Send(syn.Answer(TH_SYN | TH_ACK));
    path_.Send(syn.Answer(TH_ACK));
    EXPECT_EQ(path_.instance().trials, before);
    path_.Send(syn.Answer(flags, bytes), 2);
    EXPECT_EQ(path_.instance().trials, before + 1);
  }
}

TEST_F(PacketTest, RepliesThatOpenLikeALongOneGetNoTrial) {
  path_.Plan(0, 1);
  const auto is_trial = [&](size_t first_bytes, uint32_t all_bytes) {
    const uint64_t before = path_.instance().trials;
    const Frame syn = NewSyn();
    path_.Receive(syn);
    path_.Send(syn.Answer(TH_ACK, first_bytes));
    Frame fin = syn.Answer(TH_ACK | TH_FIN);
    fin.sequence += all_bytes;
    path_.Send(fin);
    return path_.instance().trials > before;
  };
  // While nothing is earned nothing is held, so this one teaches for certain.
  EXPECT_FALSE(is_trial(200, 60000));
  path_.Earn(1000000);
  EXPECT_FALSE(is_trial(205, 205));
  EXPECT_TRUE(is_trial(400, 6000));
  EXPECT_TRUE(is_trial(400, 400));
}

TEST_F(PacketTest, PacketsFollowAHeldReplyEvenAfterTheLeaseEnds) {
  AllowHolds(0, kEven);
  const Frame syn =
      FindSyn([&](const Frame& sent, int) { return path_.Send(sent.Answer(TH_ACK, 10)).verdict == kHeld; });
  path_.datapath().RenewLease(0);
  path_.Events();
  EXPECT_EQ(path_.Send(syn.Answer(TH_ACK | TH_FIN)).verdict, kHeld);
  EXPECT_TRUE(path_.Events().empty()) << "the connection ends only when its FIN leaves the line";
  EXPECT_EQ(path_.instance().holds, 1U);
}

TEST_F(PacketTest, NoTrialWithoutALeaseOrARuleOrForAnOddPacket) {
  AllowHolds(kEven, kEven);
  path_.Receive(Frame{.ip_options = true});
  const Frame stranger{.from = "10.9.0.3", .ip_options = true};
  path_.Receive(stranger);
  path_.Send(stranger.Answer(TH_ACK, 10));
  path_.datapath().RenewLease(0);
  path_.Receive(NewSyn());
  path_.datapath().RenewLease(MonotonicNow() + kHour);
  EXPECT_LE(path_.programs().control().lease_until_us, MonotonicNow() + Datapath::kLease);
  LoadPlan({}, path_.programs());
  path_.Receive(NewSyn());
  EXPECT_EQ(path_.instance().requests, 4U);
  EXPECT_EQ(path_.instance().trials, 0U);
}

TEST_F(PacketTest, ALineThatIsDownLosesNoPacket) {
  AllowHolds(kEven, 0);
  ShellIn(TestNetwork::kServer, "ip link set rmap-line down");
  HeldSyn();  // redirected, but straight back to its interface
  EXPECT_EQ(path_.programs().counters().failed_holds, 1U);
}

TEST_F(PacketTest, TheRingKeepsASecondAndAHalfOfABusyHostWhereverItWraps) {
  constexpr int kConnections = 60000;
  const Frame syn = Frame().Answer(TH_SYN);
  for (int lap = 0; lap < 4; ++lap) {
    path_.Receive(kV6);
    path_.Send(syn, kConnections);
    path_.Send(Frame().Answer(TH_ACK | TH_FIN), 2 * kConnections);
    const std::vector<Event> events = path_.Events();
    ASSERT_EQ(events.size(), 1U + 3 * kConnections);
    ASSERT_EQ(FromWire(events[0].tuple.client).ToString(), TestNetwork::kClientV6);
    const Address sender = Address::Parse(syn.from).value();
    for (int i = 1; i <= 3 * kConnections; ++i) {
      ASSERT_EQ(events[i].kind, i <= kConnections ? kEventStart : kEventEnd);
      ASSERT_EQ(events[i].detail, i <= kConnections ? htonl(syn.sequence) : 0);
      ASSERT_EQ(FromWire(events[i].tuple.client), sender);
    }
  }
}

TEST_F(PacketTest, AFullRingCountsWhatItDrops) {
  constexpr int kEvents = 300000;
  path_.Receive(Frame{.flags = TH_RST}, kEvents);
  const size_t kept = path_.Events().size();
  EXPECT_LT(kept, kEvents);
  EXPECT_EQ(kept + path_.programs().counters().dropped_events, kEvents);
}

TEST_F(PacketTest, ANewInterfaceIsWatchedAndReportedAsAGap) {
  const auto refresh = [&] {
    bool missed = false;
    ripplemesh::VisitNode(TestNetwork::kServer, [&] { missed = path_.datapath().interfaces().Refresh(); });
    return missed;
  };
  ShellIn(TestNetwork::kServer, "ip link add extra type veth peer name other");
  EXPECT_FALSE(refresh());
  ShellIn(TestNetwork::kServer, "ip address add 10.8.0.1/24 dev extra");
  EXPECT_TRUE(refresh());
  EXPECT_FALSE(refresh());
  path_.Receive(Frame{.to = "10.8.0.1"});
  EXPECT_EQ(path_.Events().size(), 1U);
}

TEST_F(PacketTest, AMalformedPlanIsRefused) {
  pb::HostPlan plan = Rig::Plan(1, 1);
  plan.mutable_instances(0)->mutable_replies(0)->add_client_addresses("nowhere");
  EXPECT_THROW(LoadPlan(plan, path_.programs()), Error);
}

}  // namespace
}  // namespace ripplemap

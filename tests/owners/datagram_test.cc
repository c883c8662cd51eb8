#include <arpa/inet.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/wire_address.h"
#include "tests/agent/rig/rig.h"
#include "tests/agent/rig/sockets.h"
#include "tests/owners/fixture.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each host has a socket on a port of its choice, which takes datagrams from anyone.
class DatagramTest : public OwnersTest {
 protected:
  static constexpr uint16_t kOtherPort = 5070;
  static constexpr uint16_t kHighPort = 50600;

  DatagramTest() { Bind(Rig::kPort, kOtherPort); }

  void Bind(uint16_t port, uint16_t other_port) {
    here_ = Descriptor();
    there_ = Descriptor();
    port_ = port;
    other_port_ = other_port;
    ripplemesh::VisitNode(kHost, [&] { here_ = Listen(port, SOCK_DGRAM); });
    ripplemesh::VisitNode(kOtherHost, [&] { there_ = Listen(other_port, SOCK_DGRAM); });
  }

  static void Send(const Descriptor& from, const char* address, uint16_t port) {
    const sockaddr_in to = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(address)}};
    ASSERT_EQ(sendto(from.get(), "ping", 4, 0, reinterpret_cast<const sockaddr*>(&to), sizeof to), 4);
  }
  void Leave() {
    Send(here_, TestNetwork::kClientV4, other_port_);
    ASSERT_EQ(recv(there_.get(), nullptr, 0, 0), 0);
  }
  void Arrive() {
    Send(there_, TestNetwork::kServerV4, port_);
    ASSERT_EQ(recv(here_.get(), nullptr, 0, 0), 0);
  }
  // Before the machine booted, so that its uptime doesn't matter.
  void PretendLongAttached() { programs().control().attached_us = -kHour; }
  void PretendAttachedLately() { programs().control().attached_us = MonotonicNow() - 15 * kSecond; }
  std::set<bool> Doubts() {
    WatchFor(0);
    std::set<bool> doubts;
    for (const Event& event : events_) doubts.insert(event.doubted != 0);
    return doubts;
  }

  // The next agent starts on a lasting flow, whose start the first one saw.
  void RestartUnderFlow(bool serves) {
    StartAgent();
    PretendLongAttached();
    serves ? Arrive() : Leave();
    WatchFor(2 * kSecond);
    serves ? Leave() : Arrive();
    StartAgent();
    events_.clear();
  }

  uint16_t port_ = 0;
  uint16_t other_port_ = 0;
  Descriptor here_;
  Descriptor there_;
};

TEST_F(DatagramTest, OnlyTheFirstAfterARequestIsItsAnswer) {
  StartAgent();
  PretendLongAttached();
  for (int i = 0; i < 2; ++i) {
    Arrive();
    Leave();
    Leave();
  }
  WatchFor(0);
  std::vector<bool> goodbyes;
  for (const Event& event : events_) {
    if (event.kind == kEventReply) goodbyes.push_back(event.extra_turn != 0);
  }
  EXPECT_THAT(goodbyes, ElementsAre(false, true, false, true));
}

TEST_F(DatagramTest, AFlowThatMayBeOlderThanTheAgentIsInDoubtWhateverThePlanSays) {
  StartAgent();
  datapath().Plan(0, 0);
  programs().control().attached_us = MonotonicNow() + kMinute;
  for (int i = 0; i < 3; ++i) {
    Leave();
    Arrive();
  }
  EXPECT_THAT(Doubts(), ElementsAre(true));
  EXPECT_THAT(Requests(kSideInbound), IsEmpty());
}

TEST_F(DatagramTest, AReplyFromAnotherAddressThanWasDialedIsNoCall) {
  ShellIn(kHost, "ip address add 10.9.0.33/24 dev wire");
  StartAgent();
  PretendLongAttached();
  Send(there_, "10.9.0.33", port_);
  ASSERT_EQ(recv(here_.get(), nullptr, 0, 0), 0);
  Leave();
  EXPECT_THAT(Doubts(), ElementsAre(false));
  EXPECT_THAT(Requests(kSideInbound), ElementsAre("10.9.0.1 to 10.9.0.33:8000"));
  EXPECT_THAT(Requests(kSideOutbound), IsEmpty());
  EXPECT_EQ(Count(kEventReply, kSideInbound), 1U);
}

TEST_F(DatagramTest, ACallFromPort53IsInDoubt) {
  Bind(53, kOtherPort);
  StartAgent();
  PretendLongAttached();
  Leave();
  Arrive();
  EXPECT_THAT(Doubts(), ElementsAre(true));
  EXPECT_TRUE(events_.at(0).fresh_doubt);
}

TEST_F(DatagramTest, WhatLeavesPort53AsTheAgentStartsMayAnswerAnUnseenQuery) {
  Bind(53, kOtherPort);
  StartAgent();
  programs().control().attached_us = MonotonicNow() + kMinute;
  Leave();
  Arrive();
  EXPECT_THAT(Doubts(), ElementsAre(false));
}

TEST_F(DatagramTest, TheAnswerToAMasqueradedQueryFromBeforeTheAgentIsNoCall) {
  AddNatRule("postrouting", "udp dport { 53, 123 } snat ip to 10.9.0.2:22789");
  std::list<std::pair<Descriptor, Descriptor>> asked;
  for (const auto& [port, server_port] : {std::pair(0, 123), std::pair(5353, 53)}) {
    Bind(port, server_port);
    Leave();
    asked.emplace_back(std::move(here_), std::move(there_));
  }
  StartAgent();
  PretendAttachedLately();
  for (const auto& [client, server] : asked) {
    Send(server, TestNetwork::kServerV4, 22789);
    ASSERT_EQ(recv(client.get(), nullptr, 0, 0), 0);
  }
  WatchFor(0);
  EXPECT_THAT(events_, IsEmpty());
}

TEST_F(DatagramTest, ACallThatIsRedirectedToAHighPortIsReportedOnceNoQueryCanBeOlderThanTheAgent) {
  Bind(kHighPort, kOtherPort);
  AddNatRule("prerouting", "udp dport 514 redirect to 50600");
  StartAgent();
  PretendLongAttached();
  port_ = 514;
  Arrive();
  WatchFor(0);
  EXPECT_EQ(Count(kEventUdp, kSideInbound), 1);
}

TEST_F(DatagramTest, ANameServersAnswerToALowPortIsNot) {
  Bind(53, kOtherPort);
  StartAgent();
  PretendLongAttached();
  Arrive();
  Leave();
  EXPECT_THAT(Doubts(), ElementsAre(false));
  EXPECT_EQ(Count(kEventReply, kSideInbound), 1U);
}

// Its queries seem to be for no socket. It is remembered as new, as is one that gets a dead socket's address.
TEST_F(DatagramTest, ANewNameServerBehindNatAnswers) {
  ShellIn(kHost, "ip addr add 10.76.0.1/32 dev lo");
  AddNatRule("prerouting", "ip daddr 10.9.0.2 udp dport 53 dnat ip to 10.76.0.1:53");
  StartAgent();
  PretendLongAttached();
  ripplemesh::VisitNode(kHost, [&] { here_ = Descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)); });
  port_ = 53;
  const sockaddr_in inner = {
      .sin_family = AF_INET, .sin_port = htons(port_), .sin_addr = {inet_addr("10.76.0.1")}};
  ASSERT_EQ(bind(here_.get(), reinterpret_cast<const sockaddr*>(&inner), sizeof inner), 0);
  Send(here_, TestNetwork::kClientV4, 53);
  WatchFor(0);
  events_.clear();
  Arrive();
  Leave();
  WatchFor(0);
  EXPECT_THAT(Requests(kSideOutbound), IsEmpty());
  EXPECT_EQ(Count(kEventUdp, kSideOutbound), 0U);
}

TEST_F(DatagramTest, ANameServersCallFromPort53IsInDoubt) {
  Bind(53, kOtherPort);
  StartAgent();
  PretendLongAttached();
  ripplemesh::VisitNode(kOtherHost, [&] { Send(Listen(kHighPort, SOCK_DGRAM), TestNetwork::kServerV4, 53); });
  ASSERT_EQ(recv(here_.get(), nullptr, 0, 0), 0);
  EXPECT_THAT(Doubts(), ElementsAre(false));
  events_.clear();
  Leave();
  Arrive();
  EXPECT_THAT(Doubts(), ElementsAre(true));
}

TEST_F(DatagramTest, WhatANewPortSendsToAClientIsInDoubtWhileThatWaits) {
  StartAgent();
  PretendLongAttached();
  Arrive();
  for (const bool waits : {true, false}) {
    WatchFor(0);
    events_.clear();
    ripplemesh::VisitNode(kHost, [&] {
      Send(Connect(TestNetwork::kClientV4, kOtherPort, SOCK_DGRAM), TestNetwork::kClientV4, kOtherPort);
    });
    EXPECT_THAT(Doubts(), ElementsAre(waits));
    Leave();
  }
}

TEST_F(DatagramTest, AnOldFlowFromAHighPortIsInDoubtUnlessThePlanHasThisEnd) {
  for (const uint16_t port : {Rig::kPort, uint16_t{4000}}) {
    Bind(port, kHighPort);
    StartAgent();
    datapath().Plan(0, 0);
    programs().control().attached_us = MonotonicNow() + kMinute;
    Arrive();
    Leave();
    WatchFor(2 * kSecond + 100 * kMillisecond);
    events_.clear();
    Arrive();
    Leave();
    EXPECT_THAT(Doubts(), ElementsAre(port != Rig::kPort));
  }
}

class GroupDatagramTest : public DatagramTest {
 protected:
  GroupDatagramTest() {
    StartAgent();
    PretendLongAttached();
    const int on = 1;
    CheckSystem(setsockopt(there_.get(), SOL_SOCKET, SO_BROADCAST, &on, sizeof on), "allowing broadcasts");
    Send(there_, "10.9.0.255", port_);
    CheckSystem(recv(here_.get(), nullptr, 0, 0), "receiving a broadcast");
  }
};

TEST_F(GroupDatagramTest, ALaterCallToItsSenderIsOne) {
  WatchFor(2100 * kMillisecond);
  Leave();
  Arrive();
  EXPECT_THAT(Doubts(), ElementsAre(false));
  EXPECT_THAT(Requests(kSideOutbound), ElementsAre("10.9.0.2 to 10.9.0.1:5070"));
}

TEST_F(GroupDatagramTest, WhatSeemedItsReplyIsInDoubtOnceItIsAnswered) {
  Leave();
  Arrive();
  WatchFor(0);
  EXPECT_TRUE(events_.back().doubted);
}

TEST_F(GroupDatagramTest, ItsReplyIsNoCall) {
  Leave();
  WatchFor(0);
  EXPECT_THAT(Requests(kSideOutbound), IsEmpty());
  EXPECT_EQ(Count(kEventReply, kSideInbound), 1U);
}

TEST_F(GroupDatagramTest, IsReportedAtItsServerOnlyIfASocketHasItsPort) {
  Send(there_, "10.9.0.255", port_ + 1);
  WatchFor(100 * kMillisecond);
  ASSERT_EQ(Count(kEventUdp, kSideInbound), 1U);
  const Tuple& ends = std::ranges::find(events_, kEventUdp, &Event::kind)->tuple;
  EXPECT_EQ(FromWire(ends.server).ToString(), "255.255.255.255");
  EXPECT_EQ(ends.server_port, port_);
}

TEST_F(DatagramTest, WhatMayAnswerARequestToAnotherAddressEarnsNoHolds) {
  ShellIn(kOtherHost, "ip address add 10.9.0.11/24 dev wire");
  StartAgent();
  datapath().Plan(0, 0);
  PretendLongAttached();
  Send(here_, "10.9.0.11", other_port_);
  ASSERT_EQ(recv(there_.get(), nullptr, 0, 0), 0);
  Arrive();
  WatchFor(0);
  EXPECT_THAT(Requests(kSideInbound), ElementsAre("10.9.0.1 to 10.9.0.2:8000"));
  EXPECT_EQ(datapath().instance().requests, 0U);
}

TEST_F(DatagramTest, TheNextAgentKnowsWhichEndServes) {
  RestartUnderFlow(/*serves=*/true);
  Leave();
  Arrive();
  EXPECT_THAT(Doubts(), ElementsAre(false));
  EXPECT_THAT(Requests(kSideOutbound), IsEmpty());
  EXPECT_THAT(Requests(kSideInbound), ElementsAre("10.9.0.1 to 10.9.0.2:8000"));
}

TEST_F(DatagramTest, ALateReplyDoesNotOverruleTheLastAgent) {
  RestartUnderFlow(/*serves=*/true);
  PretendAttachedLately();
  Leave();
  Arrive();
  EXPECT_THAT(Doubts(), ElementsAre(false));
  EXPECT_THAT(Requests(kSideOutbound), IsEmpty());
  EXPECT_THAT(Requests(kSideInbound), ElementsAre("10.9.0.1 to 10.9.0.2:8000"));
}

TEST_F(DatagramTest, WhatMayBeALateReplyIsInDoubtThoughTheFlowPauses) {
  Arrive();
  StartAgent();
  PretendAttachedLately();
  Leave();
  WatchFor(2 * kSecond + 100 * kMillisecond);
  PretendLongAttached();
  Leave();
  EXPECT_THAT(Doubts(), ElementsAre(true));
}

TEST_F(DatagramTest, AFlowThatMayHaveBegunWithALateArrivalComesIntoDoubtIfItLasts) {
  Arrive();
  StartAgent();
  PretendAttachedLately();
  Arrive();
  WatchFor(2 * kSecond + 100 * kMillisecond);
  events_.clear();
  Leave();
  EXPECT_THAT(Doubts(), ElementsAre(true));
}

TEST_F(DatagramTest, APortThatAResolverPicksAgainIsNotInDoubt) {
  Arrive();
  StartAgent();
  programs().control().attached_us = MonotonicNow() + kMinute;
  Arrive();
  Leave();
  for (int i = 0; i < 2; ++i) {
    WatchFor(2 * kSecond + 100 * kMillisecond);
    events_.clear();
    Arrive();
    Leave();
    EXPECT_THAT(Doubts(), ElementsAre(false));
  }
}

TEST_F(DatagramTest, DoubtOutlastsARestartOfTheService) {
  Arrive();
  StartAgent();
  PretendAttachedLately();
  Leave();
  PretendLongAttached();
  Bind(port_, other_port_);
  Arrive();
  Leave();
  EXPECT_THAT(Doubts(), ElementsAre(true));
}

TEST_F(DatagramTest, ASocketThatHasReceivedNothingCannotBeReplying) {
  StartAgent();
  PretendAttachedLately();
  Leave();
  EXPECT_THAT(Doubts(), ElementsAre(false));
  EXPECT_THAT(Requests(kSideOutbound), ElementsAre("10.9.0.2 to 10.9.0.1:5070"));
}

TEST_F(DatagramTest, AReceiverThatHasConnectedToItsSenderServes) {
  here_ = Descriptor();
  ripplemesh::VisitNode(kHost,
                        [&] { here_ = Connect(TestNetwork::kClientV4, kOtherPort, SOCK_DGRAM, port_); });
  StartAgent();
  PretendLongAttached();
  Arrive();
  EXPECT_THAT(Doubts(), ElementsAre(true));
  events_.clear();
  datapath().Plan(0, 0);
  Arrive();
  EXPECT_THAT(Doubts(), ElementsAre(false));
  EXPECT_THAT(Requests(kSideInbound), ElementsAre("10.9.0.1 to 10.9.0.2:8000"));
  EXPECT_EQ(Count(kEventDelivered, kSideInbound), 1);
}

// The kernel runs no program when it looks up a connected socket.
TEST_F(DatagramTest, OneThatIsDroppedAheadOfAConnectedReceiverIsNotDelivered) {
  here_ = Descriptor();
  ripplemesh::VisitNode(kHost,
                        [&] { here_ = Connect(TestNetwork::kClientV4, kOtherPort, SOCK_DGRAM, port_); });
  ShellIn(kHost,
          "nft 'table ip wall { chain in { type filter hook input priority 0; udp dport 8000 drop; }; }'");
  StartAgent();
  PretendLongAttached();
  datapath().Plan(0, 0);
  for (int i = 0; i < 2; ++i) Send(there_, TestNetwork::kServerV4, port_);
  ASSERT_TRUE(WatchUntil([&] { return Count(kEventRequest, kSideInbound) > 0; }));
  WatchFor(100 * kMillisecond);
  const auto deliveries = [&] {
    int sum = 0;
    for (const Event& event : events_) {
      if (event.kind == kEventDelivered) sum += event.undone != 0 ? -1 : 1;
    }
    return sum;
  };
  EXPECT_EQ(deliveries(), 0);
  ShellIn(kHost, "nft delete table ip wall");
  Arrive();
  WatchFor(0);
  EXPECT_EQ(deliveries(), 1);
}

TEST_F(DatagramTest, ADatagramThatIsRedirectedPastABoundPortIsDelivered) {
  Descriptor passed_over;
  ripplemesh::VisitNode(kHost, [&] { passed_over = Listen(514, SOCK_DGRAM); });
  StartAgent();
  PretendLongAttached();
  ShellIn(kHost,
          "nft 'table ip turn { chain in { type nat hook prerouting priority -100; "
          "udp dport 514 redirect to 8000; }; }'");
  Send(there_, TestNetwork::kServerV4, 514);
  ASSERT_EQ(recv(here_.get(), nullptr, 0, 0), 0);
  WatchFor(0);
  EXPECT_THAT(Requests(kSideInbound), ElementsAre("10.9.0.1 to 10.9.0.2:514"));
  ASSERT_EQ(Count(kEventDelivered, kSideInbound), 1);
  EXPECT_EQ(events_.back().tuple.server_port, 514);
}

TEST_F(DatagramTest, AChosenHighPortDoesNotMakeAClient) {
  Bind(kHighPort, kOtherPort);
  StartAgent();
  programs().control().attached_us = MonotonicNow() + kMinute;
  Leave();
  Arrive();
  EXPECT_THAT(Doubts(), ElementsAre(true));
}

TEST_F(DatagramTest, TheNextAgentKnowsAServerOnAHighPort) {
  Bind(kHighPort, kOtherPort);
  RestartUnderFlow(/*serves=*/true);
  Leave();
  Arrive();
  EXPECT_THAT(Doubts(), ElementsAre(false));
  EXPECT_THAT(Requests(kSideOutbound), IsEmpty());
  EXPECT_THAT(Requests(kSideInbound), ElementsAre("10.9.0.1 to 10.9.0.2:50600"));
}

TEST_F(DatagramTest, NeitherPortsNorThePlanOverruleTheLastAgent) {
  Bind(Rig::kPort, kHighPort);
  RestartUnderFlow(/*serves=*/false);
  datapath().Plan(0, 0);
  Arrive();
  Leave();
  EXPECT_THAT(Doubts(), ElementsAre(false));
  EXPECT_THAT(Requests(kSideInbound), IsEmpty());
  EXPECT_THAT(Requests(kSideOutbound), ElementsAre("10.9.0.2 to 10.9.0.1:50600"));
}

TEST_F(DatagramTest, ThePlanEndsTheDoubtAboutAClientOnAHighPort) {
  Bind(Rig::kPort, kHighPort);
  StartAgent();
  programs().control().attached_us = MonotonicNow() + kMinute;
  Leave();
  EXPECT_THAT(Doubts(), ElementsAre(true));
  events_.clear();
  datapath().Plan(0, 0);
  Leave();
  Arrive();
  EXPECT_THAT(Doubts(), ElementsAre(false));
  EXPECT_THAT(Requests(kSideInbound), ElementsAre("10.9.0.1 to 10.9.0.2:8000"));
}

TEST_F(DatagramTest, ARedirectedDatagramIsReportedAtTheDialedPortIfItPassesTheFirewall) {
  StartAgent();
  PretendLongAttached();
  ShellIn(kHost,
          "nft 'table ip turn { chain in { type nat hook prerouting priority -100; "
          "udp dport 514-515 redirect to 8000; }; "
          "chain wall { type filter hook prerouting priority -200; udp dport 515 drop; }; }'");
  // Dropped, closed, dropped and redirected.
  for (const uint16_t port : {515, 516, 515, 514}) Send(there_, TestNetwork::kServerV4, port);
  ASSERT_EQ(recv(here_.get(), nullptr, 0, 0), 0);
  WatchFor(0);
  ASSERT_EQ(events_.size(), 1U);
  EXPECT_EQ(Count(kEventUdp, kSideInbound), 1);
  EXPECT_EQ(events_[0].tuple.server_port, 514);
}

// The host has a listed address on no interface. The parameter makes it the host's.
class ListedAddressTest : public DatagramTest, public testing::WithParamInterface<const char*> {
 protected:
  static constexpr const char* kShared = "10.96.0.10";

  ListedAddressTest() {
    ShellIn(kOtherHost, "ip route add 10.96.0.10 via 10.9.0.2");
    StartAgent();
    PretendLongAttached();
    for (const uint16_t port : {port_, kHighPort})
      programs().listeners().Set(ToWire(ListenerRecord{*Address::Parse(kShared), port, true}), 1);
  }
};

TEST_P(ListedAddressTest, OnlyADeliveredDatagramIsReported) {
  Send(there_, kShared, port_);
  ShellIn(kHost, GetParam());
  ShellIn(kHost,
          "nft 'table inet wall { chain in { type filter hook input priority 0; udp dport 8000 drop; }; }'");
  Send(there_, kShared, port_);
  WatchFor(0);
  EXPECT_THAT(events_, IsEmpty());
  ShellIn(kHost, "nft delete table inet wall");
  Send(there_, kShared, port_);
  ASSERT_EQ(recv(here_.get(), nullptr, 0, 0), 0);
  WatchFor(0);
  ASSERT_EQ(Count(kEventUdp, kSideInbound), 1);
  EXPECT_EQ(FromWire(events_[0].tuple.server).ToString(), kShared);
}

TEST_P(ListedAddressTest, TheFirstAnswerIsNoCall) {
  ShellIn(kHost, GetParam());
  Send(there_, kShared, port_);
  ASSERT_EQ(recv(here_.get(), nullptr, 0, 0), 0);
  Leave();
  WatchFor(0);
  EXPECT_EQ(Count(kEventUdp, kSideInbound), 1);
  EXPECT_THAT(Requests(kSideOutbound), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(
    ByRouteOrRule, ListedAddressTest,
    testing::Values("ip route add local 10.96.0.10 dev lo",
                    "nft 'table ip turn { chain in { type nat hook prerouting priority -100; "
                    "ip daddr 10.96.0.10 redirect; }; }'"));

using LocalRouteTest = ListedAddressTest;

TEST_F(LocalRouteTest, ADatagramForAClosedPortIsNotReported) {
  ShellIn(kHost, "ip route add local 10.96.0.10 dev lo");
  Send(there_, kShared, kHighPort);
  WatchFor(0);
  EXPECT_THAT(events_, IsEmpty());
}

TEST_F(DatagramTest, OnlyWhatPassesTheFirewallIsDelivered) {
  StartAgent();
  PretendLongAttached();
  ShellIn(kHost,
          "nft 'table inet wall { chain in { type filter hook input priority 0; udp dport 8000 drop; }; }'");
  Send(there_, TestNetwork::kServerV4, Rig::kPort);
  ASSERT_TRUE(WatchUntil([&] { return Count(kEventRequest, kSideInbound) == 1; }));
  EXPECT_EQ(Count(kEventDelivered, kSideInbound), 0);
  ShellIn(kHost, "nft delete table inet wall");
  Arrive();
  WatchFor(0);
  EXPECT_EQ(Count(kEventDelivered, kSideInbound), 1);
}

void SetOffload(const std::string& host, uint32_t command, uint32_t on) {
  ripplemesh::VisitNode(host, [&] {
    ethtool_value value = {command, on};
    ifreq request = {.ifr_ifrn = {"wire"}};
    request.ifr_data = reinterpret_cast<char*>(&value);
    ASSERT_EQ(ioctl(Listen(0, SOCK_DGRAM).get(), SIOCETHTOOL, &request), 0);
  });
}

// With UDP_GRO on any socket, as with a tunnel, GRO looks up each datagram's socket ahead of the firewall.
TEST_F(DatagramTest, GrosLookupForTheNextIsNoDeliveryOfADroppedOne) {
  const int on = 1;
  ASSERT_EQ(setsockopt(here_.get(), SOL_UDP, UDP_GRO, &on, sizeof on), 0);
  SetOffload(kOtherHost, ETHTOOL_STSO, 0);
  SetOffload(kHost, ETHTOOL_SGRO, 1);
  StartAgent();
  PretendLongAttached();
  ShellIn(kHost,
          "nft 'table inet wall { chain in { type filter hook input priority 0; udp dport 8000 drop; }; }'");
  for (size_t sent = 1; sent <= 20; ++sent) {
    Send(there_, TestNetwork::kServerV4, Rig::kPort);
    SleepFor(kMillisecond);
  }
  ASSERT_TRUE(WatchUntil([&] { return Count(kEventRequest, kSideInbound) == 20; }));
  EXPECT_EQ(Count(kEventDelivered, kSideInbound), 0);
  ShellIn(kHost, "nft delete table inet wall");
  Arrive();
  EXPECT_TRUE(WatchUntil([&] { return Count(kEventDelivered, kSideInbound) > 0; }));
}

// The kernel takes a whole batch past the ingress hook before the first of it meets the firewall.
TEST_F(DatagramTest, TheLookupOfAnotherInItsBatchIsNoDeliveryOfADroppedOne) {
  SetOffload(kOtherHost, ETHTOOL_STSO, 0);
  SetOffload(kHost, ETHTOOL_SGRO, 1);
  StartAgent();
  PretendLongAttached();
  ShellIn(kHost,
          "nft 'table ip turn { chain in { type nat hook prerouting priority -100; "
          "udp dport 514 redirect to 8000; }; }; "
          "table ip wall { chain in { type filter hook input priority 0; udp dport 8000 drop; }; }'");
  // They wait for the neighbour's address, and then leave together.
  ShellIn(kHost, "ip link set wire arp off");
  ShellIn(kOtherHost, "ip neighbour flush dev wire nud all");
  for (const uint16_t port : {516, 514}) Send(there_, TestNetwork::kServerV4, port);
  ShellIn(kHost, "ip link set wire arp on");
  Send(here_, TestNetwork::kClientV4, kHighPort);
  const auto deliveries = [&] {
    int sum = 0;
    for (const Event& event : events_) {
      if (event.kind == kEventUdp && event.tuple.server_port == 514) sum += event.undone != 0 ? -1 : 1;
    }
    return sum;
  };
  WatchFor(100 * kMillisecond);
  ASSERT_EQ(deliveries(), 0);
  ShellIn(kHost, "nft delete table ip wall");
  Send(there_, TestNetwork::kServerV4, 514);
  EXPECT_TRUE(WatchUntil([&] { return deliveries() == 1; }));
}

}  // namespace
}  // namespace ripplemap

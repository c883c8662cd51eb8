#include <arpa/inet.h>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/kernel_clocks.h"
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

  DatagramTest() {
    ripplemesh::VisitNode(kHost, [&] { here_ = Listen(Rig::kPort, SOCK_DGRAM); });
    ripplemesh::VisitNode(kOtherHost, [&] { there_ = Listen(kOtherPort, SOCK_DGRAM); });
  }

  static void Send(const Descriptor& from, const char* address, uint16_t port) {
    const sockaddr_in to = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(address)}};
    ASSERT_EQ(sendto(from.get(), "ping", 4, 0, reinterpret_cast<const sockaddr*>(&to), sizeof to), 4);
  }
  void Leave() {
    Send(here_, TestNetwork::kClientV4, kOtherPort);
    ASSERT_EQ(recv(there_.get(), nullptr, 0, 0), 0);
  }
  void Arrive() {
    Send(there_, TestNetwork::kServerV4, Rig::kPort);
    ASSERT_EQ(recv(here_.get(), nullptr, 0, 0), 0);
  }
  void PretendLongAttached() { programs().control().attached_us = MonotonicNow() - kMinute; }
  std::set<bool> Doubts() {
    WatchFor(0);
    std::set<bool> doubts;
    for (const Event& event : events_) doubts.insert(event.doubted != 0);
    return doubts;
  }

  Descriptor here_;
  Descriptor there_;
};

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

TEST_F(DatagramTest, TheNextAgentKnowsWhichEndServes) {
  StartAgent();
  PretendLongAttached();
  Arrive();
  WatchFor(2 * kSecond);
  Leave();
  StartAgent();
  events_.clear();
  Leave();
  Arrive();
  EXPECT_THAT(Doubts(), ElementsAre(false));
  EXPECT_THAT(Requests(kSideOutbound), IsEmpty());
  EXPECT_THAT(Requests(kSideInbound), ElementsAre("10.9.0.1 to 10.9.0.2:8000"));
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

}  // namespace
}  // namespace ripplemap

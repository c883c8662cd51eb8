#include <fstream>

#include "mesh/lab/sandbox.h"
#include "roles/agent/kernel/capture_check.h"
#include "roles/agent/kernel/open_connections.h"
#include "roles/agent/owners/container_routes.h"
#include "tests/agent/rig/rig.h"
#include "tests/agent/rig/sockets.h"
#include "tests/owners/fixture.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ContainerTest : public OwnersTest {
 protected:
  ContainerTest() {
    AddContainer("box", "172.17.0.2");
    AddNatRule("postrouting", "ip saddr 172.17.0.0/16 oifname wire masquerade");
    Publish(8080, "172.17.0.2:80");
  }

  static void Publish(uint16_t port, const std::string& socket) {
    AddNatRule("prerouting",
               fmt::format("fib daddr type local meta l4proto {{ tcp, udp }} th dport {} dnat ip to {}", port,
                           socket));
  }

  static pb::HostPlan PlanFor(const std::string& address, uint16_t port) {
    pb::HostPlan plan = Rig::Plan(32768, 0);
    pb::InstancePlan::Socket& socket = *plan.mutable_instances(0)->mutable_listeners(0);
    socket.set_address(address);
    socket.set_port(port);
    return plan;
  }

  const OwnerRecord* ServerOn(uint16_t port) {
    return owners().Server(*Address::Parse(TestNetwork::kServerV4), port, false);
  }

  bool AwaitReplies(Side side) {
    return WatchUntil([&] { return Count(kEventReply, side) >= 5; });
  }
};

TEST_F(ContainerTest, AMasqueradedCallHasItsOwnerAndTheHostsAddress) {
  Start("box", "named front service 80 7001");
  ASSERT_TRUE(IsCalledBy(7001, "python3:80"));
  EXPECT_EQ(LastCallerOf(7001)->container, "front");
  EXPECT_THAT(LastCallerOf(7001)->listeners, ElementsAre(ListenerRecord{*Address::Parse("172.17.0.2"), 80}));
  EXPECT_THAT(Requests(kSideOutbound), ElementsAre("10.9.0.2 to 10.9.0.1:7001"));
  EXPECT_THAT(Requests(kSideInbound), IsEmpty());
}

TEST_F(ContainerTest, ARequestForAPublishedPortIsRecordedOnceUnderThatName) {
  Start(kHost, "hold_port 8080");
  Start("box", "service 80 7001");
  ASSERT_TRUE(IsCalledBy(7001, "python3:80"));
  EXPECT_EQ(Start(kOtherHost, "ask_times 20 8080 10.9.0.2").Wait(kMinute), 0);
  ASSERT_TRUE(WatchUntil([&] { return ServerOn(8080) == owners().Caller(calls_[7001].back()); }));
  EXPECT_THAT(Requests(kSideInbound), ElementsAre("10.9.0.1 to 10.9.0.2:8080"));
  EXPECT_EQ(Count(kEventRequest, kSideInbound), 20);
  EXPECT_EQ(Count(kEventStart, kSideInbound), 1);
  EXPECT_EQ(Describe(ServerOn(8080)), "python3:80,8080");
  EXPECT_EQ(ServerOn(80), nullptr);
}

TEST_F(ContainerTest, AnUnlistedPublishedPortIsRecordedAsItWasDialed) {
  AddNatRule("output", "fib daddr type local tcp dport 8080 dnat ip to 172.17.0.2:80");
  Start("box", "echo 80");
  ShellIn("box", "until ss -Hltn | grep -q :80; do sleep 0.02; done");
  StartAgent();
  EXPECT_EQ(Start(kHost, "ask_times 1 8080 172.17.0.1").Wait(kMinute), 0);
  WatchFor(0);
  events_.clear();
  EXPECT_EQ(Start(kOtherHost, "ask_times 1 8080 10.9.0.2").Wait(kMinute), 0);
  WatchFor(0);
  EXPECT_THAT(Requests(kSideInbound), ElementsAre("10.9.0.1 to 10.9.0.2:8080"));
}

TEST_F(ContainerTest, AMasqueradedCallToANeighbourHasItsOwnAddressAtBothEnds) {
  AddContainer("caller", "172.17.0.3");
  AddNatRule("postrouting", "ip saddr 172.17.0.0/16 ip daddr 172.17.0.2 masquerade");
  Start("box", "echo 80");
  ShellIn("box", "until ss -Hltn | grep -q :80; do sleep 0.02; done");
  StartAgent();
  EXPECT_EQ(Start("caller", "ask_times 5 8080 10.9.0.2").Wait(kMinute), 0);
  WatchFor(0);
  for (const Side side : {kSideOutbound, kSideInbound})
    EXPECT_THAT(Requests(side), ElementsAre("172.17.0.3 to 10.9.0.2:8080"));
}

TEST_F(ContainerTest, ADatagramForAPublishedPortIsRecordedOnce) {
  Start(kHost, "hold_port 8080");
  Start("box", "udp_echo 80");
  ShellIn(kHost, "until ss -Hlun | grep -q :8080; do sleep 0.02; done");
  ShellIn("box", "until ss -Hlun | grep -q :80; do sleep 0.02; done");
  StartAgent();
  EXPECT_EQ(Start(kOtherHost, "ask_udp 8080 10.9.0.2").Wait(kMinute), 0);
  WatchFor(0);
  EXPECT_THAT(Requests(kSideInbound), ElementsAre("10.9.0.1 to 10.9.0.2:8080"));
  EXPECT_EQ(Count(kEventRequest, kSideInbound), 1);
  EXPECT_EQ(Count(kEventReply, kSideInbound), 1);
}

TEST_F(ContainerTest, AUdpFlowThatWasFirstSeenAtAReplyIsTurnedAround) {
  Descriptor server;
  Descriptor client;
  ripplemesh::VisitNode("box", [&] { server = Listen(80, SOCK_DGRAM); });
  ripplemesh::VisitNode(kOtherHost, [&] { client = Connect(TestNetwork::kServerV4, 8080, SOCK_DGRAM); });
  sockaddr_storage asker{};
  socklen_t bytes = sizeof asker;
  auto* address = reinterpret_cast<sockaddr*>(&asker);
  const auto ask = [&] {
    ASSERT_EQ(send(client.get(), "ping", 4, 0), 4);
    ASSERT_EQ(recvfrom(server.get(), nullptr, 0, 0, address, &bytes), 0);
  };
  ask();
  StartAgent();
  ASSERT_EQ(sendto(server.get(), "ok", 2, 0, address, bytes), 2);
  ask();
  WatchFor(0);
  EXPECT_THAT(Requests(kSideInbound), ElementsAre("10.9.0.1 to 10.9.0.2:8080"));
}

TEST_F(ContainerTest, AContainerThatIsCataloguedByItsOwnAddressKeepsIt) {
  StartAgent();
  translations().SetPlan(PlanFor("172.17.0.2", 80));
  Start("box", "echo 80");
  Start(kOtherHost, "keep_calling 8080 10.9.0.2");
  ASSERT_TRUE(AwaitReplies(kSideInbound));
  EXPECT_THAT(Requests(kSideInbound), ElementsAre("10.9.0.1 to 172.17.0.2:80"));
}

TEST_F(ContainerTest, CallsToAClusterIpNameTheRealServer) {
  ShellIn(kHost, "ip route add default via 10.9.0.1");
  AddNatRule("prerouting", "ip daddr 10.96.0.10 tcp dport 80 dnat ip to 10.9.0.1:7001");
  AddNatRule("output", "ip daddr 10.96.0.10 tcp dport 80 dnat ip to 10.9.0.1:7002");
  Start("box", "pooled 81 80 10.96.0.10");
  Start(kHost, "pooled 8001 80 10.96.0.10");
  ShellIn(kOtherHost, "until [ $(ss -Htn state established | wc -l) = 2 ]; do sleep 0.02; done");
  EXPECT_TRUE(IsCalledBy(7001, "python3:81"));
  EXPECT_TRUE(IsCalledBy(7002, "python3:8001"));
  EXPECT_THAT(Requests(kSideOutbound), ElementsAre("10.9.0.2 to 10.9.0.1:7001", "10.9.0.2 to 10.9.0.1:7002"));

  OpenConnections open;
  ripplemesh::VisitNode(kHost, [&] { open = ListOpenConnections(); });
  translations().Rename(open);
  ASSERT_EQ(open.size(), 1);
  EXPECT_EQ(open.begin()->second.ends.server_port, 7002);
}

TEST_F(ContainerTest, ACallWhoseReplyIsSeenFirstNamesTheRealServer) {
  AddNatRule("prerouting", "ip daddr 10.96.0.10 tcp dport 80 dnat ip to 10.9.0.1:7010");
  Descriptor listener;
  Descriptor client;
  ripplemesh::VisitNode(kOtherHost, [&] { listener = Listen(7010, SOCK_STREAM); });
  ripplemesh::VisitNode("box", [&] { client = Connect("10.96.0.10", 80, SOCK_STREAM); });
  const Descriptor server(CheckSystem(accept(listener.get(), nullptr, nullptr), "accept"));
  // So that not even an ACK leaves the host.
  ShellIn(
      kHost,
      "nft 'table inet mute { chain c { type filter hook forward priority 0; iifname docker0 drop; }; }'");
  StartAgent();
  programs().control().attached_us = -kHour;  // past the replies to earlier requests
  ASSERT_EQ(send(server.get(), "news", 4, 0), 4);
  ASSERT_TRUE(WatchUntil([&] { return Count(kEventReply, kSideOutbound) != 0; }));
  for (const Event& event : events_) EXPECT_EQ(event.tuple.server_port, 7010);
}

TEST_F(ContainerTest, ADatagramThatWaitsForItsNextHopNamesTheRealServer) {
  AddNatRule("prerouting", "ip daddr 10.96.0.10 udp dport 53 dnat ip to 10.9.0.77:7010");
  ShellIn(kHost, "cd /proc/sys/net/ipv4/neigh/wire && echo 1000 >mcast_solicit && echo 20 >retrans_time_ms");
  ShellIn(TestNetwork::kClient, "ip address add 10.9.0.77/24 dev wire");
  // The agent waits for under a second, and on a busy machine `ip` can take longer than that.
  const auto ignore_arp = [](const char* mode) {
    ripplemesh::VisitNode(TestNetwork::kClient,
                          [&] { std::ofstream("/proc/sys/net/ipv4/conf/wire/arp_ignore") << mode; });
  };
  ignore_arp("8");
  StartAgent();
  ripplemesh::VisitNode(
      "box", [] { EXPECT_EQ(send(Connect("10.96.0.10", 53, SOCK_DGRAM).get(), "ping", 4, 0), 4); });
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  ReadEvents();
  ASSERT_THAT(Requests(kSideOutbound), ElementsAre());
  ignore_arp("0");
  ASSERT_TRUE(WatchUntil([&] { return !events_.empty(); }));
  EXPECT_THAT(Requests(kSideOutbound), ElementsAre("10.9.0.2 to 10.9.0.77:7010"));
}

TEST_F(ContainerTest, ACallThatIsReadAfterItsPortWasReusedKeepsItsOwnServer) {
  AddNatRule(
      "prerouting",
      "ip daddr 10.96.0.10 tcp dport 80 dnat ip to 10.9.0.1 : numgen inc mod 2 map { 0 : 7001, 1 : 7002 }");
  StartAgent();
  EXPECT_EQ(Start("box", "call_from_one_port 2 80 10.96.0.10").Wait(kMinute), 0);
  WatchFor(0);
  EXPECT_THAT(Requests(kSideOutbound), ElementsAre("10.9.0.2 to 10.9.0.1:7001", "10.9.0.2 to 10.9.0.1:7002"));
}

TEST_F(ContainerTest, ACallBetweenContainersHasBothEnds) {
  AddContainer("next", "172.17.0.3");
  Start("box", "echo 80");
  Start("next", "service 80 80 0.0.0.0 172.17.0.2");
  ASSERT_TRUE(IsCalledBy(80, "python3:80"));
  EXPECT_THAT(LastCallerOf(80)->listeners, ElementsAre(ListenerRecord{*Address::Parse("172.17.0.3"), 80}));
  EXPECT_THAT(Requests(kSideOutbound), ElementsAre("172.17.0.3 to 172.17.0.2:80"));
  EXPECT_THAT(Requests(kSideInbound), ElementsAre("172.17.0.3 to 172.17.0.2:80"));
}

TEST_F(ContainerTest, CallsBetweenTheHostAndItsContainersHaveBothEnds) {
  AddContainer("pod", "172.17.5.5", /*bridged=*/false);
  for (const auto& [node, address] :
       {std::pair("box", "172.17.0.2"), {"pod", "172.17.5.5"}, {kHost, "10.9.0.2"}}) {
    Start(node, "echo 90");
    ShellIn(node, "until ss -Hltn | grep -q :90; do sleep 0.02; done");
  }
  StartAgent();
  for (const auto& [node, address] :
       {std::pair(kHost, "172.17.0.2"), {kHost, "172.17.5.5"}, {"box", "10.9.0.2"}, {"pod", "10.9.0.2"}}) {
    events_.clear();
    EXPECT_EQ(Start(node, fmt::format("ask_times 10 90 {}", address)).Wait(kMinute), 0);
    WatchFor(0);
    for (const Side side : {kSideOutbound, kSideInbound}) {
      EXPECT_EQ(Count(kEventRequest, side), 10) << node << " to " << address;
      EXPECT_EQ(Count(kEventReply, side), 10) << node << " to " << address;
    }
  }
}

TEST_F(ContainerTest, HoldsRequestsForAPublishedPortOnce) {
  Start(kHost, "hold_port 8080");
  Start("box", "echo 80");
  StartAgent();
  translations().SetPlan(PlanFor("10.9.0.2", 8080));
  Process& first = Start(kOtherHost, "keep_calling 8080 10.9.0.2");
  ASSERT_TRUE(AwaitReplies(kSideInbound));
  first.Stop();
  ASSERT_TRUE(translations().TakeChange());
  datapath().Plan(translations().ForKernel());
  datapath().Earn(1000);
  EXPECT_EQ(Start(kOtherHost, "ask_times 500 8080 10.9.0.2").Wait(kMinute), 0);
  WatchFor(0);
  const InstanceState instance = datapath().instance();
  EXPECT_LE(instance.requests, 500);
  EXPECT_GE(instance.holds, 1);
  EXPECT_EQ(std::ranges::count(events_, kEventRelease, &Event::kind), instance.holds);
}

TEST_F(ContainerTest, AReusedAddressDoesNotKeepItsOldPublishedPort) {
  Process& old_server = Start("box", "echo 80");
  Process& old_client = Start(kOtherHost, "keep_calling 8080 10.9.0.2");
  ASSERT_TRUE(AwaitReplies(kSideInbound));
  old_client.Stop();
  old_server.Stop();
  WatchFor(0);
  RemoveContainer("box");
  AddContainer("next", "172.17.0.2");
  ShellIn(kHost, "ip neighbour flush all");
  Publish(8081, "172.17.0.2:80");
  events_.clear();
  Start("next", "service 80 7001");
  Start(kOtherHost, "keep_calling 8081 10.9.0.2");
  ASSERT_TRUE(AwaitReplies(kSideInbound));
  EXPECT_THAT(Requests(kSideInbound), ElementsAre("10.9.0.1 to 10.9.0.2:8081"));
  EXPECT_TRUE(IsCalledBy(7001, "python3:80,8081"));
}

TEST_F(ContainerTest, ACallThatIsReadAfterItsTranslationWasForgottenIsInDoubt) {
  AddNatRule("prerouting",
             "ip daddr 10.96.0.10 tcp dport 80 dnat ip to 10.9.0.1 : numgen inc mod 3 map { 0 : 7001, 1 : "
             "7002, 2 : 7003 }");
  StartAgent();
  EXPECT_EQ(Start("box", "call_from_one_port 3 80 10.96.0.10").Wait(kMinute), 0);
  WatchFor(0);
  const uint64_t stored = programs().counters().translations;
  EXPECT_TRUE(translations().TakeDoubt(stored));
  EXPECT_FALSE(translations().TakeDoubt(stored));
  EXPECT_TRUE(translations().TakeDoubt(stored + kMaxTranslations));
  EXPECT_EQ(calls_[7002].size(), 1);
}

TEST_F(ContainerTest, ATranslationEndsWithItsConnection) {
  for (const char* hook : {"prerouting", "output"})
    AddNatRule(hook, "meta l4proto { tcp, udp } th dport 7001 dnat ip to 10.9.0.1:7002");
  StartAgent();
  const auto call = [&] {
    events_.clear();
    EXPECT_EQ(Start(kHost, "call_from_one_port 1 7001 10.9.0.1").Wait(kMinute), 0);
    EXPECT_EQ(Start("box", "call_from_one_port 1 7001 10.9.0.1").Wait(kMinute), 0);
    EXPECT_EQ(Start("box", "send_udp 7001 10.9.0.1").Wait(kMinute), 0);
    WatchFor(200 * kMillisecond);
    std::set<uint16_t> ports;
    for (const Event& event : events_) {
      if (event.kind == kEventRequest) ports.insert(event.tuple.server_port);
    }
    EXPECT_EQ(Count(kEventRequest, kSideOutbound), 3);
    return ports;
  };
  EXPECT_THAT(call(), ElementsAre(7002));
  ShellIn(kHost,
          "nft 'flush ruleset; table ip raw { chain in { type filter hook prerouting priority raw; notrack; "
          "}; }'");
  ShellIn(kOtherHost, "ip route add 172.17.0.0/16 via 10.9.0.2");
  EXPECT_THAT(call(), ElementsAre(7001));
}

TEST_F(ContainerTest, AnEndedContainerDoesNotGetThePortOfTheNextAtItsAddress) {
  Process& old_server = Start("box", "service 80 7001");
  Process& old_client = Start(kOtherHost, "keep_calling 8080 10.9.0.2");
  ASSERT_TRUE(IsCalledBy(7001, "python3:80,8080"));
  old_client.Stop();
  old_server.Stop();
  RemoveContainer("box");
  AddContainer("next", "172.17.0.2");
  ShellIn(kHost, "ip neighbour flush all");
  Publish(8081, "172.17.0.2:80");
  Start("next", "service 80 7002");
  Start(kOtherHost, "keep_calling 8081 10.9.0.2");
  ASSERT_TRUE(IsCalledBy(7002, "python3:80,8081"));
  WatchFor(kSecond);
  EXPECT_THAT(CallersOf(7001), testing::Each(testing::Not(testing::HasSubstr("8081"))));
}

TEST_F(ContainerTest, ACallThatTheBridgeTranslatesBackIsOneFlow) {
  ShellIn(kHost, "echo 1 >/proc/sys/net/bridge/bridge-nf-call-iptables && ip route add default via 10.9.0.1");
  AddNatRule("output", "ip daddr 10.96.0.5 tcp dport 80 dnat ip to 172.17.0.2");
  AddNatRule("postrouting", "ct original ip daddr 10.96.0.5 masquerade");
  Start("box", "echo 80");
  ShellIn("box", "until ss -Hltn | grep -q :80; do sleep 0.02; done");
  StartAgent();
  CaptureCheck check(programs(), interfaces());
  ripplemesh::VisitNode(kHost, [&] { check.Run(); });
  EXPECT_EQ(Start(kHost, "ask_times 10 80 10.96.0.5").Wait(kMinute), 0);
  WatchFor(0);
  ripplemesh::VisitNode(kHost, [&] { EXPECT_NO_THROW(check.Run()); });
  EXPECT_EQ(Count(kEventReply, kSideOutbound), 10);
  EXPECT_THAT(Requests(kSideOutbound), ElementsAre("172.17.0.1 to 172.17.0.2:80"));
}

TEST_F(ContainerTest, AnIdleConnectionToAContainerIsKnownToStayOnTheHost) {
  AddContainer("pod", "172.17.5.5", /*bridged=*/false);
  StartAgent();
  OpenConnections open;
  for (const char* server : {"172.17.0.2", "172.17.5.5", "10.9.0.1", "fd09::1", "198.51.100.1"})
    open.emplace(open.size(), OpenConnection{.ends = {.server = *Address::Parse(server)}});
  ripplemesh::VisitNode(kHost, [&] { MarkCallsToContainers(interfaces().WaysToContainers(), open); });
  for (const auto& [place, connection] : open)
    EXPECT_EQ(connection.direction, place < 2 ? Direction::kLocal : Direction::kOutbound) << place;
}

}  // namespace
}  // namespace ripplemap

// Real TCP connections through the real delay line, on every kind of interface.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <net/if.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <thread>

#include "mesh/audit/capture.h"
#include "mesh/audit/wire_audit.h"
#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/packed_addresses.h"
#include "plumbing/base/process.h"
#include "roles/agent/kernel/hold_watchdog.h"
#include "tests/agent/rig/bare_datapath.h"
#include "tests/agent/rig/cpu_limit.h"
#include "tests/agent/rig/rig.h"
#include "tests/agent/rig/sockets.h"

namespace ripplemap {
namespace {

using ripplemesh::VisitNode;
using Wire = TestNetwork::Wire;

constexpr int kOrdinaryMtu = 1500;
constexpr int kLargeMtu = 60000;

void SetMtu(int mtu) {
  for (const char* node : {TestNetwork::kServer, TestNetwork::kClient}) {
    ShellIn(node, fmt::format("ip link set wire mtu {}", mtu));
  }
}

struct Path {
  const char* name;
  Wire wire;
  const char* from_node;
  const char* address;
  bool filter_hooks = false;
  int mtu = kOrdinaryMtu;
};

class TrafficTest : public testing::TestWithParam<Path> {
 protected:
  TrafficTest() : network_(GetParam().wire) {
    VisitNode(TestNetwork::kServer, [&] { service_.emplace(Rig::kPort); });
    SetMtu(GetParam().mtu);
    // A thread relays this wire, and Linux now and then sends a tail-loss probe on it with nothing held. A
    // lost or reordered packet is still resent, and the other wires show whether a hold draws a probe.
    if (GetParam().wire == Wire::kTun) {
      ShellIn(TestNetwork::kServer, "echo 0 >/proc/sys/net/ipv4/tcp_early_retrans");
    }
    // A firewall that lets in only what belongs to a connection, or opens one.
    ShellIn(
        TestNetwork::kServer,
        "nft 'table inet f { chain c { type filter hook input priority 0; policy drop; "
        "ct state established accept; tcp flags syn ct state new accept; meta l4proto icmpv6 accept; }; }'");
  }

  CpuLimit one_cpu_{1};
  TestNetwork network_;
  std::optional<LoadServer> service_;
};

void AwaitCount(const std::function<uint64_t()>& count, uint64_t enough) {
  const Micros deadline = SystemClock().Steady() + 30 * kSecond;
  while (count() < enough && SystemClock().Steady() < deadline) SleepFor(10 * kMillisecond);
  EXPECT_GE(count(), enough);
}

struct Findings {
  LoadClient::Totals totals;
  std::map<std::pair<int, int>, uint64_t> events;  // by kind and side
  std::map<int, uint64_t> marks;                   // by kind
  std::set<int> lengths;
};

Findings RunUntilHeld(const Path& route, Sensor sensor, std::vector<Answer> answers) {
  if (route.mtu > kOrdinaryMtu) answers.resize(2);  // the short ones; the others have a test of their own
  constexpr uint64_t kHolds = 12;
  const FilterHooks filters;
  BareDatapath path({.sensor = sensor, .hooks = route.filter_hooks ? filters : BestHooks()});
  path.Plan(0, 0);
  path.Earn(1000000);
  const auto load = StartLoad(route.from_node, {route.address, Rig::kPort, 1500, answers});
  // A request would take each credit before a reply could.
  for (const bool replies : {false, true}) {
    path.Plan(replies ? 0 : 20000, replies ? 20000 : 0);
    AwaitCount([&] { return path.instance().holds; }, path.instance().holds + kHolds);
  }
  Findings found{.totals = load->Finish()};
  for (const Event& event : path.Events()) {
    ++found.events[{event.kind, event.side}];
    if (event.marked != 0) ++found.marks[event.kind];
    if (event.kind != kEventRelease) continue;
    found.lengths.insert(event.hold_us);
    EXPECT_GT(event.detail, event.hold_us - 10U);
  }
  EXPECT_EQ(found.totals.failed, 0U);
  EXPECT_EQ((found.events[{kEventRelease, 0}]), path.instance().holds);
  EXPECT_GT(found.lengths.size(), 1U);
  EXPECT_EQ(path.programs().counters().failed_holds, 0U);
  for (const char* node : {TestNetwork::kServer, TestNetwork::kClient}) {
    EXPECT_EQ(ShellIn(node, "awk '/^Tcp: [0-9]/ { printf $13 }' /proc/net/snmp"), "0")
        << "retransmissions on " << node << ":\n"
        << ShellIn(node, "nstat -as");
  }
  return found;
}

TEST_P(TrafficTest, RecordsEachConnectionOnceAndHoldsWithoutHarm) {
  Findings found = RunUntilHeld(GetParam(), Sensor::kConnections, kOneShotAnswers);
  EXPECT_EQ((found.events[{kEventStart, kSideInbound}] + found.events[{kEventStart, kSideLocal}]),
            found.totals.answered);
  EXPECT_GT(found.marks[kEventStart], 0U);
  EXPECT_GT(found.marks[kEventFirstReply], 0U);
}

TEST_P(TrafficTest, RecordsEachRequestOnceAndHoldsWithoutHarm) {
  Findings found = RunUntilHeld(GetParam(), Sensor::kOwners, kKeepAliveAnswers);
  const bool local = GetParam().from_node == std::string(TestNetwork::kServer);
  EXPECT_EQ((found.events[{kEventRequest, kSideInbound}]), found.totals.answered);
  EXPECT_EQ((found.events[{kEventRequest, kSideOutbound}]), local ? found.totals.answered : 0);
  EXPECT_GE((found.events[{kEventReply, kSideInbound}]), found.totals.answered);
  EXPECT_GT(found.marks[kEventRequest], 0U);
  EXPECT_GT(found.marks[kEventReply], 0U);
}

constexpr const char* kClient = TestNetwork::kClient;
constexpr const char* kServer = TestNetwork::kServer;
INSTANTIATE_TEST_SUITE_P(
    Agent, TrafficTest,
    testing::Values(Path{"Ethernet", Wire::kEthernet, kClient, TestNetwork::kServerV4},
                    Path{"EthernetV6", Wire::kEthernet, kClient, TestNetwork::kServerV6},
                    Path{"Tun", Wire::kTun, kClient, TestNetwork::kServerV4},
                    Path{"TunV6", Wire::kTun, kClient, TestNetwork::kServerV6},
                    Path{"Loopback", Wire::kEthernet, kServer, "127.0.0.1"},
                    Path{"LoopbackV6", Wire::kEthernet, kServer, "::1"},
                    Path{"OwnAddress", Wire::kEthernet, kServer, TestNetwork::kServerV4},
                    Path{"OwnAddressV6", Wire::kEthernet, kServer, TestNetwork::kServerV6},
                    Path{"Filters", Wire::kEthernet, kClient, TestNetwork::kServerV4, true},
                    Path{"LargeTun", Wire::kTun, kClient, TestNetwork::kServerV4, false, kLargeMtu}),
    [](const auto& test) { return test.param.name; });

TEST(LargeTunTest, RepliesThatCannotEnterTheLineGetNoTrial) {
  const TestNetwork network(Wire::kTun);
  SetMtu(kLargeMtu);
  std::optional<LoadServer> service;
  VisitNode(kServer, [&] { service.emplace(Rig::kPort); });
  BareDatapath path;
  path.Plan(0, 0);
  const auto load =
      StartLoad(kClient, {TestNetwork::kServerV4, Rig::kPort, 600, {Answer::kShort, Answer::kLong}});
  AwaitCount([&] { return path.instance().requests; }, 100);
  path.Plan(0, 32768);
  path.Earn(1000000);
  AwaitCount([&] { return path.instance().requests; }, 300);
  EXPECT_EQ(load->Finish().failed, 0U);
  EXPECT_EQ(path.instance().trials, 0U);
}

TEST(DelayLineTest, TimesAProbeAndGivesNoDelayAsAPlacebo) {
  const TestNetwork network;
  BareDatapath path;
  const auto shortest_wait = [&] {
    uint32_t shortest = kSecond;
    for (int probe = 0; probe < 10; ++probe) {
      VisitNode(kServer, [&] { path.programs().SendProbe(); });
      std::vector<Event> events;
      while ((events = path.Events()).empty()) SleepFor(kMillisecond);
      shortest = std::min(shortest, events[0].detail);
    }
    return shortest;
  };
  EXPECT_NEAR(shortest_wait(), kProbeUs + 240, 250);
  ShellIn(kServer, "tc qdisc replace dev rmap-line root pfifo");
  EXPECT_LT(shortest_wait(), 100U);
}

// Each connection opens with a burst of more bytes than the budget has.
TEST(DelayLineTest, AFollowerThatIsNotPaidForEndsTheHoldAndLosesNothing) {
  constexpr size_t kWrites = 40;
  const CpuLimit one_cpu(1);
  const TestNetwork network;
  Descriptor listener;
  VisitNode(kServer, [&] { listener = Listen(Rig::kPort); });
  BareDatapath path;
  path.Plan(32768, 0);
  uint32_t shortest = kSecond;
  for (int round = 0; round < 200 && shortest >= kShortestHoldUs / 2; ++round) {
    path.Earn(50);
    VisitNode(kClient, [&] {
      const Descriptor client = Connect(TestNetwork::kServerV4, Rig::kPort);
      const Descriptor server(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
      const int on = 1;
      setsockopt(client.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
      std::string bytes(kWrites * 1000, 'a');
      for (size_t i = 0; i < kWrites; ++i) ASSERT_EQ(send(client.get(), bytes.data(), 1000, 0), 1000);
      EXPECT_EQ(recv(server.get(), bytes.data(), bytes.size(), MSG_WAITALL), std::ssize(bytes));
    });
    const Budget budget = path.instance().account.bytes;
    EXPECT_TRUE(BudgetCountsCover(budget.in_window, kBudgetMaxPpm, 0));
    for (const Event& event : path.Events()) {
      if (event.kind == kEventRelease) shortest = std::min(shortest, event.detail);
    }
  }
  EXPECT_LT(shortest, kShortestHoldUs / 2);
  EXPECT_GT(path.programs().counters().cut_holds, 0U);
  EXPECT_EQ(ShellIn(kServer, "nstat -asz TcpExtTCPOFOQueue | awk 'END { printf $2 }'"), "0");
}

// A primer that waits for seconds stands for the timer of a CPU that has stalled.
void StallTimers() {
  VisitNode(kServer, [] {
    Netlink route(NETLINK_ROUTE);
    for (int lane = 0; lane < kLaneCount; ++lane) {
      SetLaneHold(route, static_cast<int>(if_nametoindex(fmt::format("rmap-line{}", lane).c_str())),
                  10 * kSecond);
    }
  });
}

// Has a datagram in the line, which is overdue.
class LateTimer {
 public:
  explicit LateTimer(bool with_watchdog = false) {
    if (with_watchdog) VisitNode(kServer, [&] { watchdog_.emplace(path_.programs()); });
    // The wire must carry nothing else.
    for (const char* node : {kServer, kClient}) ShellIn(node, "sysctl -qw net.ipv6.conf.all.disable_ipv6=1");
    VisitNode(kServer, [&] { listener_ = Listen(Rig::kPort, SOCK_DGRAM); });
    path_.Plan(32768, 0);
    path_.Earn(1000000);
    StallTimers();
    while (path_.instance().holds == 0) SendDatagram(Rig::kPort);
    SleepFor(kHoldLimitUs);
  }

  static void SendDatagram(uint16_t port) {
    VisitNode(kClient, [&] {
      const std::string bytes(100, 'a');
      const Descriptor client = Connect(TestNetwork::kServerV4, port, SOCK_DGRAM);
      ASSERT_EQ(send(client.get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
    });
  }
  bool HasReleased() {
    return std::ranges::any_of(path_.Events(),
                               [](const Event& event) { return event.kind == kEventRelease; });
  }

 private:
  CpuLimit one_cpu_{1};
  TestNetwork network_;
  Descriptor listener_;
  BareDatapath path_;
  std::optional<HoldWatchdog> watchdog_;
};

TEST(DelayLineTest, TheWatchdogEndsAnOverdueHoldOnAQuietHost) {
  LateTimer late(true);
  const Micros deadline = SystemClock().Steady() + 3 * kSecond;  // well before the lane's own timer
  bool released = false;
  while (!(released = late.HasReleased()) && SystemClock().Steady() < deadline) SleepFor(kMillisecond);
  EXPECT_TRUE(released);
}

TEST(DelayLineTest, AnyOtherPacketEndsAnOverdueHold) {
  LateTimer late;
  LateTimer::SendDatagram(Rig::kPort + 1);
  EXPECT_TRUE(late.HasReleased());
}

// As when the whole machine stalls, or the agent is frozen too.
TEST(KnownIssue, AHoldWhoseTimersAreBothLateWaitsForTheHostsNextPacket) {
  LateTimer late;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(late.HasReleased()), "");
}

TEST(DelayLineTest, AnInterfaceThatMovesIntoAContainerHoldsNothingThere) {
  const TestNetwork network;
  BareDatapath path({.sensor = Sensor::kConnections});
  path.Plan(32768, 0);
  path.Earn(1000000);
  RunProgram({"ip", "netns", "add", "box"});
  ShellIn(kServer, "ip link set wire netns box");
  ShellIn("box", "ip address add 10.9.0.2/24 dev wire && ip link set wire up");
  std::optional<LoadServer> service;
  VisitNode("box", [&] { service.emplace(Rig::kPort); });
  VisitNode(kClient, [] {
    for (int i = 0; i < 10; ++i) Connect(TestNetwork::kServerV4, Rig::kPort);
  });
  EXPECT_EQ(path.instance().trials, 0U);
  RunProgram({"ip", "netns", "delete", "box"});
}

// Makes one request on a new connection. Returns the server's end.
Descriptor AnswerInSmallWrites(const Descriptor& listener) {
  Descriptor client;
  VisitNode(kClient, [&] { client = Connect(TestNetwork::kServerV4, Rig::kPort); });
  Descriptor server(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  const int on = 1;
  setsockopt(server.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  std::array<char, 3> bytes{};
  EXPECT_EQ(send(client.get(), bytes.data(), 1, 0), 1);
  EXPECT_EQ(recv(server.get(), bytes.data(), 1, 0), 1);
  for (const char byte : bytes) EXPECT_EQ(send(server.get(), &byte, 1, 0), 1);
  EXPECT_EQ(recv(client.get(), bytes.data(), bytes.size(), MSG_WAITALL), std::ssize(bytes));
  return server;
}

// TCP would cork them behind a packet that still belonged to their socket.
TEST(DelayLineTest, SmallWritesBehindAHeldReplyDoNotWaitInTheirSocket) {
  const CpuLimit one_cpu(1);
  const TestNetwork network;
  Descriptor listener;
  VisitNode(kServer, [&] { listener = Listen(Rig::kPort); });
  BareDatapath path;
  path.Plan(0, 32768);
  for (int round = 0; round < 400 && path.instance().holds < 3; ++round) {
    path.Earn(1000);
    AnswerInSmallWrites(listener);
  }
  EXPECT_GE(path.instance().holds, 3U);
  EXPECT_EQ(ShellIn(kServer, "nstat -asz TcpExtTCPAutoCorking | awk 'END { printf $2 }'"), "0");
}

// TCP probes for a lost tail after 4 to 8 ms, and a late timer or a late acknowledgement takes a hold past
// that.
TEST(KnownIssue, AHeldReplyThatIsLateIsSentAgain) {
  const TestNetwork network;
  Descriptor listener;
  VisitNode(kServer, [&] { listener = Listen(Rig::kPort); });
  BareDatapath path;
  path.Plan(0, 32768);
  StallTimers();
  tcp_info info{};
  for (int round = 0; round < 400 && info.tcpi_total_retrans == 0; ++round) {
    path.Earn(1000);
    const uint64_t holds = path.instance().holds;
    const Descriptor server = AnswerInSmallWrites(listener);
    socklen_t size = sizeof info;
    if (path.instance().holds > holds) getsockopt(server.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(info.tcpi_total_retrans, 0U), "");
}

TEST(TranslatedLoopbackTest, IsCountedButNeverHeld) {
  const TestNetwork network;
  std::optional<LoadServer> service;
  VisitNode(kServer, [&] { service.emplace(Rig::kPort); });
  ShellIn(
      kServer,
      "nft 'table ip n { chain c { type nat hook output priority 0; tcp dport 81 redirect to :8000; }; }'");
  BareDatapath path({.sensor = Sensor::kConnections});
  path.Plan(32768, 32768);
  path.Earn(1000000);
  const auto load = StartLoad(kServer, {"127.0.0.1", 81, 600});
  AwaitCount([&] { return path.instance().requests; }, 200);
  EXPECT_EQ(load->Finish().failed, 0U);
  EXPECT_EQ(path.instance().trials, 0U);
}

// The server's address is on a bridge over its wire.
class BridgeTest : public testing::Test {
 protected:
  static constexpr const char* kBridgeAddress = "10.9.0.2/24";

  BridgeTest() {
    ShellIn(kServer, fmt::format("ip address flush dev wire && ip link set wire address 52:54:00:00:00:02 && "
                                 "ip link add br0 type bridge && ip link set wire master br0 && "
                                 "ip address add {} dev br0 && ip link set br0 up && "
                                 "sysctl -qew net.bridge.bridge-nf-call-iptables=0",
                                 kBridgeAddress));
    VisitNode(kServer, [&] { service_.emplace(Rig::kPort); });
  }

  // Returns how many trials the requests, or the replies, of some load got.
  static uint64_t Trials(bool on_replies, const char* address = TestNetwork::kServerV4) {
    BareDatapath path;
    path.Plan(on_replies ? 0 : 32768, on_replies ? 32768 : 0);
    path.Earn(1000000);
    const InstanceState before = path.instance();
    const auto load = StartLoad(kClient, {address, Rig::kPort, 600, {Answer::kShortAndClose}});
    AwaitCount([&] { return path.instance().requests; }, before.requests + 100);
    EXPECT_EQ(load->Finish().failed, 0U);
    return path.instance().trials - before.trials;
  }

  TestNetwork network_;
  std::optional<LoadServer> service_;
};

TEST_F(BridgeTest, ARequestForAnotherOfTheHostsMacAddressesIsNotHeld) {
  ShellIn(kClient, "ip neigh replace 10.9.0.2 lladdr 52:54:00:00:00:02 dev wire nud permanent");
  EXPECT_GT(Trials(false), 0U);
  ShellIn(kServer, "ip link set br0 address 02:00:00:00:00:01");
  EXPECT_EQ(Trials(false), 0U);
  EXPECT_GT(Trials(true), 0U);
}

TEST_F(BridgeTest, ARequestThatTheBridgeHasTranslatedIsNotHeld) {
  ShellIn(kClient, "ip route add 10.96.0.10 via 10.9.0.2");
  ShellIn(kServer,
          "sysctl -qw net.bridge.bridge-nf-call-iptables=1 && nft 'table ip n { chain c { "
          "type nat hook prerouting priority -100; ip daddr 10.96.0.10 dnat to 10.9.0.2; }; }'");
  EXPECT_EQ(Trials(false, "10.96.0.10"), 0U);
}

TEST(IgnoredLoopbackTest, IsCountedButNeverHeld) {
  const TestNetwork network;
  std::optional<LoadServer> service;
  VisitNode(kServer, [&] { service.emplace(Rig::kPort); });
  BareDatapath path({.ignored_interfaces = {"lo"}});
  path.Plan(32768, 32768);
  path.Earn(1000000);
  const auto load = StartLoad(kServer, {"127.0.0.1", Rig::kPort, 600});
  AwaitCount([&] { return path.instance().requests; }, 200);
  EXPECT_EQ(load->Finish().failed, 0U);
  EXPECT_EQ(path.instance().trials, 0U);
}

// Port 81 has a few requests from outside. Returns whether many local calls to the other port get a trial.
bool LocalCallsEarn(const std::function<void(int calls)>& call) {
  const TestNetwork network;
  std::optional<LoadServer> service;
  VisitNode(kServer, [&] { service.emplace(Rig::kPort); });
  BareDatapath path;
  pb::HostPlan plan = Rig::Plan(1, 0);
  plan.mutable_instances(0)->add_listeners()->set_port(81);
  path.Plan(plan);
  const Frame syn = {.to_port = 81};
  path.Receive(syn);
  path.Send(syn.Answer(TH_SYN | TH_ACK));
  path.Receive(syn.Answer(TH_SYN | TH_ACK).Answer(TH_ACK | TH_PUSH, 100));
  call(100);
  EXPECT_GT(path.instance().requests, 100U);
  return path.instance().trials > 0;
}

// From this program, which also answers for the instance.
void CallLocally(uint16_t port, int calls) {
  VisitNode(kServer, [&] {
    for (int i = 0; i < calls; ++i) {
      const Descriptor connection = Connect("127.0.0.1", port);
      std::array<Answer, kLoadRequestBytes> request{Answer::kShortAndClose};
      send(connection.get(), request.data(), sizeof request, 0);
      recv(connection.get(), request.data(), sizeof request, MSG_WAITALL);
    }
  });
}

TEST(OwnCallsTest, CallsFromAProgramThatAnswersForTheInstanceEarnNoHolds) {
  EXPECT_FALSE(LocalCallsEarn([](int calls) { CallLocally(Rig::kPort, calls); }));
}

TEST(KnownIssue, OwnCallsThroughALocalProxyEarnHolds) {
  constexpr uint16_t kProxyPort = 15001;
  constexpr const char* kProxy = R"(
import socket
listener = socket.create_server(("127.0.0.1", {0}))
listener.settimeout(60)
for _ in range({1}):
    with listener.accept()[0] as caller, socket.create_connection(("127.0.0.1", {2})) as callee:
        callee.sendall(caller.recv({3}, socket.MSG_WAITALL))
        caller.sendall(callee.makefile("rb").read())
)";
  const bool earn = LocalCallsEarn([&](int calls) {
    const std::jthread proxy([&] {
      ShellIn(kServer, fmt::format("python3 -c '{}'", fmt::format(fmt::runtime(kProxy), kProxyPort, calls,
                                                                  Rig::kPort, kLoadRequestBytes)));
    });
    AwaitCount([&] { return ShellIn(kServer, fmt::format("ss -Hltn sport = {}", kProxyPort)).size(); }, 1);
    CallLocally(kProxyPort, calls);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(earn), "");
}

TEST(OwnCallsTest, ANeighboursCallsDo) {
  EXPECT_TRUE(LocalCallsEarn([](int calls) {
    ShellIn(kServer, fmt::format("bash -c 'for i in $(seq {}); do exec 3<>/dev/tcp/127.0.0.1/{}; "
                                 "printf \"\\1%{}s\" >&3; cat <&3; done'",
                                 calls, Rig::kPort, kLoadRequestBytes - 1));
  }));
}

TEST(ExemptHostTest, ItsContainersCallsAreSparedAndOthersAreNot) {
  const TestNetwork network;
  RunProgram({"ip", "netns", "add", "box"});
  ShellIn(kServer,
          "ip link add br0 type bridge && ip address add 172.17.0.1/16 dev br0 && "
          "sysctl -qew net.bridge.bridge-nf-call-iptables=0 net.ipv4.ip_forward=1 && ip link set br0 up");
  ShellIn(kServer, "ip link add veth1 type veth peer name eth0 netns box && ip link set veth1 master br0 up");
  ShellIn("box", "ip address add 172.17.0.2/16 dev eth0 && ip link set eth0 up");
  std::optional<LoadServer> service;
  VisitNode(kServer, [&] { service.emplace(Rig::kPort); });
  BareDatapath path;
  pb::HostPlan plan = Rig::Plan(32768, 0);
  plan.set_spared_clients(PackAddresses({Address::Parse("127.0.0.1").value()}));
  path.Plan(plan);
  path.Earn(1000000);
  const auto trials_after_calls = [&](const char* node, const char* address) {
    const auto load = StartLoad(node, {address, Rig::kPort, 600});
    AwaitCount([&] { return path.instance().requests; }, path.instance().requests + 100);
    EXPECT_EQ(load->Finish().failed, 0U);
    return path.instance().trials;
  };
  EXPECT_EQ(trials_after_calls("box", "172.17.0.1"), 0U);
  EXPECT_GT(trials_after_calls(kClient, TestNetwork::kServerV4), 0U);
  RunProgram({"ip", "netns", "delete", "box"});
}

// The server answers such a SYN with an ACK, and the client tries again two kernel ticks later.
TEST(AuditedHoldTest, EndsAtTheServersAnswerWhenItStillHasAnOldConnection) {
  constexpr uint16_t kFirstClientPort = 20000;
  constexpr int kConnections = 40;
  const TestNetwork network;
  Descriptor listener;
  VisitNode(kServer, [&] { listener = Listen(Rig::kPort); });
  const auto connect_and_vanish = [] {
    for (int i = 0; i < kConnections; ++i) {
      const Descriptor connection =
          Connect(TestNetwork::kServerV4, Rig::kPort, SOCK_STREAM, kFirstClientPort + i);
      const int on = 1;  // a socket under repair closes without a word
      CheckSystem(setsockopt(connection.get(), IPPROTO_TCP, TCP_REPAIR, &on, sizeof on), "TCP_REPAIR");
    }
  };
  VisitNode(kClient, connect_and_vanish);

  BareDatapath path({.sensor = Sensor::kConnections});
  path.Plan(32768, 0);
  path.Earn(1000000);  // which allows four holds for one client
  ripplemesh::WireAudit audit({{Rig::kPort, ripplemesh::WireAudit::Protocol{}}});
  std::optional<ripplemesh::Capture> capture;
  VisitNode(kServer, [&] {
    capture.emplace("tcp", [&audit, wire = static_cast<int>(if_nametoindex("wire"))](const auto& seen) {
      seen.ifindex == wire ? audit.AddFromWire(seen) : audit.AddDetour(seen);
    });
  });
  ripplemesh::TimerProbe probe;
  VisitNode(kClient, connect_and_vanish);
  ASSERT_EQ(capture->Finish(), 0U);

  const ripplemesh::WireReport report = audit.Report(probe.Finish());
  ASSERT_EQ(report.holds.size(), path.instance().holds);
  EXPECT_EQ(report.held_twice, 0U);
  EXPECT_LT(report.overruns.size(), report.holds.size()) << report.ToString();
  EXPECT_EQ(report.unexplained_overruns, 0U) << report.ToString();
}

}  // namespace
}  // namespace ripplemap

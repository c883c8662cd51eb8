// Real TCP connections through the real delay line, on every kind of interface.
#include <gtest/gtest-spi.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <map>
#include <set>

#include "tests/agent/rig/cpu_limit.h"
#include "tests/agent/rig/load_process.h"
#include "tests/agent/rig/resend_watch.h"
#include "tests/agent/rig/sockets.h"
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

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

struct Findings {
  LoadClient::Totals totals;
  std::map<std::pair<int, int>, uint64_t> events;  // by kind and side
  std::map<int, uint64_t> marks;                   // by kind
  std::set<int> lengths;
};

Findings RunUntilHeld(const Path& route, std::vector<Answer> answers) {
  if (route.mtu > kOrdinaryMtu) answers.resize(2);  // the short ones; the others have a test of their own
  constexpr uint64_t kHolds = 12;
  const FilterHooks filters;
  BareDatapath path({.hooks = route.filter_hooks ? filters : BestHooks()});
  path.Plan(0, 0);
  path.Earn(1000000);
  ResendWatch resends(route.from_node);
  LoadProcess load(route.from_node, {route.address, Rig::kPort, 1500, answers}, LoadProcess::kPrompt);
  // A request would take each credit before a reply could.
  for (const bool replies : {false, true}) {
    path.Plan(replies ? 0 : 20000, replies ? 20000 : 0);
    AwaitCount([&] { return path.instance().holds; }, path.instance().holds + kHolds);
  }
  Findings found{.totals = load.Finish()};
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
  const ResendWatch::Result resent = resends.Finish();
  EXPECT_EQ(resent.unexplained, 0) << resent.details;
  return found;
}

TEST_P(TrafficTest, RecordsEachConnectionOnceAndHoldsWithoutHarm) {
  Findings found = RunUntilHeld(GetParam(), kOneShotAnswers);
  EXPECT_EQ((found.events[{kEventStart, kSideInbound}] + found.events[{kEventStart, kSideLocal}]),
            found.totals.answered);
  EXPECT_GT(found.marks[kEventRequest], 0U);
  EXPECT_GT(found.marks[kEventReply], 0U);
}

TEST_P(TrafficTest, RecordsEachRequestOnceAndHoldsWithoutHarm) {
  Findings found = RunUntilHeld(GetParam(), kKeepAliveAnswers);
  const bool local = GetParam().from_node == std::string(TestNetwork::kServer);
  EXPECT_EQ((found.events[{kEventRequest, kSideInbound}]), found.totals.answered);
  EXPECT_EQ((found.events[{kEventRequest, kSideOutbound}]), local ? found.totals.answered : 0);
  EXPECT_GE((found.events[{kEventReply, kSideInbound}]), found.totals.answered);
  EXPECT_GT(found.marks[kEventRequest], 0U);
  EXPECT_GT(found.marks[kEventReply], 0U);
}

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

// Faults like those that an agent could have, made by hand.
class ResendWatchTest : public testing::Test {
 protected:
  ResendWatchTest() {
    VisitNode(kServer, [&] { service_.emplace(Rig::kPort); });
  }
  static void Ask(Micros reads_after) {
    Descriptor connection;
    VisitNode(kClient, [&] { connection = Connect(TestNetwork::kServerV4, Rig::kPort); });
    const int off = 0;
    setsockopt(connection.get(), IPPROTO_TCP, TCP_QUICKACK, &off, sizeof off);
    std::array<Answer, kLoadRequestBytes> message{Answer::kShortAndClose};
    CheckSystem(send(connection.get(), message.data(), sizeof message, 0), "send");
    SleepFor(reads_after);
    CheckSystem(recv(connection.get(), message.data(), sizeof message, 0), "recv");
  }

  CpuLimit one_cpu_{1};
  TestNetwork network_;
  std::optional<LoadServer> service_;
  ResendWatch resends_{kClient};
};

TEST_F(ResendWatchTest, NoStallExplainsOneLostSegment) {
  ShellIn(kServer,
          "nft 'table inet f { chain c { type filter hook input priority 0; "
          "tcp flags psh numgen inc mod 1000000 0 drop; }; }'");
  Ask(0);
  EXPECT_GT(resends_.Finish().unexplained, 0);
}

TEST_F(ResendWatchTest, NorTheProbesThatALateAcknowledgementDraws) {
  for (int i = 0; i < 20; ++i) Ask(20 * kMillisecond);
  EXPECT_GT(resends_.Finish().unexplained, 0);
}

// A reply is sent at 0, and again at 6 ms.
TEST(ResendByStall, NeedsAStallForAllOfTheWaitThatIsNoAllowedHold) {
  const ripplemesh::Resend late = {.first = 5000, .again = 6000, .held = 5000};
  EXPECT_FALSE(IsByStall(late, {{5500, 6000}}, {}));
  EXPECT_FALSE(IsByStall(late, {{0, 2750}}, {}));
  EXPECT_TRUE(IsByStall(late, {{2750, 6000}}, {}));
  const ripplemesh::Resend unheld = {.first = 0, .again = 6000};
  EXPECT_FALSE(IsByStall(unheld, {{3000, 6000}}, {}));
  EXPECT_TRUE(IsByStall(unheld, {{200, 6000}}, {}));
}

TEST(ResendByStall, OrALateTickThatCutTheSendersTimerShort) {
  const ripplemesh::Resend early = {.first = 2750, .again = 2800, .held = 2750};
  EXPECT_FALSE(IsByStall(early, {}, {}));
  EXPECT_FALSE(IsByStall(early, {}, {{-9000, -5000}}));
  EXPECT_TRUE(IsByStall(early, {}, {{-1500, 100}}));
}

// Linux 6.1 drops what is leaving an interface while it gets a qdisc. Newer kernels don't, so only that step
// shows.
TEST(KnownIssue, FiltersNeedANewQdiscOnAnInterfaceThatIsUp) {
  const TestNetwork network;
  const std::string before = ShellIn(kServer, "tc qdisc show dev wire");
  const FilterHooks filters;
  const BareDatapath path({.hooks = filters});
  const std::string after = ShellIn(kServer, "tc qdisc show dev wire");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(after, before), "clsact");
}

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

}  // namespace
}  // namespace ripplemap

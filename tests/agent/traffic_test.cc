// Real TCP connections through the real delay line, on every kind of interface.
#include <gtest/gtest.h>
#include <net/if.h>

#include <algorithm>
#include <map>

#include "mesh/audit/capture.h"
#include "mesh/audit/wire_audit.h"
#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "tests/agent/rig/bare_datapath.h"
#include "tests/agent/rig/cpu_limit.h"
#include "tests/agent/rig/rig.h"
#include "tests/agent/rig/sockets.h"

namespace ripplemap {
namespace {

using ripplemesh::VisitNode;
using Wire = TestNetwork::Wire;

struct Path {
  const char* name;
  Wire wire;
  const char* from_node;
  const char* address;
  bool filter_hooks = false;
};

class TrafficTest : public testing::TestWithParam<Path> {
 protected:
  TrafficTest() : network_(GetParam().wire) {
    VisitNode(TestNetwork::kServer, [&] { service_.emplace(Rig::kPort); });
    // A firewall that lets in only what belongs to a connection, or opens one.
    ShellIn(
        TestNetwork::kServer,
        "nft 'table inet f { chain c { type filter hook input priority 0; policy drop; "
        "ct state established accept; tcp flags syn ct state new accept; meta l4proto icmpv6 accept; }; }'");
  }

  static std::string Retransmissions(const std::string& node) {
    return ShellIn(node, "awk '/^Tcp: [0-9]/ { printf $13 }' /proc/net/snmp");
  }

  CpuLimit one_cpu_{1};
  TestNetwork network_;
  std::optional<LoadServer> service_;
};

TEST_P(TrafficTest, RecordsEachConnectionOnceAndHoldsWithoutHarm) {
  const FilterHooks filters;
  BareDatapath path({.hooks = GetParam().filter_hooks ? filters : BestHooks()});
  path.Plan(10000, 20000);
  path.Earn(1000000);
  const auto load = StartLoad(GetParam().from_node, {GetParam().address, Rig::kPort, 600});
  while (path.instance().requests < 300) SleepFor(10 * kMillisecond);
  const LoadClient::Totals totals = load->Finish();

  std::map<int, uint64_t> counts;
  std::map<Micros, uint64_t> releases;
  for (const Event& event : path.Events()) {
    ++counts[event.kind];
    if (event.kind != kEventRelease) continue;
    ++releases[event.hold_us];
    EXPECT_GT(event.detail / 1000, event.hold_us - 10U);
  }
  EXPECT_EQ(totals.failed, 0U);
  EXPECT_EQ(counts[kEventStart], totals.answered);
  EXPECT_EQ(counts[kEventRelease], path.instance().holds);
  EXPECT_EQ(releases.size(), 2U) << "starts and replies have a length each";
  EXPECT_EQ(path.programs().counters().failed_holds, 0U);
  EXPECT_EQ(Retransmissions(TestNetwork::kServer), "0");
  EXPECT_EQ(Retransmissions(TestNetwork::kClient), "0");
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
                    Path{"Filters", Wire::kEthernet, kClient, TestNetwork::kServerV4, true}),
    [](const auto& test) { return test.param.name; });

TEST(DelayLineTest, AProbeWaitsAsLongAsTheHoldIsSet) {
  const TestNetwork network;
  BareDatapath path;
  for (const Micros hold : {4000, 1000, 2500}) {
    path.datapath().SetHold(hold, 0);
    Micros shortest = kSecond;
    for (int probe = 0; probe < 10; ++probe) {
      VisitNode(kServer, [&] { path.programs().SendProbe(); });
      std::vector<Event> events;
      while ((events = path.Events()).empty()) SleepFor(kMillisecond);
      shortest = std::min(shortest, static_cast<Micros>(events[0].detail / 1000));
    }
    EXPECT_GT(shortest, hold - 10);
    EXPECT_LT(shortest, hold + 1000);
  }
}

TEST(TranslatedLoopbackTest, HoldsDoNotBreakTheTranslation) {
  const TestNetwork network;
  std::optional<LoadServer> service;
  VisitNode(kServer, [&] { service.emplace(Rig::kPort); });
  ShellIn(
      kServer,
      "nft 'table ip n { chain c { type nat hook output priority 0; tcp dport 81 redirect to :8000; }; }'");
  BareDatapath path;
  path.Plan(32768, 32768);
  path.Earn(1000000);
  const auto load = StartLoad(kServer, {"127.0.0.1", 81, 600});
  while (path.instance().requests < 100) SleepFor(10 * kMillisecond);
  EXPECT_EQ(load->Finish().failed, 0U);
  EXPECT_GT(path.instance().holds, 0U);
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

  BareDatapath path;
  path.Plan(32768, 0);
  path.Earn(1000000);
  ripplemesh::WireAudit audit(ripplemesh::WireAudit::HoldsBegin::kAtTheDetour);
  std::optional<ripplemesh::Capture> capture;
  VisitNode(kServer, [&] {
    capture.emplace("tcp", [&audit, wire = static_cast<int>(if_nametoindex("wire"))](const auto& seen) {
      seen.ifindex == wire ? audit.AddFromClientSide(seen) : audit.AddDetour(seen);
    });
  });
  VisitNode(kClient, connect_and_vanish);
  ASSERT_EQ(capture->Finish(), 0U);

  const ripplemesh::WireReport report = audit.Report({});
  ASSERT_EQ(report.holds.size(), path.instance().holds);
  EXPECT_EQ(report.held_twice, 0U);
  EXPECT_LT(report.overruns.size(), report.holds.size()) << report.ToString();
}

}  // namespace
}  // namespace ripplemap

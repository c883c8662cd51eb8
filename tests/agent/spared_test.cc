// Real traffic that must not be held, or only at some hooks.
#include "plumbing/base/clock.h"
#include "plumbing/base/packed_addresses.h"
#include "plumbing/base/process.h"
#include "tests/agent/rig/load_process.h"
#include "tests/agent/rig/sockets.h"
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

TEST(DelayLineTest, AnInterfaceThatMovesIntoAContainerHoldsNothingThere) {
  const TestNetwork network;
  BareDatapath path;
  path.Plan(32768, 0);
  path.Earn(1000000);
  RunProgram({"ip", "netns", "add", "box"});
  ShellIn(kServer, "ip link set wire netns box");
  ShellIn("box", "ip address add 10.9.0.2/24 dev wire && ip link set wire up");
  std::optional<LoadServer> service;
  VisitNode("box", [&] { service.emplace(Rig::kPort); });
  const auto load = StartLoad(kClient, {TestNetwork::kServerV4, Rig::kPort, 600});
  SleepFor(200 * kMillisecond);
  EXPECT_GT(load->Finish().answered, 10U);
  EXPECT_EQ(path.instance().trials, 0U);
  RunProgram({"ip", "netns", "delete", "box"});
}

TEST(TranslatedLoopbackTest, IsCountedButNeverHeld) {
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

TEST(BridgedContainerTest, ItsRequestsToItsHostAreHeldAheadOfTheBridgesFirewall) {
  const TestNetwork network;
  AddBridgedContainer();
  ShellIn(kServer,
          "sysctl -qw net.bridge.bridge-nf-call-iptables=1 && nft 'table inet f { chain c { "
          "type filter hook input priority 0; ct state invalid drop; }; }'");
  std::optional<LoadServer> service;
  VisitNode(kServer, [&] { service.emplace(Rig::kPort); });
  BareDatapath path;
  path.Plan(0, 0);
  path.Earn(1000000);
  LoadProcess load("box", {"172.17.0.1", Rig::kPort, 600, {Answer::kShortAndClose}});
  path.Plan(32768, 0);
  AwaitCount([&] { return path.instance().holds; }, 10);
  const LoadClient::Totals totals = load.Finish();
  EXPECT_EQ(totals.failed, 0U);
  EXPECT_LE(path.instance().requests, totals.answered);
  const std::vector<Event> events = path.Events();
  EXPECT_EQ(std::ranges::count(events, kEventRelease, &Event::kind), path.instance().holds);
  const auto came_in = [](const Event& event) {
    return event.kind == kEventRequest && event.side == kSideInbound;
  };
  EXPECT_EQ(std::ranges::count_if(events, came_in), totals.answered);
  RunProgram({"ip", "netns", "delete", "box"});
}

TEST(ExemptHostTest, AContainerIsSparedAtAListedAddressButNotAtOneThatAnotherHostFound) {
  const TestNetwork network;
  AddBridgedContainer();
  std::optional<LoadServer> service;
  VisitNode(kServer, [&] { service.emplace(Rig::kPort); });
  BareDatapath path;
  pb::HostPlan plan = Rig::Plan(0, 0);
  plan.set_spared_clients(PackAddresses({Address::Parse("172.17.0.2").value()}));
  path.Plan(plan);
  path.Earn(1000000);
  LoadProcess load("box", {"172.17.0.1", Rig::kPort, 600, {Answer::kShortAndClose}});
  plan.mutable_instances()->CopyFrom(Rig::Plan(32768, 0).instances());
  path.Plan(plan);
  AwaitCount([&] { return path.instance().requests; }, path.instance().requests + 100);
  EXPECT_EQ(path.instance().trials, 0U);
  plan.set_found_clients(plan.spared_clients());
  path.Plan(plan);
  AwaitCount([&] { return path.instance().trials; }, 1);
  EXPECT_EQ(load.Finish().failed, 0U);
  EXPECT_GT(path.instance().trials, 0U);
  RunProgram({"ip", "netns", "delete", "box"});
}

// As docker-proxy would pass them on.
TEST(ExemptHostTest, AHostsCallsToItsContainersAreSparedOnceAnExemptClientCallsIt) {
  const TestNetwork network;
  AddBridgedContainer();
  std::optional<LoadServer> service;
  std::optional<LoadServer> proxy;
  VisitNode("box", [&] { service.emplace(Rig::kPort); });
  VisitNode(kServer, [&] { proxy.emplace(Rig::kPort + 1); });
  BareDatapath path;
  pb::HostPlan plan = Rig::Plan(1, 0);
  plan.set_spared_clients(PackAddresses({Address::Parse(TestNetwork::kClientV6).value()}));
  path.Plan(plan);
  path.Earn(1000000);
  const auto load = StartLoad(kServer, {"172.17.0.2", Rig::kPort, 600, {Answer::kShort}});
  const auto has_trials_after_call_to = [&](const char* address) {
    VisitNode(kClient, [&] {
      const Descriptor client = Connect(address, Rig::kPort + 1);
      std::array<Answer, kLoadRequestBytes> message{Answer::kShortAndClose};
      CheckSystem(send(client.get(), message.data(), sizeof message, 0), "send");
      CheckSystem(recv(client.get(), message.data(), sizeof message, 0), "recv");
    });
    const uint64_t before = path.instance().trials;
    AwaitCount([&] { return path.instance().requests; }, path.instance().requests + 100);
    return path.instance().trials > before;
  };
  EXPECT_TRUE(has_trials_after_call_to(TestNetwork::kServerV4));
  EXPECT_FALSE(has_trials_after_call_to(TestNetwork::kServerV6));
  EXPECT_EQ(load->Finish().failed, 0U);
  RunProgram({"ip", "netns", "delete", "box"});
}

TEST(ExemptHostTest, ItsContainersCallsAreSparedAndOthersAreNot) {
  const TestNetwork network;
  AddBridgedContainer();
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

}  // namespace
}  // namespace ripplemap

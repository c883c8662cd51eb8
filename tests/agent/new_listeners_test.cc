// A program that takes a planned port before the agent's process has noticed that the last one left.
#include <arpa/inet.h>

#include "roles/agent/kernel/plan_sockets.h"
#include "tests/agent/rig/load_process.h"
#include "tests/agent/rig/sockets.h"
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

class NewListenersTest : public testing::TestWithParam<int> {
 protected:
  void ListenAnew() {
    listener_ = Descriptor();
    VisitNode(kServer, [&] { listener_ = Listen(port_, GetParam()); });
  }
  void RedirectTo(uint16_t port) {
    port_ = port;
    ShellIn(kServer,
            fmt::format("nft 'flush ruleset; table ip n {{ chain c {{ type nat hook prerouting priority 0; "
                        "meta l4proto {{ tcp, udp }} th dport {} redirect to {}; }}; }}'",
                        Rig::kPort, port));
  }
  // Returns the old listener, which stays open.
  Descriptor RedirectToNewListener() {
    Descriptor old = std::move(listener_);
    RedirectTo(port_ + 1);
    ListenAnew();
    return old;
  }
  // Returns the old listener, which stays open on the same port.
  Descriptor ListenBeside(const char* address) {
    Descriptor old = std::move(listener_);
    VisitNode(kServer,
              [&] { listener_ = Descriptor(CheckSystem(socket(AF_INET, GetParam(), 0), "socket")); });
    const int on = 1;
    CheckSystem(setsockopt(listener_.get(), SOL_SOCKET, SO_REUSEPORT, &on, sizeof on), "setsockopt");
    const sockaddr_in name = {
        .sin_family = AF_INET, .sin_port = htons(port_), .sin_addr = {inet_addr(address)}};
    CheckSystem(bind(listener_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), "bind");
    if (GetParam() == SOCK_STREAM) CheckSystem(listen(listener_.get(), SOMAXCONN), "listen");
    return old;
  }
  bool CallIsTrial(BareDatapath& path) const {
    const uint64_t before = path.instance().trials;
    Call();
    return path.instance().trials > before;
  }
  void AwaitTrial(BareDatapath& path) const {
    path.Plan(1, 0);
    path.Earn(1000000);
    AwaitCount([&] { return CallIsTrial(path) ? path.instance().trials : 0; }, 1);
  }
  void Call() const {
    // A redirected datagram can be held only once its flow has had an answer, and a flow keeps its server.
    const uint16_t from_port =
        GetParam() == SOCK_DGRAM && (keeps_flow_ || port_ != Rig::kPort) ? 40000 + port_ : 0;
    Descriptor client;
    VisitNode(kClient, [&] { client = Connect(TestNetwork::kServerV4, Rig::kPort, GetParam(), from_port); });
    const Descriptor server(CheckSystem(
        GetParam() == SOCK_STREAM ? accept(listener_.get(), nullptr, nullptr) : dup(listener_.get()),
        "accept"));
    std::array<char, 100> message{};
    sockaddr_storage from{};
    socklen_t length = sizeof from;
    auto* sender = reinterpret_cast<sockaddr*>(&from);
    CheckSystem(send(client.get(), message.data(), message.size(), 0), "send");
    CheckSystem(recvfrom(server.get(), message.data(), message.size(), MSG_WAITALL, sender, &length), "recv");
    CheckSystem(sendto(server.get(), message.data(), message.size(), 0, sender, length), "send");
    CheckSystem(recv(client.get(), message.data(), message.size(), MSG_WAITALL), "recv");
    client = Descriptor();  // first, so that the server's port is free at once
  }

  TestNetwork network_;
  Descriptor listener_;
  uint16_t port_ = Rig::kPort;
  bool keeps_flow_ = false;
};
INSTANTIATE_TEST_SUITE_P(TcpAndUdp, NewListenersTest, testing::Values(SOCK_STREAM, SOCK_DGRAM));

TEST_P(NewListenersTest, NoRequestIsATrialUntilTheAgentCanHaveSeenWhoAnswers) {
  ListenAnew();
  BareDatapath path;
  path.Plan(1, 0);
  path.Earn(1000000);
  Call();
  ASSERT_EQ(path.instance().trials, 1U);
  ListenAnew();
  Call();
  EXPECT_EQ(path.instance().trials, 1U);
  AwaitCount(
      [&] {
        Call();
        return path.instance().trials;
      },
      2);
}

TEST_P(NewListenersTest, OneThatTakesAPortBehindARedirectIsLeftAloneAtFirst) {
  RedirectToNewListener();
  BareDatapath path;
  AwaitTrial(path);
  ListenAnew();
  EXPECT_FALSE(CallIsTrial(path));
  AwaitTrial(path);
}

TEST_P(NewListenersTest, SoIsOneToWhichTheRedirectTurnsButNotSeveralThatTakeTurns) {
  RedirectToNewListener();
  BareDatapath path;
  AwaitTrial(path);
  Descriptor other = RedirectToNewListener();
  for (int call = 0; call < 3; ++call) {
    EXPECT_FALSE(CallIsTrial(path));
    SleepFor(2 * kMillisecond);  // over the plan's longest request
  }
  AwaitTrial(path);
  for (const int step : {-1, 1}) {
    std::swap(listener_, other);
    RedirectTo(port_ + step);
    EXPECT_TRUE(CallIsTrial(path));
  }
}

// As the agent places a lease whose program has these addresses.
pb::HostPlan LeaseOf(std::initializer_list<const char*> addresses) {
  pb::HostPlan plan = Rig::Plan(1, 0);
  pb::InstancePlan& instance = *plan.mutable_instances(0);
  instance.add_leases()->set_id("resolver");
  instance.clear_listeners();
  for (const char* address : addresses) {
    for (const bool udp : {false, true})
      AddSocket({ReadAddress(address), Rig::kPort, udp}, *instance.mutable_listeners());
  }
  return plan;
}

TEST_P(NewListenersTest, ALeaseOfEveryAddressLeavesOutAnothersSocketAtOne) {
  ListenBeside("0.0.0.0");
  const Descriptor wildcard = ListenBeside(TestNetwork::kServerV4);
  BareDatapath path;
  path.Plan(LeaseOf({"::"}));
  path.Earn(1000000);
  EXPECT_FALSE(CallIsTrial(path));
  path.Plan(LeaseOf({"::", TestNetwork::kServerV4}));
  path.Earn(1000000);
  EXPECT_TRUE(CallIsTrial(path)) << "both are its own";
}

TEST_P(NewListenersTest, ALeaseLeavesOutAnothersSocketToWhichItsOwnIsRedirected) {
  ListenAnew();
  Descriptor leased = RedirectToNewListener();
  BareDatapath path;
  const auto trials_with = [&](const pb::HostPlan& plan) {
    path.Plan(plan);
    path.Earn(1000000);
    SleepFor(2 * kMillisecond);  // over the plan's longest request
    return CallIsTrial(path) ? 1 : 0;
  };
  pb::HostPlan with_both = LeaseOf({"::"});
  AddSocket({{}, port_, GetParam() == SOCK_DGRAM}, *with_both.mutable_instances(0)->mutable_listeners());
  for (int call = 0; call < 2; ++call) trials_with(with_both);  // the redirect is found, and doubted at first
  AwaitCount([&] { return trials_with(with_both); }, 1);
  for (int call = 0; call < 3; ++call) EXPECT_EQ(trials_with(LeaseOf({"::"})), 0);

  ShellIn(kServer, "nft flush ruleset");
  listener_ = std::move(leased);
  port_ = Rig::kPort;
  AwaitCount([&] { return trials_with(LeaseOf({"::"})); }, 1);
}

TEST(RedirectedLeaseTest, AConnectionThatIsOlderThanTheAgentIsLeftOutToo) {
  const TestNetwork network;
  ShellIn(kServer,
          "nft 'table ip n { chain c { type nat hook prerouting priority 0; tcp dport 8000 redirect to 8001; "
          "}; }'");
  std::optional<LoadServer> service;
  VisitNode(kServer, [&] { service.emplace(Rig::kPort + 1); });
  LoadProcess load(kClient, {TestNetwork::kServerV4, Rig::kPort, 600, {Answer::kShort}});
  BareDatapath path;
  path.Plan(LeaseOf({"::"}));
  path.Earn(1000000);
  SleepFor(500 * kMillisecond);
  EXPECT_GT(load.Finish().answered, 0U);
  EXPECT_EQ(path.instance().trials, 0U);
}

TEST_P(NewListenersTest, ThatLastsBeyondTheDoubtOfANewSocketAndForAnOldFlow) {
  keeps_flow_ = true;
  ListenBeside("0.0.0.0");
  BareDatapath path;
  path.Plan(LeaseOf({"::"}));
  path.Earn(1000000);
  ASSERT_TRUE(CallIsTrial(path));
  const Descriptor wildcard = ListenBeside(TestNetwork::kServerV4);
  EXPECT_FALSE(CallIsTrial(path));
  SleepFor(2100 * kMillisecond);
  EXPECT_FALSE(CallIsTrial(path));
}

}  // namespace
}  // namespace ripplemap

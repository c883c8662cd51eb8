// A service that begins to call itself through HAProxy, before any plan knows of it.
#include <gmock/gmock.h>

#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/wire_address.h"
#include "tests/agent/rig/sockets.h"
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

constexpr uint16_t kProxyPort = 8080;

struct Proxy {
  const char* name;
  const char* node;
  const char* address;
};

void Pass(const Descriptor& from, const Descriptor& to) {
  std::array<char, 100> message{};
  CheckSystem(send(from.get(), message.data(), message.size(), 0), "send");
  CheckSystem(recv(to.get(), message.data(), message.size(), MSG_WAITALL), "recv");
}

class NewCalleesTest : public testing::TestWithParam<Proxy> {
 protected:
  NewCalleesTest() {
    VisitNode(kServer, [&] { listener_ = Listen(Rig::kPort); });
    const std::filesystem::path config = folder_.path() / "haproxy.cfg";
    WriteFile(config, fmt::format("global\n maxconn 16\n nbthread 1\nlisten back\n mode tcp\n timeout client "
                                  "1m\n timeout server 1m\n timeout connect 5s\n"
                                  " bind :{}\n server app {}:{}\n",
                                  kProxyPort, TestNetwork::kServerV4, Rig::kPort));
    proxy_.emplace(Process::Options{
        ripplemesh::CommandInNode(GetParam().node, {"/usr/sbin/haproxy", "-db", "-f", config})});
    AwaitCount(
        [&] { return ShellIn(GetParam().node, fmt::format("ss -Hltn sport = {}", kProxyPort)).size(); }, 1);
  }
  Descriptor Accept() const {
    return Descriptor(CheckSystem(accept(listener_.get(), nullptr, nullptr), "accept"));
  }

  TemporaryFolder folder_;
  TestNetwork network_;
  Descriptor listener_;
  std::optional<Process> proxy_;
};
INSTANTIATE_TEST_SUITE_P(Agent, NewCalleesTest,
                         testing::Values(Proxy{"Sidecar", kServer, "127.0.0.1"},
                                         Proxy{"Balancer", kClient, TestNetwork::kClientV4}),
                         [](const auto& test) { return test.param.name; });

// The user comes over IPv6, so that its address is not the balancer's.
TEST_P(NewCalleesTest, NotEvenTheFirstCallThatComesBackEarnsOrIsATrial) {
  constexpr uint64_t kRequests = 50;
  BareDatapath path;
  path.Plan(1000, 1000);
  path.Earn(1000000);
  for (uint64_t i = 0; i < 2 * kRequests; ++i) {
    Descriptor user;
    VisitNode(kClient, [&] { user = Connect(TestNetwork::kServerV6, Rig::kPort); });
    const Descriptor outer = Accept();
    Pass(user, outer);
    if (i >= kRequests) {
      Descriptor call;
      VisitNode(kServer, [&] { call = Connect(GetParam().address, kProxyPort); });
      const Descriptor inner = Accept();
      Pass(call, inner);
      Pass(inner, call);
    }
    Pass(outer, user);
  }
  EXPECT_EQ(path.instance().requests, 2 * kRequests);
  std::set<std::string> tried;
  for (const Event& event : path.Events()) {
    if (event.odds != 0) tried.insert(FromWire(event.tuple.client).ToString());
  }
  EXPECT_THAT(tried, testing::ElementsAre(TestNetwork::kClientV6));
}

// The balancer listens on IPv6 and calls back over IPv4, so nothing ties the second arrival to the call.
TEST(NewCallees, AnOwnCallThatComesBackFromAnotherAddressIsNotHeldAgain) {
  const TestNetwork network;
  Descriptor service;
  Descriptor balancer;
  VisitNode(kServer, [&] { service = Listen(Rig::kPort); });
  VisitNode(kClient, [&] { balancer = Listen(kProxyPort); });
  BareDatapath path;
  path.Plan(16384, 16384);
  const auto call = [](const char* node, const char* address, uint16_t port, const Descriptor& listener) {
    Descriptor client;
    VisitNode(node, [&] { client = Connect(address, port); });
    Descriptor server(CheckSystem(accept(listener.get(), nullptr, nullptr), "accept"));
    Pass(client, server);
    return std::pair(std::move(client), std::move(server));
  };
  const auto first = call(kClient, TestNetwork::kServerV4, Rig::kPort, service);
  Pass(first.second, first.first);  // which shows the service's process
  uint64_t most_holds = 0;
  const Micros end = MonotonicNow() + 10 * kSecond;  // a plan takes over after that
  for (int i = 0; i < 200 && MonotonicNow() < end; ++i) {
    path.Earn(1000);
    const uint64_t before = path.instance().holds;
    const auto request = call(kClient, TestNetwork::kServerV4, Rig::kPort, service);
    const auto own_call = call(kServer, TestNetwork::kClientV6, kProxyPort, balancer);
    const auto back = call(kClient, TestNetwork::kServerV4, Rig::kPort, service);
    for (const auto* ends : {&back, &own_call, &request}) Pass(ends->second, ends->first);
    most_holds = std::max(most_holds, path.instance().holds - before);
  }
  EXPECT_EQ(most_holds, 1U);
}

}  // namespace
}  // namespace ripplemap

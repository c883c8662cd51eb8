// Which calls from an instance's own host earn it holds.
#include <gtest/gtest-spi.h>

#include <array>
#include <thread>

#include "tests/agent/rig/sockets.h"
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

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

}  // namespace
}  // namespace ripplemap

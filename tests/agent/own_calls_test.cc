// Which calls from an instance's own host earn it holds.
#include <gtest/gtest-spi.h>

#include <array>
#include <thread>

#include "tests/agent/rig/sockets.h"
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

constexpr uint16_t kProxyPort = 15001;
constexpr uint16_t kListedProxyPort = 15002;

// One port has a request from outside. Returns whether many local calls to Rig::kPort get a trial.
bool LocalCallsEarn(const std::function<void(int calls)>& call, uint16_t outside_port = 81) {
  const TestNetwork network;
  std::optional<LoadServer> service;
  VisitNode(kServer, [&] { service.emplace(Rig::kPort); });
  BareDatapath path;
  pb::HostPlan plan = Rig::Plan(1, 0);
  plan.mutable_instances(0)->add_listeners()->set_port(81);
  plan.add_instances()->add_listeners()->set_port(kListedProxyPort);
  path.Plan(plan);
  const Frame syn = {.to_port = outside_port};
  path.Receive(syn);
  path.Send(syn.Answer(TH_SYN | TH_ACK));
  path.Receive(syn.Answer(TH_SYN | TH_ACK).Answer(TH_ACK | TH_PUSH, 100));
  call(100);
  EXPECT_GT(path.instance().requests, 100U);
  return path.instance().trials > 0;
}

// From this program, which also answers for the instance.
void Call(const char* node, const char* address, uint16_t port, int calls) {
  VisitNode(node, [&] {
    for (int i = 0; i < calls; ++i) {
      const Descriptor connection = Connect(address, port);
      std::array<Answer, kLoadRequestBytes> request{Answer::kShortAndClose};
      send(connection.get(), request.data(), sizeof request, 0);
      recv(connection.get(), request.data(), sizeof request, MSG_WAITALL);
    }
  });
}

void CallLocally(uint16_t port, int calls) { Call(kServer, "127.0.0.1", port, calls); }

TEST(OwnCallsTest, CallsFromAProgramThatAnswersForTheInstanceEarnNoHolds) {
  EXPECT_FALSE(LocalCallsEarn([](int calls) { CallLocally(Rig::kPort, calls); }));
}

TEST(OwnCallsTest, NorDoTheyOnItsOnlyPort) {
  EXPECT_FALSE(LocalCallsEarn([](int calls) { CallLocally(Rig::kPort, calls); }, Rig::kPort));
}

// From another program.
void CallAsNeighbour(uint16_t port, int calls) {
  ShellIn(kServer, fmt::format("bash -c 'for i in $(seq {}); do exec 3<>/dev/tcp/127.0.0.1/{}; "
                               "printf \"\\1%{}s\" >&3; cat <&3; done'",
                               calls, port, kLoadRequestBytes - 1));
}

TEST(OwnCallsTest, ANeighboursCallsDo) {
  EXPECT_TRUE(LocalCallsEarn([](int calls) { CallAsNeighbour(Rig::kPort, calls); }));
}

// The client's node stands for another host of the service: this program answers here and calls from there.
TEST(KnownIssue, CallsFromASiblingInstanceEarnHolds) {
  const bool earn =
      LocalCallsEarn([](int calls) { Call(kClient, TestNetwork::kServerV4, Rig::kPort, calls); });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(earn), "");
}

// Starts a program that takes so many calls, at either of its ports. It passes them on to the instance, but
// for those of a handshake, which it echoes.
std::jthread StartProxy(int calls) {
  constexpr const char* kProxy = R"(
import select, socket
listeners = [socket.create_server(("127.0.0.1", port)) for port in ({4}, {0})]
for _ in range({1}):
    with select.select(listeners, [], [], 60)[0].pop().accept()[0] as caller:
        if caller.recv(1, socket.MSG_PEEK) == b"h":
            while flight := caller.recv(99):
                caller.sendall(flight)
            continue
        with socket.create_connection(("127.0.0.1", {2})) as callee:
            callee.sendall(caller.recv({3}, socket.MSG_WAITALL))
            caller.sendall(callee.makefile("rb").read())
)";
  std::jthread proxy([=] {
    ShellIn(kServer,
            fmt::format("python3 -c '{}'", fmt::format(fmt::runtime(kProxy), kProxyPort, calls, Rig::kPort,
                                                       kLoadRequestBytes, kListedProxyPort)));
  });
  AwaitCount([&] { return ShellIn(kServer, fmt::format("ss -Hltn sport = {}", kProxyPort)).size(); }, 1);
  return proxy;
}

TEST(OwnCallsTest, CallsThatComeBackThroughALocalProxyEarnNoHolds) {
  EXPECT_FALSE(LocalCallsEarn([](int calls) {
    const std::jthread proxy = StartProxy(calls + 10);
    CallLocally(kProxyPort, 1);
    CallAsNeighbour(kProxyPort, 10);
    CallLocally(kProxyPort, calls - 1);
  }));
}

TEST(OwnCallsTest, TheCallsOfOthersThroughTheSameProxyDo) {
  EXPECT_TRUE(LocalCallsEarn([](int calls) {
    const std::jthread proxy = StartProxy(calls + 10);
    CallLocally(kProxyPort, 10);
    CallAsNeighbour(kProxyPort, calls);
  }));
}

TEST(OwnCallsTest, SoDoThoseThroughItsListedPort) {
  EXPECT_TRUE(LocalCallsEarn([](int calls) {
    const std::jthread proxy = StartProxy(calls + 10);
    CallLocally(kProxyPort, 10);
    CallAsNeighbour(kListedProxyPort, calls);
  }));
}

TEST(OwnCallsTest, TheTurnsOfOthersHandshakesWithTheProxyPayForNoOwnCalls) {
  EXPECT_FALSE(LocalCallsEarn([](int calls) {
    const std::jthread proxy = StartProxy(calls + 10);
    CallLocally(kProxyPort, 1);
    // 64 bytes end a TLS handshake, so the turns count as its own however late they come.
    ShellIn(kServer, fmt::format("bash -c 'for i in $(seq 10); do exec 3<>/dev/tcp/127.0.0.1/{}; for j in "
                                 "$(seq 10); do printf h%63s >&3; read -N64 <&3; done; exec 3>&-; done'",
                                 kProxyPort));
    CallLocally(kProxyPort, calls - 1);
  }));
}

}  // namespace
}  // namespace ripplemap

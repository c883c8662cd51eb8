// Which calls from an instance's own host earn it holds.
#include <gtest/gtest-spi.h>

#include <array>
#include <thread>

#include "plumbing/base/packed_addresses.h"
#include "tests/agent/rig/sockets.h"
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

constexpr uint16_t kProxyPort = 15001;
constexpr uint16_t kListedProxyPort = kProxyPort + 1;
constexpr uint16_t kSecondProxyPort = 15003;
constexpr const char* kSibling = "10.9.0.7";

// `outside_port` has a request from outside. Returns whether many local calls to Rig::kPort get a trial.
bool LocalCallsEarn(const std::function<void(int calls)>& call, std::optional<uint16_t> outside_port = 81,
                    const std::function<void()>& prepare = {}) {
  const TestNetwork network;
  if (prepare) prepare();
  std::optional<LoadServer> service;
  VisitNode(kServer, [&] { service.emplace(Rig::kPort); });
  BareDatapath path;
  pb::HostPlan plan = Rig::Plan(1, 0);
  plan.mutable_instances(0)->add_listeners()->set_port(81);
  plan.mutable_instances(0)->set_sibling_clients(PackAddresses({Address::Parse(kSibling).value()}));
  plan.add_instances()->add_listeners()->set_port(kListedProxyPort);
  path.Plan(plan);
  if (outside_port) {
    const Frame syn = {.to_port = *outside_port};
    path.Receive(syn);
    path.Send(syn.Answer(TH_SYN | TH_ACK));
    path.Receive(syn.Answer(TH_SYN | TH_ACK).Answer(TH_ACK | TH_PUSH, 100));
  }
  call(100);
  EXPECT_GE(path.instance().requests, outside_port ? 101U : 100U);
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
void CallAsNeighbour(uint16_t port, int calls, const char* node = kServer,
                     const char* address = "127.0.0.1") {
  ShellIn(node, fmt::format("bash -c 'for i in $(seq {}); do exec 3<>/dev/tcp/{}/{}; "
                            "printf \"\\1%{}s\" >&3; cat <&3; done'",
                            calls, address, port, kLoadRequestBytes - 1));
}

TEST(OwnCallsTest, ANeighboursCallsDo) {
  EXPECT_TRUE(LocalCallsEarn([](int calls) { CallAsNeighbour(Rig::kPort, calls); }));
}

void CallFromAfar(int calls) { Call(kClient, TestNetwork::kServerV4, Rig::kPort, calls); }

void MakeClientASibling() {
  ShellIn(kClient, fmt::format("ip address add {0}/24 dev wire && ip route add {1} dev wire src {0}",
                               kSibling, TestNetwork::kServerV4));
}

TEST(OwnCallsTest, CallsFromAnotherInstancesHostEarnNoHoldsButThoseFromOtherHostsDo) {
  EXPECT_FALSE(LocalCallsEarn(CallFromAfar, Rig::kPort, MakeClientASibling));
  EXPECT_TRUE(LocalCallsEarn(CallFromAfar, Rig::kPort));
}

// As a leader calls a follower, perhaps many times for one request.
TEST(OwnCallsTest, AnInstanceThatOnlyItsSiblingCallsEarnsNoHolds) {
  EXPECT_FALSE(LocalCallsEarn(CallFromAfar, std::nullopt, MakeClientASibling));
  EXPECT_TRUE(LocalCallsEarn(CallFromAfar, std::nullopt));
}

TEST(OwnCallsTest, HealthChecksPayForNoHoldOnASiblingsCalls) {
  const TestNetwork network;
  std::optional<LoadServer> service;
  VisitNode(kServer, [&] { service.emplace(Rig::kPort); });
  BareDatapath path;
  const auto hold = [&](double share) {
    pb::HostPlan plan = Rig::Plan(share, 0);
    plan.mutable_instances(0)->set_sibling_clients(PackAddresses({Address::Parse(kSibling).value()}));
    path.Plan(plan);
  };
  hold(0);
  CallFromAfar(200);
  hold(1);
  MakeClientASibling();
  CallFromAfar(100);
  EXPECT_EQ(path.instance().trials, 0U);
  CallAsNeighbour(Rig::kPort, 100);
  EXPECT_GT(path.instance().trials, 0U);
}

TEST(KnownIssue, AnotherProgramOnASiblingsHostEarnsNoHoldsBesideAHealthCheck) {
  const auto call = [](int calls) { CallAsNeighbour(Rig::kPort, calls, kClient, TestNetwork::kServerV4); };
  const bool earn = LocalCallsEarn(call, Rig::kPort, MakeClientASibling);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(earn), "");
}

// The client's node stands for a balancer: this program answers here, and its calls come back from there.
TEST(KnownIssue, CallsThatComeBackFromAnotherAddressEarnHolds) {
  const bool earn = LocalCallsEarn(CallFromAfar);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(earn), "");
}

// The instance is in one container, and is called from another at an address that the host translates.
bool CallsThroughNatEarn(bool own) {
  std::optional<LoadServer> service;
  const auto prepare = [&] {
    AddBridgedContainer();
    RunProgram({"ip", "netns", "add", "pod"});
    ShellIn(kServer,
            "ip link add veth2 type veth peer name eth0 netns pod && ip link set veth2 master br0 up && "
            "sysctl -qw net.bridge.bridge-nf-call-iptables=1 && nft 'table ip n { chain c { "
            "type nat hook prerouting priority -100; ip daddr 10.96.0.10 dnat to 172.17.0.3; }; }'");
    ShellIn("pod", "ip address add 172.17.0.3/16 dev eth0 && ip link set eth0 up");
    ShellIn("box", "ip route add default via 172.17.0.1");
    VisitNode("pod", [&] { service.emplace(Rig::kPort); });
  };
  const auto call = [&](int calls) {
    own ? Call("box", "10.96.0.10", Rig::kPort, calls)
        : CallAsNeighbour(Rig::kPort, calls, "box", "10.96.0.10");
  };
  const bool earn = LocalCallsEarn(call, Rig::kPort, prepare);
  for (const char* node : {"box", "pod"}) RunProgram({"ip", "netns", "delete", node});
  return earn;
}

TEST(OwnCallsTest, ItsOwnCallsThroughTheHostsNatEarnNoHoldsButANeighboursDo) {
  EXPECT_FALSE(CallsThroughNatEarn(true));
  EXPECT_TRUE(CallsThroughNatEarn(false));
}

// Starts a program that takes so many calls, at either of its ports. It passes them on to `callee`, but
// for those of a handshake, which it echoes.
std::jthread StartProxy(int calls, uint16_t port = kProxyPort, uint16_t callee = Rig::kPort) {
  constexpr const char* kProxy = R"(
import select, socket
listeners = [socket.create_server(("", port)) for port in ({4}, {0})]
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
    ShellIn(kServer, fmt::format("python3 -c '{}'", fmt::format(fmt::runtime(kProxy), port, calls, callee,
                                                                kLoadRequestBytes, port + 1)));
  });
  AwaitCount([&] { return ShellIn(kServer, fmt::format("ss -Hltn sport = {}", port)).size(); }, 1);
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

TEST(OwnCallsTest, NorDoThoseThroughTwoProxies) {
  EXPECT_FALSE(LocalCallsEarn([](int calls) {
    const std::jthread inner = StartProxy(calls + 10);
    const std::jthread outer = StartProxy(calls + 10, kSecondProxyPort, kProxyPort);
    CallLocally(kSecondProxyPort, calls + 10);
  }));
}

TEST(OwnCallsTest, AnAnswerOfTheOuterProxyToAnotherPaysForOnlyOneCall) {
  EXPECT_FALSE(LocalCallsEarn([](int calls) {
    const std::jthread inner = StartProxy(calls + 10);
    const std::jthread outer = StartProxy(calls + 10, kSecondProxyPort, kProxyPort);
    CallLocally(kSecondProxyPort, 2);
    CallAsNeighbour(kSecondProxyPort, 10);
    CallLocally(kSecondProxyPort, calls - 2);
  }));
}

TEST(OwnCallsTest, TheCallsOfOthersThroughTheSameProxyDo) {
  EXPECT_TRUE(LocalCallsEarn([](int calls) {
    const std::jthread proxy = StartProxy(calls + 10);
    CallLocally(kProxyPort, 10);
    CallAsNeighbour(kProxyPort, calls);
  }));
}

TEST(OwnCallsTest, SoDoThoseThroughTwoProxies) {
  EXPECT_TRUE(LocalCallsEarn([](int calls) {
    const std::jthread inner = StartProxy(calls + 10);
    const std::jthread outer = StartProxy(calls + 10, kSecondProxyPort, kProxyPort);
    CallLocally(kSecondProxyPort, 10);
    CallAsNeighbour(kSecondProxyPort, calls);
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

TEST(KnownIssue, ASiblingsCallsThroughALocalProxyEarnHolds) {
  const auto call = [](int calls) {
    const std::jthread proxy = StartProxy(calls);
    Call(kClient, TestNetwork::kServerV4, kProxyPort, calls);
  };
  const bool earn = LocalCallsEarn(call, std::nullopt, MakeClientASibling);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(earn), "");
}

}  // namespace
}  // namespace ripplemap

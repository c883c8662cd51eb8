// Which workload has which socket, where its traffic alone doesn't tell.
#include <sys/mount.h>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/wire_address.h"
#include "tests/owners/fixture.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SocketsTest : public OwnersTest {
 protected:
  static void AwaitSockets(const std::string& node, const std::string& filter, int count = 1) {
    ShellIn(node, fmt::format("until [ $(ss -Htn {} | wc -l) = {} ]; do sleep 0.02; done", filter, count));
  }
  // As "name address:port".
  std::set<std::string> Servers() {
    std::set<std::string> lines;
    for (const OwnerRecord& owner : owners().TakeOthers()) {
      for (const ListenerRecord& socket : owner.listeners) {
        lines.insert(fmt::format("{} {}:{}", owner.container.empty() ? owner.command : owner.container,
                                 socket.address.ToString(), socket.port));
      }
    }
    return lines;
  }
  pb::HostPlan List(uint16_t port, const char* address = "") {
    pb::HostPlan plan;
    pb::InstancePlan& instance = *plan.add_instances();
    instance.set_budget_ppm(20'000);
    instance.add_listeners()->set_port(port);
    instance.mutable_listeners(0)->set_address(address);
    translations().SetPlan(plan);
    owners().SetPlan(plan);
    return plan;
  }
  OpenConnections Census() {
    OpenConnections open;
    ripplemesh::VisitNode(kHost, [&] { open = ListOpenConnections(); });
    owners().Attribute(open);
    return open;
  }
  size_t EventsOnLoopback() const {
    return std::ranges::count_if(events_, [](const Event& event) {
      return HasTuple(event.kind) && FromWire(event.tuple.server).IsLoopback();
    });
  }
};

TEST_F(SocketsTest, ServersThatHaveSentNothingAreListedOnTheHostAndInItsContainers) {
  AddContainer("box", "172.17.0.2");
  ShellIn("box", "ip address add fd17::2/64 dev eth0 nodad");
  Start("box", "named standby echo 80");
  AwaitSockets("box", "-l");
  StartAgent();
  WatchFor(0);
  Start(kHost, "echo 81");
  EXPECT_TRUE(WatchUntil([&] { return Servers().size() >= 3; }));
  EXPECT_THAT(Servers(), ElementsAre("python3 :::81", "standby 172.17.0.2:80", "standby fd17::2:80"))
      << "the other host's are not among them";
}

TEST_F(SocketsTest, SoIsAnIdleUdpServer) {
  Start(kHost, "udp_echo 514");
  EXPECT_TRUE(WatchUntil([&] { return Servers() == std::set<std::string>{"python3 :::514"}; }));
}

TEST_F(SocketsTest, AContainerThatIsMadeAnewHasItsPublishedPortBeforeAnybodyDialsIt) {
  AddContainer("old", "172.17.0.2");
  AddNatRule("prerouting", "ip daddr 10.9.0.2 tcp dport 8080 dnat ip to 172.17.0.2:80");
  Process& old = Start("old", "named admin echo 80");
  AwaitSockets("old", "-l");
  StartAgent();
  List(8080, "10.9.0.2");
  ASSERT_EQ(Start(kOtherHost, "ask_times 3 8080 10.9.0.2").Wait(kMinute), 0);
  ASSERT_TRUE(WatchUntil([&] { return Servers().contains("admin 10.9.0.2:8080"); }));
  old.Stop();
  RemoveContainer("old");
  AddContainer("other", "172.17.0.2");
  AddContainer("new", "172.17.0.3");
  Start("other", "named blog echo 80");
  Start("new", "named admin echo 80");
  const std::set<std::string> wanted = {"admin 10.9.0.2:8080", "admin 172.17.0.3:80", "blog 172.17.0.2:80"};
  WatchFor(kDrainTime);  // for which the old one is remembered
  EXPECT_TRUE(WatchUntil([&] { return Servers() == wanted; })) << testing::PrintToString(Servers());
}

TEST_F(SocketsTest, ATwinOfThatContainerDoesNotGetThePort) {
  AddContainer("one", "172.17.0.2");
  AddContainer("two", "172.17.0.3");
  AddNatRule("prerouting", "ip daddr 10.9.0.2 tcp dport 8080 dnat ip to 172.17.0.2:80");
  for (const char* node : {"one", "two"}) {
    Start(node, "named app echo 80");
    AwaitSockets(node, "-l");
  }
  StartAgent();
  List(8080, "10.9.0.2");
  ASSERT_EQ(Start(kOtherHost, "ask_times 3 8080 10.9.0.2").Wait(kMinute), 0);
  WatchFor(2 * kSecond);
  std::multiset<size_t> listeners;
  for (const OwnerRecord& owner : owners().TakeOthers()) listeners.insert(owner.listeners.size());
  EXPECT_THAT(listeners, ElementsAre(1, 2));
}

TEST_F(SocketsTest, ARuntimeThatOnlyReservesAPublishedPortIsNoServer) {
  Start(kHost, "called conmon hold_port 80");
  Start(kHost, "echo 81");
  AwaitSockets(kHost, "-l", 2);
  WatchFor(0);
  EXPECT_THAT(Servers(), ElementsAre("python3 :::81"));
}

TEST_F(SocketsTest, ASocketOfTwoUnitsIsHeldForNeitherThoughOneHasNeverAnswered) {
  const std::filesystem::path root = "/run/cgroups";
  std::filesystem::create_directories(root);
  ASSERT_EQ(mount("none", root.c_str(), "cgroup2", 0, nullptr), 0);
  const std::filesystem::path own = root / fmt::format("owners-test-{}", MonotonicNow());
  const auto start = [&](const char* unit) -> Process& {
    std::filesystem::create_directories(own / unit);
    return Start(kHost, fmt::format("in_cgroup {} share_port 80", (own / unit).string()));
  };
  StartAgent();
  const pb::HostPlan plan = List(80);
  const auto is_held = [&] {
    pb::HostPlan restricted = plan;
    owners().Restrict(restricted);
    return restricted.instances(0).budget_ppm() != 0;
  };
  Process& shop = start("shop.service");
  AwaitSockets(kHost, "-l");
  EXPECT_EQ(Start(kOtherHost, "ask_times 3 80 10.9.0.2").Wait(kMinute), 0);
  WatchFor(kSecond);
  EXPECT_TRUE(is_held());

  Process& pay = start("pay.service");
  EXPECT_TRUE(WatchUntil([&] { return !is_held(); }));
  pb::AgentHealth health;
  owners().Report(health);
  EXPECT_THAT(health.strangers(), ElementsAre(testing::HasSubstr("shop.service and pay.service")));

  for (int i = 0; i < 20; ++i) Start(kOtherHost, "ask_times 1 80 10.9.0.2").Wait(kMinute);
  WatchFor(kSecond);
  std::set<std::string> strangers;
  for (const OwnerRecord& owner : owners().TakeOthers()) {
    if (!owner.taken.empty()) strangers.insert(owner.unit);
  }
  EXPECT_THAT(strangers, ElementsAre("pay.service"));
  EXPECT_EQ(owners().Server(*Address::Parse("10.9.0.2"), 80, false), nullptr);

  pay.Stop();
  EXPECT_TRUE(WatchUntil(is_held));
  shop.Stop();
  for (const char* folder : {"shop.service", "pay.service", ""}) std::filesystem::remove(own / folder);
  umount(root.c_str());
}

TEST_F(SocketsTest, ASocketPairIsNoCall) {
  StartAgent();
  Start(kHost, "wakes_itself 7001");
  EXPECT_TRUE(IsCalledBy(7001, "python3:"));
  EXPECT_EQ(EventsOnLoopback(), 0U);
  for (const auto& [cookie, connection] : Census()) EXPECT_EQ(connection.ends.server_port, 7001);
}

TEST_F(SocketsTest, NorIsOneThatIsOlderThanTheAgent) {
  Start(kHost, "holds_pair");
  AwaitSockets(kHost, "state established", 2);
  WatchFor(0);
  EXPECT_THAT(Census(), IsEmpty());
}

TEST_F(SocketsTest, ButACallToAnotherProgramOnSuchAPortIs) {
  Start(kHost, "accept_once 40000 stays");
  AwaitSockets(kHost, "-l");
  Start(kHost, "connect_once 40000 127.0.0.1 stays");
  AwaitSockets(kHost, "state established", 2);
  WatchFor(0);
  EXPECT_EQ(Census().size(), 1U);
}

TEST_F(SocketsTest, AndSoIsAServicesCallToItsOwnListedPort) {
  StartAgent();
  List(40'000);
  Start(kHost, "pooled 40000 40000 127.0.0.1");
  EXPECT_TRUE(IsCalledBy(40'000, "python3:40000"));
  EXPECT_EQ(Census().size(), 1U);
}

class SidecarTest : public SocketsTest {
 protected:
  SidecarTest() {
    AddNatRule("output", "meta mark != 7 tcp dport 7001 redirect to :15001");
    StartAgent();
  }
  void StartCaller() {
    AwaitSockets(kHost, "-l");
    Start(kHost, "service 80 7001");
  }
};

TEST_F(SidecarTest, ACallBelongsToTheSocketThatWasDialed) {
  Start(kHost, "sidecar 15001");
  StartCaller();
  EXPECT_TRUE(WatchUntil([&] {
    return CallersOf(7001) == std::set<std::string>{"python3:15001", "python3:80"};
  }));
  events_.clear();
  WatchFor(kSecond);
  EXPECT_THAT(Requests(kSideOutbound), ElementsAre("10.9.0.2 to 10.9.0.1:7001"));
}

TEST_F(SidecarTest, SoDoesASingleCall) {
  Start(kHost, "sidecar 15001");
  AwaitSockets(kHost, "-l");
  ASSERT_EQ(Start(kHost, "call 7001").Wait(kMinute), 0);
  WatchFor(kSecond);
  EXPECT_EQ(calls_[7001].size(), 2U) << "the caller's and the sidecar's";
}

TEST_F(SidecarTest, IfNoCallGoesOnThereItIsTheProxysUntilThatHasHadTimeToBeAdopted) {
  List(80);
  Start(kHost, "echo 15001");
  StartCaller();
  EXPECT_TRUE(IsCalledBy(15'001, "python3:80"));
  WatchFor(15 * kSecond);
  EXPECT_THAT(CallersOf(7001), IsEmpty());
  EXPECT_TRUE(IsCalledBy(7001, "python3:80"));
}

TEST_F(SidecarTest, AListedSidecarIsCalledAsWell) {
  List(15'001);
  Start(kHost, "sidecar 15001");
  StartCaller();
  EXPECT_TRUE(WatchUntil([&] { return CallersOf(7001).contains("python3:80"); }));
  EXPECT_TRUE(IsCalledBy(15'001, "python3:80"));
}

TEST_F(SidecarTest, AListedServiceThatAnswersByItselfIsTheOnlyOneCalled) {
  List(15'001);
  Start(kHost, "echo 15001");
  StartCaller();
  EXPECT_TRUE(IsCalledBy(15'001, "python3:80"));
  EXPECT_THAT(CallersOf(7001), IsEmpty());
}

}  // namespace
}  // namespace ripplemap

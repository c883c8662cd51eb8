#include <csignal>

#include "mesh/lab/sandbox.h"
#include "tests/owners/fixture.h"

namespace ripplemap {
namespace {

// The host leads port 80 of 10.96.0.0/16 to its own port 80, where a service listens on every address.
class RedirectTest : public OwnersTest {
 protected:
  static constexpr const char* kShared = "10.96.0.10";

  RedirectTest() {
    AddNatRule("prerouting", "ip daddr 10.96.0.0/16 tcp dport 80 redirect");
    ShellIn(kOtherHost, "ip route add 10.96.0.0/16 via 10.9.0.2");
    Start(kHost, "service 80 7001");
    ShellIn(kHost, "until ss -Hltn | grep -q :80; do sleep 0.02; done");
    StartAgent();
  }

  void ListSharedAddress(pb::HostPlan plan = {}) {
    pb::InstancePlan::Socket& socket = *plan.add_instances()->add_listeners();
    socket.set_address(kShared);
    socket.set_port(80);
    socket.set_shared(true);
    translations().SetPlan(plan);
    owners().SetPlan(plan);
  }
  void Call(const std::string& address) {
    ASSERT_EQ(Start(kOtherHost, "ask_times 3 80 " + address).Wait(kMinute), 0);
    WatchFor(0);
  }
  const OwnerRecord* ServerAt(const char* address) {
    return owners().Server(*Address::Parse(address), 80, false);
  }
  // Leads the shared address to port 8080 instead, where a service calls 7002.
  void LeadToAnotherPort() {
    ShellIn(kHost, "nft insert rule inet nat prerouting ip daddr 10.96.0.10 tcp dport 80 redirect to :8080");
    Start(kHost, "service 8080 7002");
    ShellIn(kHost, "until ss -Hltn | grep -q :8080; do sleep 0.02; done");
  }
  bool CallerHasSharedAddress(uint16_t callee = 7001,
                              std::vector<ListenerRecord> OwnerRecord::*list = &OwnerRecord::listeners) {
    const OwnerRecord* caller = LastCallerOf(callee);
    return caller != nullptr &&
           std::ranges::count(caller->*list, ListenerRecord{*Address::Parse(kShared), 80}) != 0;
  }
  // Whether it has the name as one that makes it only a suspect.
  bool IsSuspect(uint16_t callee) { return CallerHasSharedAddress(callee, &OwnerRecord::learned); }
  // Leaves a connection idle that was led to port 8080, and one that dialed it. Then starts a new agent.
  void OpenIdleConnections() {
    LeadToAnotherPort();
    Start(kOtherHost, "subscriber 8001 80 10.96.0.10");
    Start(kOtherHost, "subscriber 8002 8080 10.9.0.2");
    ShellIn(kHost, "until [ $(ss -Htn state established sport 8080 | wc -l) = 2 ]; do sleep 0.02; done");
    StartAgent();
    ListSharedAddress();
  }
  std::multiset<std::string> ServersInCensus(const std::string& asking_in = kHost) {
    OpenConnections open;
    ripplemesh::VisitNode(kHost, [&] { open = ListOpenConnections(); });
    ripplemesh::VisitNode(asking_in, [&] { translations().Rename(open); });
    std::multiset<std::string> servers;
    for (const auto& [cookie, connection] : open) {
      if (connection.direction == Direction::kInbound)
        servers.insert(fmt::format("{}:{}", connection.ends.server.ToString(), connection.ends.server_port));
    }
    return servers;
  }
};

TEST_F(RedirectTest, ATransparentProxyGetsNoneOfTheAddressesThatItAnswersFor) {
  ListSharedAddress();
  Call("10.96.1.1");
  Call(kShared);
  EXPECT_EQ(ServerAt(kShared), nullptr);
  EXPECT_EQ(ServerAt("10.96.1.1"), nullptr);
  EXPECT_FALSE(CallerHasSharedAddress());
}

TEST_F(RedirectTest, AFloatingAddressDoesNotStayWithWhoeverAnsweredThere) {
  ListSharedAddress();
  ShellIn(kHost, "ip address add 10.96.0.10/32 dev wire");
  ripplemesh::VisitNode(kHost, [&] { interfaces().Poll(); });
  Call(kShared);
  EXPECT_TRUE(WatchUntil([&] { return ServerAt(kShared) != nullptr; }));
  ShellIn(kHost, "ip address delete 10.96.0.10/32 dev wire");
  ripplemesh::VisitNode(kHost, [&] { interfaces().Poll(); });
  WatchFor(kSecond);
  EXPECT_EQ(ServerAt(kShared), nullptr);
  EXPECT_FALSE(CallerHasSharedAddress());
}

TEST_F(RedirectTest, AStandInDoesNotStayTheServiceOnceTheAddressHasLeft) {
  ListSharedAddress();
  Call(kShared);
  ShellIn(kHost, "nft flush ruleset");
  WatchFor(kDrainTime + 2 * kSecond);
  Call("10.9.0.2");
  ASSERT_TRUE(WatchUntil([&] { return LastCallerOf(7001) != nullptr; }));
  EXPECT_FALSE(CallerHasSharedAddress());
}

TEST_F(RedirectTest, WhoeverAnswersBehindARedirectIsASuspectHoweverLongItIsQuiet) {
  ListSharedAddress();
  LeadToAnotherPort();
  Call(kShared);
  ASSERT_TRUE(WatchUntil([&] { return IsSuspect(7002); }));
  WatchFor(kDrainTime + kSecond);
  EXPECT_TRUE(WatchUntil([&] { return IsSuspect(7002); }));
}

TEST_F(RedirectTest, SoIsAContainerBehindASharedAddress) {
  AddContainer("box", "172.17.0.2");
  ListSharedAddress();
  ShellIn(kHost,
          "nft insert rule inet nat prerouting ip daddr 10.96.0.10 tcp dport 80 dnat ip to 172.17.0.2");
  Start("box", "service 80 7002");
  ShellIn(kOtherHost, "ip route add 172.17.0.0/16 via 10.9.0.2");
  ShellIn("box", "until ss -Hltn | grep -q :80; do sleep 0.02; done");
  Call(kShared);
  EXPECT_TRUE(WatchUntil([&] { return IsSuspect(7002); }));

  // Nothing tells it from the service's own container, so its direct clients are the service's.
  events_.clear();
  Call("172.17.0.2");
  EXPECT_THAT(Requests(kSideInbound), testing::ElementsAre("10.9.0.1 to 10.96.0.10:80"));
}

TEST_F(RedirectTest, AnIdleConnectionIsListedAsItWasDialed) {
  OpenIdleConnections();
  for (int census = 0; census < 2; ++census)
    EXPECT_THAT(ServersInCensus(), testing::ElementsAre("10.9.0.2:8080", "10.96.0.10:80"));
}

TEST_F(RedirectTest, SoIsOneThatIsTrackedInAZone) {
  for (const char* hook : {"prerouting", "output"}) {
    ShellIn(
        kHost,
        fmt::format(
            "nft 'table ip raw {{ chain {0} {{ type filter hook {0} priority -300; ct zone set 7; }}; }}'",
            hook));
  }
  OpenIdleConnections();
  EXPECT_THAT(ServersInCensus(), testing::ElementsAre("10.9.0.2:8080", "10.96.0.10:80"));
}

// The other host tracks nothing, so a question that is put there gets no answer.
TEST_F(RedirectTest, AQuestionThatTheTrackerDidNotAnswerIsAskedAgain) {
  OpenIdleConnections();
  EXPECT_THAT(ServersInCensus(kOtherHost), testing::ElementsAre("10.9.0.2:8080", "10.9.0.2:8080"));
  EXPECT_THAT(ServersInCensus(), testing::ElementsAre("10.9.0.2:8080", "10.96.0.10:80"));
}

TEST_F(RedirectTest, AUdpServerHasThePortThatIsLedToIt) {
  AddNatRule("prerouting", "udp dport 53 redirect to :5353");
  Start(kHost, "udp_echo 5353");
  ShellIn(kHost, "until ss -Hlun | grep -q :5353; do sleep 0.02; done");
  ASSERT_EQ(Start(kOtherHost, "ask_udp 53 10.9.0.2").Wait(kMinute), 0);
  WatchFor(kSecond);
  EXPECT_EQ(Describe(owners().Server(*Address::Parse("10.9.0.2"), 53, true)), "python3:53/udp,5353/udp");
}

TEST_F(RedirectTest, AUdpClientDoesNotHaveThePortThatItIsTranslatedTo) {
  AddNatRule("postrouting", "udp sport 5353 snat ip to 10.9.0.2:53");
  Start(kOtherHost, "udp_echo 7053");
  ShellIn(kOtherHost, "until ss -Hlun | grep -q :7053; do sleep 0.02; done");
  ASSERT_EQ(Start(kHost, "ask_udp 7053 10.9.0.1 5353").Wait(kMinute), 0);
  WatchFor(kSecond);
  EXPECT_EQ(owners().Server(*Address::Parse("10.9.0.2"), 53, true), nullptr);
}

TEST_F(RedirectTest, AFloatingAddressBelongsToItsProcessBetweenRequests) {
  ListSharedAddress();
  ShellIn(kHost, "nft flush ruleset && ip address add 10.96.0.10/32 dev wire");
  ripplemesh::VisitNode(kHost, [&] { interfaces().Poll(); });
  Call(kShared);
  WatchFor(kDrainTime + kSecond);
  EXPECT_TRUE(WatchUntil([&] { return CallerHasSharedAddress(); }));
}

TEST_F(RedirectTest, ASharedAddressBelongsToTheProcessThatAnswersUnderIt) {
  ListSharedAddress();
  Call(kShared);
  ASSERT_TRUE(WatchUntil([&] { return LastCallerOf(7001) != nullptr; }));
  WatchFor(kSecond);
  EXPECT_TRUE(WatchUntil([&] { return CallerHasSharedAddress(); }));
}

TEST_F(RedirectTest, ASharedAddressThatOnlyItsOwnHostCallsBelongsToItsProcess) {
  ListSharedAddress();
  AddNatRule("output", "ip daddr 10.96.0.10 tcp dport 80 redirect");
  ShellIn(kHost, "ip route add 10.96.0.10 via 10.9.0.1");
  ASSERT_EQ(Start(kHost, "ask_times 3 80 10.96.0.10").Wait(kMinute), 0);
  ASSERT_TRUE(WatchUntil([&] { return ServerAt("127.0.0.1") != nullptr; }));
  EXPECT_TRUE(WatchUntil([&] { return CallerHasSharedAddress(); }));
}

TEST_F(RedirectTest, AStandInsOwnClientsAreNotTheServicesOnceItsAddressHasLeft) {
  ListSharedAddress();
  AddContainer("box", "172.17.0.2");
  Start("box", "echo 80");
  ShellIn("box", "until ss -Hltn | grep -q :80; do sleep 0.02; done");
  ShellIn(kHost, "nft insert rule inet nat prerouting ip daddr 10.96.0.10 dnat ip to 172.17.0.2");
  Call(kShared);

  ShellIn(kHost, "nft flush ruleset");
  ShellIn(kOtherHost, "ip route add 172.17.0.0/16 via 10.9.0.2");
  WatchFor(kDrainTime + kSecond);
  events_.clear();
  Call("172.17.0.2");
  EXPECT_THAT(Requests(kSideInbound), testing::Not(testing::Contains("10.9.0.1 to 10.96.0.10:80")));
  EXPECT_THAT(Requests(kSideInbound), testing::Contains("10.9.0.1 to 172.17.0.2:80"));
}

}  // namespace
}  // namespace ripplemap

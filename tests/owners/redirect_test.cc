#include <gtest/gtest-spi.h>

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

  void ListSharedAddress() {
    pb::HostPlan plan;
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
  bool CallerHasSharedAddress() {
    const OwnerRecord* caller = LastCallerOf(7001);
    return caller != nullptr &&
           std::ranges::count(caller->listeners, ListenerRecord{*Address::Parse(kShared), 80}) != 0;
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

using KnownIssueOfRedirects = RedirectTest;

TEST_F(KnownIssueOfRedirects, ASharedAddressBelongsToTheProcessThatAnswersUnderIt) {
  ListSharedAddress();
  Call(kShared);
  ASSERT_TRUE(WatchUntil([&] { return LastCallerOf(7001) != nullptr; }));
  WatchFor(kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(CallerHasSharedAddress()), "CallerHasSharedAddress");
}

TEST_F(KnownIssueOfRedirects, ASharedAddressThatOnlyItsOwnHostCallsBelongsToItsProcess) {
  ListSharedAddress();
  AddNatRule("output", "ip daddr 10.96.0.10 tcp dport 80 redirect");
  ShellIn(kHost, "ip route add 10.96.0.10 via 10.9.0.1");
  ASSERT_EQ(Start(kHost, "ask_times 3 80 10.96.0.10").Wait(kMinute), 0);
  ASSERT_TRUE(WatchUntil([&] { return ServerAt("127.0.0.1") != nullptr; }));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(CallerHasSharedAddress()), "CallerHasSharedAddress");
}

}  // namespace
}  // namespace ripplemap

#include "mesh/lab/sandbox.h"
#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/owners/unwatched_services.h"
#include "tests/agent/rig/rig.h"
#include "tests/owners/fixture.h"

namespace ripplemap {
namespace {

using testing::HasSubstr;

constexpr char kAddMachine[] =
    "ip link add virbr0 up type bridge && ip address add 192.168.122.1/24 dev virbr0 && "
    "ip tuntap add vnet0 mode tap && ip link set vnet0 master virbr0 up";

pb::HostPlan PlanFor(const std::string& address, uint16_t port) {
  pb::HostPlan plan;
  pb::InstancePlan::Socket& socket = *plan.add_instances()->add_listeners();
  socket.set_address(address);
  socket.set_port(port);
  socket.set_container(address != TestNetwork::kServerV4);
  return plan;
}

class GuestTest : public OwnersTest {
 protected:
  void Serve() {
    Start("box", "echo 80");
    ShellIn("box", "until ss -Hltn | grep -q :80; do sleep 0.02; done");
  }

  void Ask(const std::string& address, uint16_t port) {
    EXPECT_EQ(Start(kOtherHost, fmt::format("ask_times 1 {} {}", port, address)).Wait(kMinute), 0);
  }

  std::string Doubt(const pb::HostPlan& plan, Micros later = 0) {
    std::string finding;
    ripplemesh::VisitNode(kHost, [&] {
      try {
        CheckServicesAreWatched(programs(), interfaces().WaysToContainers(), plan, MonotonicNow() + later);
      } catch (const Error& error) {
        finding = error.what();
      }
    });
    return finding;
  }
};

TEST_F(GuestTest, AVirtualMachineCastsDoubtOnlyIfTheCatalogHasAServiceInIt) {
  ShellIn(kHost, kAddMachine);
  AddContainer("box", "172.17.0.2");
  StartAgent();
  EXPECT_THAT(Doubt(PlanFor("192.168.122.2", 80)), HasSubstr("192.168.122.2 port 80"));
  // The host's own, a watched container's, and those of containers that have gone.
  for (const char* address : {"10.9.0.2", "172.17.0.2", "172.17.0.3", "10.9.0.77", "172.30.0.2"})
    EXPECT_EQ(Doubt(PlanFor(address, 80)), "") << address;
}

TEST_F(GuestTest, AProxyThatBorrowsAWatchedContainersAddressCastsNoDoubt) {
  AddContainer("box", "172.17.0.2");
  StartAgent();
  ShellIn(kHost,
          "/usr/bin/python3 -c 'from socket import *; s = socket(type=SOCK_DGRAM); "
          "s.setsockopt(SOL_IP, IP_TRANSPARENT, 1); s.bind((\"172.17.0.2\", 0)); s.sendto(bytes(9), "
          "(\"10.9.0.1\", 9))'");
  ASSERT_TRUE(WatchUntil([&] { return !events_.empty(); }));
  EXPECT_EQ(Doubt(PlanFor("172.17.0.2", 80)), "");
}

TEST_F(GuestTest, APortThatIsPublishedForAnUnwatchedContainerCastsDoubt) {
  AddContainer("box", "172.17.5.5", /*bridged=*/false);
  ShellIn(kHost, "ip address add 172.17.5.1/24 dev to-box && ip route add default via 10.9.0.1");
  AddNatRule("prerouting", "fib daddr type local tcp dport 8080-8081 dnat ip to 172.17.5.5:80");
  Serve();
  StartAgent();
  const pb::HostPlan plan = PlanFor(TestNetwork::kServerV4, 8080);
  datapath().Plan(plan);
  Ask(TestNetwork::kServerV4, 8081);
  EXPECT_EQ(Doubt(plan), "");
  Ask(TestNetwork::kServerV4, 8080);
  EXPECT_THAT(Doubt(plan), HasSubstr("10.9.0.2 port 8080"));
  EXPECT_EQ(Doubt(plan, kGuestAnswerMemory), "");
  EXPECT_EQ(Doubt(PlanFor(TestNetwork::kServerV4, 9000)), "");
}

TEST_F(GuestTest, AnotherHostsAnswerAtASharedAddressCastsNoDoubt) {
  AddContainer("box", "172.17.5.5", /*bridged=*/false);
  ShellIn(kHost, "ip address add 172.17.5.1/24 dev to-box && ip route add default via 10.9.0.1");
  ShellIn(kOtherHost, "ip route add 10.96.0.10 via 10.9.0.2");
  AddNatRule("prerouting", "ip daddr 10.96.0.10 dnat ip to 172.17.5.5");
  Serve();
  StartAgent();
  pb::HostPlan plan = PlanFor("10.96.0.10", 80);
  pb::InstancePlan::Socket& socket = *plan.mutable_instances(0)->mutable_listeners(0);
  socket.set_container(false);
  datapath().Plan(plan);
  Ask("10.96.0.10", 80);
  EXPECT_THAT(Doubt(plan), HasSubstr("10.96.0.10 port 80"));
  socket.set_shared(true);
  EXPECT_EQ(Doubt(plan), "");
}

TEST_F(GuestTest, AListedContainerOnMacvlanCastsDoubt) {
  AddContainer("box", "172.17.0.2");
  ShellIn(kHost, "ip link delete to-box && ip link add eth0 link wire netns box type macvlan mode bridge");
  ShellIn("box", "ip link set eth0 up && ip address add 10.9.0.77/24 dev eth0");
  Serve();
  StartAgent();
  EXPECT_FALSE(HasUnwatchedGuests(programs()));
  Ask("10.9.0.77", 80);
  EXPECT_TRUE(HasUnwatchedGuests(programs()));
  EXPECT_THAT(Doubt(PlanFor("10.9.0.77", 80)), HasSubstr("10.9.0.77 port 80"));
  EXPECT_EQ(Doubt(PlanFor(TestNetwork::kServerV4, 80)), "");
}

// A service with no port has no socket to look for, so the records only say that it could be there.
TEST_F(GuestTest, AVirtualMachineIsAnUnwatchedGuestAndAContainerIsNot) {
  AddContainer("box", "172.17.0.2");
  StartAgent();
  EXPECT_FALSE(HasUnwatchedGuests(programs()));
  ShellIn(kHost, kAddMachine);
  StartAgent();
  EXPECT_TRUE(HasUnwatchedGuests(programs()));
  ShellIn(kHost, "ip link set to-box master virbr0");
  StartAgent();
  EXPECT_TRUE(HasUnwatchedGuests(programs()));
}

TEST(GuestAgentTest, SealsNoSpanAsCompleteAndSaysWhy) {
  Rig rig;
  ShellIn(TestNetwork::kServer, kAddMachine);
  rig.collector().SetPlan(PlanFor("192.168.122.2", 80));
  rig.LaunchAgent();
  rig.Await("the finding",
            [&] { return rig.collector().health().why_not_marking().starts_with("services: "); });
  rig.AwaitSeal();
  rig.AwaitSeal();
  for (const Batch& batch : rig.collector().batches()) {
    EXPECT_TRUE(!batch.header.seal || batch.header.seal->gap);
  }
}

}  // namespace
}  // namespace ripplemap

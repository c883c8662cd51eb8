// Which hand-built frames may be held.
#include <net/if.h>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/packed_addresses.h"
#include "roles/agent/kernel/plan_loader.h"
#include "tests/agent/packet_fixture.h"

namespace ripplemap {
namespace {

TEST_F(PacketTest, AHeldRequestIsNotHeldAgainNorIsItsReply) {
  AllowHolds(kEven, kEven);
  const Frame request = HeldRequest();
  const InstanceState before = path_.instance();
  path_.Send(request.Answer(kData, 10));
  path_.Receive(request);
  EXPECT_EQ(path_.instance().requests, before.requests);
  EXPECT_EQ(path_.instance().trials, before.trials);
}

TEST_F(PacketTest, AGreetingIsNoTrial) {
  AllowHolds(0, 1);
  const Frame greeting = Open(NewSyn()).Then(kData, 70);
  path_.Send(greeting);
  EXPECT_EQ(path_.instance().trials, 0U);
  path_.Receive(greeting.Answer(kData, 100));
  path_.Send(greeting.Answer(kData, 100).Answer(kData, 10));
  EXPECT_EQ(path_.instance().trials, 1U);
}

TEST_F(PacketTest, RepliesThatOpenLikeALongOneGetNoTrial) {
  path_.Plan(0, 1);
  const auto is_trial = [&](size_t first_bytes, size_t more_bytes) {
    const uint64_t before = path_.instance().trials;
    const Frame request = NewRequest();
    path_.Receive(request);
    Frame reply = request.Answer(TH_ACK, first_bytes);
    path_.Send(reply);
    for (size_t sent = 0; sent < more_bytes; sent += 1000) path_.Send(reply = reply.Then(TH_ACK, 1000));
    path_.Send(reply.Then(TH_ACK | TH_FIN));
    return path_.instance().trials > before;
  };
  // While nothing is earned nothing is held, so this one teaches for certain.
  EXPECT_FALSE(is_trial(200, 10000));
  path_.Earn(1000000);
  EXPECT_FALSE(is_trial(205, 0));
  EXPECT_TRUE(is_trial(400, 5000));
  EXPECT_TRUE(is_trial(400, 0));
}

TEST_F(PacketTest, PacketsFollowAHeldReplyEvenAfterTheLeaseEnds) {
  AllowHolds(0, kEven);
  const Frame reply = HeldReply();
  path_.datapath().RenewLease(0);
  path_.Events();
  EXPECT_EQ(path_.Send(reply.Then(TH_ACK | TH_FIN)).verdict, kHeld);
  EXPECT_TRUE(path_.Events().empty()) << "the connection ends only when its FIN leaves the line";
  EXPECT_EQ(path_.instance().holds, 1U);
}

TEST_F(PacketTest, NoTrialWithoutALeaseOrARuleOrForAnOddPacketOrASparedClient) {
  AllowHolds(kEven, 0);
  Frame odd = NewRequest();
  odd.ip_options = true;
  path_.Receive(odd);
  path_.datapath().RenewLease(0);
  path_.Receive(NewRequest());
  path_.datapath().RenewLease(MonotonicNow() + kHour);
  EXPECT_LE(path_.programs().control().lease_until_us, MonotonicNow() + Datapath::kLease);
  path_.programs().control().lease_until_us = MonotonicNow() + kHour;
  pb::HostPlan sparing = Rig::Plan(kEven, kEven);
  sparing.set_spared_clients(PackAddresses({Address::Parse(TestNetwork::kClientV4).value()}));
  path_.Plan(sparing);
  const Frame spared = NewRequest();
  path_.Receive(spared);
  path_.Send(spared.Answer(kData, 10));
  LoadPlan({}, path_.programs());
  path_.Receive(NewRequest());
  EXPECT_EQ(path_.instance().requests, 3U);
  EXPECT_EQ(path_.instance().trials, 0U);
}

TEST_F(PacketTest, AHostWithLateTimersDropsTheTrialsThatYieldFirst) {
  AllowHolds(1, 0);
  path_.datapath().SetSpareShare(0);
  path_.Receive(NewRequest());
  EXPECT_EQ(path_.instance().trials, 1U);
  pb::HostPlan plan = Rig::Plan(1, 0);
  plan.mutable_instances(0)->mutable_on_requests()->set_yields(true);
  path_.Plan(plan);
  path_.Receive(NewRequest());
  EXPECT_EQ(path_.instance().trials, 1U);
}

TEST_F(PacketTest, AFollowerThatIsLateMakesAnOverrunThoughTheHeldPacketWasNot) {
  AllowHolds(kEven, 0);
  const Frame request = HeldRequest();
  ASSERT_EQ(path_.Receive(request.Then(TH_ACK)).verdict, kHeld);
  LineState line = path_.programs().line_state().Find(0).value();
  for (LaneWaits& waits : line.waits) waits.returns += waits.entries > 0 ? 1 : 0;  // the held one is back
  path_.programs().line_state().Set(0, line);
  SleepFor(kHoldLimitUs + kMillisecond);
  ripplemesh::VisitNode(TestNetwork::kServer, [&] { path_.programs().SendProbe(); });
  EXPECT_EQ(path_.Overruns(), 1U);
}

TEST_F(PacketTest, EachOverrunIsCounted) {
  AllowHolds(kEven, 0);
  for (uint64_t held = 1; held <= 3; ++held) {
    HeldRequest();
    SleepFor(2 * kHoldLimitUs);
    ripplemesh::VisitNode(TestNetwork::kServer, [&] { path_.programs().SendProbe(); });
    EXPECT_EQ(path_.Overruns(), held);
  }
}

TEST_F(PacketTest, ALineThatIsDownLosesNoPacket) {
  AllowHolds(kEven, 0);
  ShellIn(TestNetwork::kServer, "for lane in $(seq 0 7); do ip link set rmap-line$lane down; done");
  HeldRequest();  // redirected, but straight back to its interface
  EXPECT_EQ(path_.programs().counters().failed_holds, 1U);
}

TEST_F(ConnectionPacketTest, NothingIsATrialWhateverThePlan) {
  AllowHolds(kEven, kEven);
  for (int i = 0; i < kManyFlips; ++i) {
    const Frame request = NewRequest();
    path_.Receive(request);
    path_.Send(request.Answer(kData, 10));
  }
  EXPECT_EQ(path_.instance().trials, 0U);
  EXPECT_EQ(std::ranges::count(path_.Events(), kEventStart, &Event::kind), kManyFlips);
}

TEST_F(PacketTest, ALineWithoutItsExitTakesNoPacketAndIsMended) {
  AllowHolds(kEven, 0);
  ripplemesh::VisitNode(TestNetwork::kServer, [&] {
    BestHooks().Detach(static_cast<int>(if_nametoindex(DelayLine::kExitName)), Hook::kEgress,
                       path_.programs().entries().line_exit.id);
  });
  HeldRequest();  // redirected, but straight back to its interface
  EXPECT_EQ(path_.programs().counters().failed_holds, 1U);
  ripplemesh::VisitNode(TestNetwork::kServer, [&] { path_.datapath().MendLine(); });
  HeldRequest();
  EXPECT_EQ(path_.programs().counters().failed_holds, 1U);
}

TEST_F(PacketTest, AnExemptHostsAddressIsSparedOnceItIsListedOrItsAgentHasFoundIt) {
  const std::string address = PackAddresses({Address::Parse(TestNetwork::kClientV4).value()});
  AllowHolds(1, 0);
  path_.Receive(NewRequest());
  ASSERT_EQ(path_.instance().trials, 1U);
  for (const bool listed : {true, false}) {
    pb::HostPlan plan = Rig::Plan(1, 0);
    listed ? plan.set_spared_clients(address) : plan.set_found_clients(address);
    path_.Plan(plan);
    path_.Receive(NewRequest());
    EXPECT_EQ(path_.instance().trials, 1U);
  }
}

// Some host is exempt, and may call from an address that nobody has told.
class UntoldAddressTest : public PacketTest {
 protected:
  UntoldAddressTest() {
    plan_.set_spared_clients(Packed("198.18.0.7"));
    plan_.set_host_networks(Packed("198.18.0.0"));
    AllowHolds(1, 0);
  }

  static std::string Packed(const char* address) { return PackAddresses({Address::Parse(address).value()}); }
  bool IsSpared(const char* client) {
    path_.Plan(plan_);
    const uint64_t before = path_.instance().trials;
    Frame syn = NewSyn();
    syn.from = client;
    if (!Address::Parse(client)->IsV4()) syn.to = TestNetwork::kServerV6;
    path_.Receive(Open(syn).Answer(kData, 100));
    return path_.instance().trials == before;
  }
  // Has all that the host knows of its clients be this much older.
  void Age(Micros by) {
    const BpfMap<WireAddress, std::array<uint64_t, 3>> known(path_.programs().object(), "acquaintances");
    for (const WireAddress& client : known.Keys(kMaxCredits)) {
      std::array<uint64_t, 3> times = known.Find(client).value();
      for (uint64_t& time : times) time -= by;
      known.Set(client, times);
    }
  }

  pb::HostPlan plan_ = Rig::Plan(1, 0);
};

TEST_F(UntoldAddressTest, ANewAddressThatCouldBeItsWaitsAndOtherClientsDoNot) {
  const std::array could_be = {"198.18.3.4",  "10.9.0.50",   "10.200.0.1",  "172.31.0.1",
                               "192.168.1.1", "100.127.0.1", "169.254.1.1", "fc12::1"};
  for (const char* client : could_be) EXPECT_TRUE(IsSpared(client)) << client;
  for (const char* client : {"203.0.113.9", "172.32.0.1", "100.128.0.1", "2001:db8::1"})
    EXPECT_FALSE(IsSpared(client)) << client;
  plan_.set_vouched_clients(Packed("198.18.0.8"));
  EXPECT_FALSE(IsSpared("198.18.0.8"));
  Age(21 * kSecond);
  for (const char* client : could_be) EXPECT_FALSE(IsSpared(client)) << client;
}

TEST_F(UntoldAddressTest, WhileItIsUnheardNoNeighbourThatAppearedSinceIsHeld) {
  IsSpared("198.18.0.20");
  Age(kMinute);
  for (const char* client : {"198.18.0.21", "10.9.0.50", "192.168.1.1"}) IsSpared(client);
  Age(30 * kSecond);
  plan_.set_unheard_since_us(SystemClock().Now() - 40 * kSecond);
  EXPECT_FALSE(IsSpared("198.18.0.20"));
  EXPECT_TRUE(IsSpared("198.18.0.21"));
  EXPECT_TRUE(IsSpared("10.9.0.50")) << "it is in the server's own network";
  EXPECT_FALSE(IsSpared("192.168.1.1")) << "no host is in its network";
  plan_.set_unheard_since_us(1);
  EXPECT_TRUE(IsSpared("198.18.0.20"));
  plan_.set_vouched_clients(Packed("198.18.0.20"));
  EXPECT_FALSE(IsSpared("198.18.0.20"));
}

// As when its agent restarts, and has yet to see a container call again.
TEST_F(UntoldAddressTest, AnAddressThatWasSparedWaitsAgain) {
  IsSpared("198.18.0.20");
  Age(kMinute);
  plan_.set_spared_clients(Packed("198.18.0.20"));
  EXPECT_TRUE(IsSpared("198.18.0.20"));
  plan_.clear_spared_clients();
  EXPECT_TRUE(IsSpared("198.18.0.20"));
}

// Kubernetes takes 55 s to doubt a node whose kubelet can't tell a pod's new address.
TEST_F(UntoldAddressTest, APodThatThePlanDoesNotNameWaitsUntilItsNodeWouldBeInDoubt) {
  plan_.set_pod_networks(Packed("10.244.0.0"));
  for (int second = 0; second < 74; ++second) {
    EXPECT_TRUE(IsSpared("10.244.1.2")) << second;
    Age(kSecond - 50 * kMillisecond);
  }
  Age(6 * kSecond);
  EXPECT_FALSE(IsSpared("10.244.1.2"));
}

}  // namespace
}  // namespace ripplemap

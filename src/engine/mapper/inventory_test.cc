#include "engine/mapper/inventory.h"

#include "engine/mapper/test_estate.h"

namespace ripplemap {
namespace {

using Tunnels = EstateTest;

TEST_F(Tunnels, IdleConnectionsToManyAddressesAddUpUntilTheyCarryARequest) {
  constexpr uint32_t kPeers = 200;
  flows_[kApp].clear();
  for (uint32_t peer = 1; peer <= kPeers; ++peer) {
    pb::HostSummary::Flow& flow = flows_[kApp].emplace_back(CallsBy({}, kNoService, /*requests=*/0));
    flow.mutable_owner()->set_name("tunnel");
    flow.set_address(std::string(16, static_cast<char>(peer)));
    flow.set_port(7000);
    flow.set_open_connections(1);
  }
  Pass(2 * kMinute);
  uint32_t connections = 0;
  for (const pb::Unexplained& entry : map_.unexplained()) {
    EXPECT_EQ(entry.owner(), "tunnel");
    connections += entry.open_connections();
  }
  EXPECT_EQ(connections, kPeers);
  EXPECT_EQ(map_.unexplained_size(), 33);

  flows_[kApp].back().set_requests(1);
  Pass(kMinute);
  EXPECT_EQ(map_.unexplained_size(), 34);
}

class Datagrams : public EstateTest {
 protected:
  Datagrams() { flows_[kApp][0].set_unconfirmed(true); }
};

TEST_F(Datagrams, ThatNeverArriveAreNoCall) {
  Pass(2 * kMinute);
  Prove();
  EXPECT_THAT(map_.unexplained(), testing::IsEmpty());
  EXPECT_THAT(Edges(), testing::IsEmpty());
}

TEST_F(Datagrams, ThatTheServerGetsAreListedWithTheirOwner) {
  Pass(kMinute);
  pb::HostSummary::Flow& arrived = flows_[kData].emplace_back(CallsBy({}, kStore));
  arrived.set_inbound(true);
  arrived.set_datagrams(true);
  arrived.add_clients(kApp);
  Pass(2 * kMinute);
  ASSERT_EQ(map_.unexplained_size(), 1);
  EXPECT_EQ(map_.unexplained(0).from(), "front");
  EXPECT_TRUE(Concerns(arrived, kData, {.index = (kStore + 1) % 2, .count = 2}));
}

TEST_F(Datagrams, ThatMayArriveFromAnotherAddressAreListedAndProveNothing) {
  flows_[kApp][0].set_udp(true);
  Pass(kMinute);
  pb::HostSummary::Flow& arrived = flows_[kData].emplace_back(CallsBy({}, kStore));
  arrived.set_inbound(true);
  arrived.set_udp(true);
  arrived.set_datagrams(true);
  arrived.set_address(std::string(16, 'a'));
  Pass(2 * kMinute);
  Prove();
  EXPECT_THAT(Edges(), testing::IsEmpty());
  const auto sent = std::ranges::find(map_.unexplained(), "front", &pb::Unexplained::from);
  ASSERT_NE(sent, map_.unexplained().end());
  EXPECT_EQ(sent->transport(), "udp-unconfirmed");

  Inventory other({.index = (kStore + 1) % 2, .count = 2});
  other.Resize(kData + 1);
  pb::HostSummary summary;
  *summary.add_flows() = arrived;
  other.Absorb(kData, summary, kMinute);
  EXPECT_TRUE(other.HasUdpOutsiders(kStore));
}

TEST_F(Datagrams, ThatMayArriveThroughAHostOfTheCatalogAreListed) {
  flows_[kApp][0].set_udp(true);
  Pass(kMinute);
  pb::HostSummary::Flow& arrived = flows_[kData].emplace_back(CallsBy({}, kStore));
  arrived.set_inbound(true);
  arrived.set_udp(true);
  arrived.set_datagrams(true);
  arrived.add_clients(kEdge);
  const auto listed = [&] {
    Pass(2 * kMinute);
    std::vector<std::string> entries;
    for (const pb::Unexplained& entry : map_.unexplained())
      entries.push_back(entry.host() + " " + entry.transport());
    return entries;
  };
  EXPECT_THAT(listed(), testing::UnorderedElementsAre("app udp-unconfirmed", "edge udp"));
  arrived.add_clients(kApp);
  EXPECT_THAT(listed(), testing::UnorderedElementsAre("app udp", "edge udp"));
}

TEST_F(Datagrams, ToAServerWithNoAgentAreListedInDoubt) {
  flows_[kApp][0].set_udp(true);
  flows_.erase(kData);
  Pass(2 * kMinute);
  ASSERT_EQ(map_.unexplained_size(), 1);
  EXPECT_EQ(map_.unexplained(0).transport(), "udp-one-way");
}

TEST_F(Datagrams, BehindAGatewayThatSendsToTheSameServiceAreListed) {
  flows_[kApp][0].set_udp(true);
  flows_[kEdge].emplace_back(CallsBy({}, kStore)).set_udp(true);
  Pass(kMinute);
  pb::HostSummary::Flow& arrived = flows_[kData].emplace_back(CallsBy({}, kStore));
  arrived.set_inbound(true);
  arrived.set_udp(true);
  arrived.set_datagrams(true);
  arrived.add_clients(kEdge);
  Pass(2 * kMinute);
  const auto senders = std::ranges::count(map_.unexplained(), "front", &pb::Unexplained::from);
  EXPECT_EQ(senders, 1);
}

using Rates = EstateTest;

TEST_F(Rates, CallsFromBeforeOwnersWereKnownStillCount) {
  flows_[kApp] = {CallsBy({}, kStore), CallsBy({}, kFront)};
  flows_[kApp][1].set_inbound(true);
  Pass(15 * kMinute);
  evidence_.push_back(MarksFor(kFrontCallsStore, 10));
  evidence_.back().set_calls_per_request(1);
  Pass(kMinute);
  flows_[kApp][0] = CallsBy({kFront}, kStore);
  for (int minute = 0; minute < 20; ++minute) {
    Pass(kMinute);
    EXPECT_NEAR(map_.edges(0).calls_per_request(), 1, 0.1) << minute;
  }
}

}  // namespace
}  // namespace ripplemap

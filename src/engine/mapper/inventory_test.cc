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

}  // namespace
}  // namespace ripplemap

#include "engine/mapper/plans/planner.h"

#include <gmock/gmock.h>

#include <map>

#include "engine/budget/budget.h"
#include "engine/core/market.h"
#include "engine/span/test_catalog.h"
#include "plumbing/base/packed_addresses.h"

namespace ripplemap {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

pb::Catalog WithFrontOnEdgeToo() {
  pb::Catalog data = TestCatalog();
  data.mutable_services(kFront)->add_hosts("edge");
  data.mutable_services(kFront)->set_longest_request_ms(2500);
  return data;
}

class Planning : public testing::Test {
 protected:
  Planning() { planner_.SetCatalog(catalog_); }

  void Round(const std::vector<HostId>& heard) {
    for (const HostId host : heard) planner_.NoteHeard(host);
    for (const PlanShare& share : planner_.TakeShares(catalog_, now_ += kMinute))
      fronts_[share.host] = JoinShares(BarePlan(catalog_, share.host) + share.bytes).instances(0);
  }
  std::vector<std::string> OwnClientsOn(HostId host) {
    std::vector<std::string> addresses;
    for (const Address& address : UnpackAddresses(fronts_[host].own_clients().addresses()))
      addresses.push_back(address.ToString());
    return addresses;
  }

  const Catalog catalog_{WithFrontOnEdgeToo()};
  Planner planner_{{}};
  Micros now_ = SpanStart(kFirstSpan);
  std::map<HostId, pb::InstancePlan> fronts_;
};

TEST_F(Planning, APlanHasTheCatalogsLongestRequest) {
  Round({});
  EXPECT_EQ(fronts_[kApp].longest_request_ms(), 2500U);
}

TEST_F(Planning, AHostThatRecordsOnlyConnectionsIsAskedForNoHold) {
  pb::Wishes wishes;
  pb::Wish& wish = *wishes.add_list();
  wish.set_kind(pb::Wish::ON_REPLIES);
  wish.set_service(kFront);
  wish.add_servers(kNoHost);
  wish.mutable_rule()->set_share(1);
  planner_.SetWishes(kApp, wishes, catalog_);
  for (const Sensor sensor : {Sensor::kOwners, Sensor::kConnections, Sensor::kRequests}) {
    planner_.SetSensor(kEdge, sensor);
    Round({kApp, kEdge});
    const int expected = sensor == Sensor::kConnections ? 0 : 1;
    EXPECT_EQ(fronts_[kEdge].on_replies_size(), expected);
    EXPECT_EQ(fronts_[kApp].on_replies_size(), 1);
  }
}

TEST_F(Planning, AnInstanceIsLeftAloneUntilItsOwnShardHasSpoken) {
  EXPECT_TRUE(JoinShares(BarePlan(catalog_, kApp)).instances(0).own_clients().all());
  Round({kApp, kEdge});
  EXPECT_FALSE(fronts_[kApp].own_clients().all());
}

TEST_F(Planning, ASiblingsHostMayBeCallingForTheServiceUnlessItsRecordsShowOtherwise) {
  Round({kApp});
  EXPECT_THAT(OwnClientsOn(kApp), ElementsAre("10.0.0.3"));
  Round({kApp, kEdge});
  EXPECT_THAT(OwnClientsOn(kApp), IsEmpty());
  Round({kApp});
  Round({kApp});
  EXPECT_THAT(OwnClientsOn(kApp), ElementsAre("10.0.0.3"));
}

TEST_F(Planning, WhatOneHostFindsHoldsForEveryInstance) {
  Round({kApp, kEdge});
  pb::Wishes wishes;
  pb::Wish& wish = *wishes.add_list();
  wish.set_kind(pb::Wish::OWN_CALLS);
  wish.set_caller(kFront);
  wish.set_service(kFront);
  for (const HostId host : {kApp, kEdge}) wish.mutable_own_clients()->add_hosts(host);
  wish.mutable_own_clients()->set_addresses(PackAddresses({Address::FromV4(0x0b000001)}));
  const std::string unsure = PackAddresses({Address::FromV4(0x0b000002)});
  wish.mutable_own_clients()->mutable_unsure()->set_addresses(unsure);
  planner_.SetWishes(kApp, wishes, catalog_);
  Round({kApp, kEdge});
  EXPECT_EQ(fronts_[kEdge].own_clients().unsure().addresses(), unsure);
  for (const char* client : {"10.0.0.1", "127.0.0.1", "11.0.0.1"})
    EXPECT_THAT(OwnClientsOn(kEdge), Contains(client));
  planner_.SetWishes(kApp, {}, catalog_);
  Round({kApp, kEdge});
  EXPECT_THAT(OwnClientsOn(kEdge), IsEmpty());
}

// The front pays for both: it holds its requests for the one and its replies for the other.
TEST_F(Planning, ACallersTestOfDependenceGivesWayToAnUnprovedCall) {
  const auto wish = [&](HostId host, ServiceId caller, ClaimKind kind, Micros age) {
    const std::vector<HostId> servers = {kApp};
    const Demand demand{.input = KeyOf(kFront, caller == kFront),
                        .per_s = 42,
                        .servers = servers,
                        .needs = {{.claim = ClaimOf(caller, kind, kFront), .information = 2, .age = age}}};
    pb::Wishes wishes;
    AddWishes(caller, {&demand, 1}, wishes);
    planner_.SetWishes(host, wishes, catalog_);
    Round({kApp, kData});
    return fronts_[kApp].on_replies().at(0).rule().budget_ppm();
  };
  EXPECT_EQ(wish(kData, kFront + 1, ClaimKind::kDepends, 2 * kMinute), kBudgetMaxPpm);
  EXPECT_EQ(wish(kApp, kFront, ClaimKind::kCalls, 2 * kMinute), kBudgetMaxPpm / 2);
  EXPECT_EQ(fronts_[kApp].on_requests().budget_ppm(), kBudgetMaxPpm);
  EXPECT_EQ(wish(kApp, kFront, ClaimKind::kCalls, kYouth), kBudgetMaxPpm);
}

}  // namespace
}  // namespace ripplemap

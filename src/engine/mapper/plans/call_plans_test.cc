#include <gmock/gmock.h>

#include <map>

#include "engine/mapper/plans/planner.h"
#include "engine/span/test_catalog.h"

namespace ripplemap {
namespace {

using testing::IsEmpty;

// The store has an instance with no agent on kData, and one with an agent on kEdge. A shared address leads to
// both.
pb::Catalog WithAgentlessData() {
  pb::Catalog data = TestCatalog();
  data.mutable_hosts(kData)->set_agentless(true);
  pb::Catalog::Service& store = *data.mutable_services(kStore);
  store.add_hosts("edge");
  pb::Catalog::Listener& shared = *store.add_listeners();
  shared.set_address("10.96.0.1");
  shared.set_port(80);
  shared.set_shared(true);
  return data;
}

class CallPlans : public testing::Test {
 protected:
  CallPlans() { planner_.SetCatalog(catalog_); }

  void Wish(HostId host, const std::string& text) {
    pb::Wishes wishes;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &wishes));
    planner_.SetWishes(host, wishes, catalog_);
    for (const PlanShare& share : planner_.TakeShares(catalog_, SpanStart(kFirstSpan)))
      plans_[share.host] = JoinShares(BarePlan(catalog_, share.host) + share.bytes);
  }

  const Catalog catalog_{WithAgentlessData()};
  Planner planner_{{}};
  std::map<HostId, pb::HostPlan> plans_;
};

TEST_F(CallPlans, EachInstancesRepliesHaveOneHolder) {
  Wish(kApp, "list { kind: ON_REPLIES caller: 1 service: 2 servers: [1, 2] rule { share: 7 odds: 7 } }");
  ASSERT_EQ(plans_[kApp].calls_size(), 1);
  const pb::CallPlan& calls = plans_[kApp].calls(0);
  EXPECT_EQ(calls.caller(), kSide);
  EXPECT_EQ(calls.server(), kData);
  EXPECT_EQ(calls.on_replies().share(), 7U);
  ASSERT_EQ(calls.listeners_size(), 1);
  EXPECT_EQ(calls.listeners(0).address(), "10.0.0.2");
  EXPECT_THAT(plans_[kData].instances(0).on_replies(), IsEmpty());
  EXPECT_EQ(plans_[kEdge].instances(0).on_replies_size(), 1);
  Wish(kApp, "");
  EXPECT_THAT(plans_[kApp].calls(), IsEmpty());
}

TEST_F(CallPlans, SwapsGoToTheClientsOfAnInstanceWithNoAgent) {
  const std::string wish = "list { kind: SWAPS caller: 2 service: 2 servers: [0, 1] rule { share: 7 } }";
  Wish(kEdge, wish);
  EXPECT_THAT(plans_[kApp].calls(), IsEmpty());
  Wish(kData, wish);
  ASSERT_EQ(plans_[kApp].calls_size(), 1);
  EXPECT_EQ(plans_[kApp].calls(0).swap().share(), 7U);
  EXPECT_THAT(plans_[kData].calls(), IsEmpty());
  Wish(kData, "");
  EXPECT_THAT(plans_[kApp].calls(), IsEmpty());
}

}  // namespace
}  // namespace ripplemap

// Clients that may be exempt pods, though no plan says so.
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

TEST(PodTest, RequestsOfItsNodeAndOfANewPodAreSpared) {
  const TestNetwork network;
  std::optional<LoadServer> service;
  VisitNode(kServer, [&] { service.emplace(Rig::kPort); });
  BareDatapath path;
  pb::HostPlan plan = Rig::Plan(32768, 0);
  plan.mutable_instances(0)->add_leases()->set_pod_uid("served");
  path.Plan(plan);
  path.Earn(1000000);
  const auto node = StartLoad(kServer, {TestNetwork::kServerV4, Rig::kPort, 600});
  AwaitCount([&] { return path.instance().requests; }, 50);

  const Micros began = SystemClock().Steady();
  const auto pod = StartLoad(kClient, {TestNetwork::kServerV4, Rig::kPort, 600, {Answer::kShortAndClose}});
  AwaitCount([&] { return path.instance().trials; }, 1);
  EXPECT_GE(SystemClock().Steady() - began, 20 * kSecond);
  EXPECT_EQ(pod->Finish().failed + node->Finish().failed, 0U);
}

}  // namespace
}  // namespace ripplemap

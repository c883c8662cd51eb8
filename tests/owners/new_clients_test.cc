// Clients that may be exempt pods, though no plan says so.
#include "plumbing/base/packed_addresses.h"
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

bool IsSpared(BareDatapath& path, const pb::HostPlan& plan, const char* server) {
  path.Plan(plan);
  path.Earn(1000000);
  const InstanceState before = path.instance();
  const auto load = StartLoad(kClient, {server, Rig::kPort, 600, {Answer::kShortAndClose}});
  AwaitCount([&] { return path.instance().requests; }, before.requests + 200);
  return path.instance().trials == before.trials;
}

TEST(PodTest, RequestsOfItsNodeAndOfANewPodAreSpared) {
  const TestNetwork network;
  std::optional<LoadServer> service;
  VisitNode(kServer, [&] { service.emplace(Rig::kPort); });
  BareDatapath path;
  pb::HostPlan plan = Rig::Plan(32768, 32768);
  plan.mutable_instances(0)->add_leases()->set_pod_uid("served");
  path.Plan(plan);
  path.Earn(1000000);
  const auto node = StartLoad(kServer, {TestNetwork::kServerV4, Rig::kPort, 600});
  AwaitCount([&] { return path.instance().requests; }, 50);

  const Micros began = SystemClock().Steady();
  const auto pod = StartLoad(kClient, {TestNetwork::kServerV4, Rig::kPort, 600, {Answer::kShortAndClose}});
  AwaitCount([&] { return path.instance().trials; }, 1);
  const Micros spared_for = SystemClock().Steady() - began;
  EXPECT_GE(spared_for, 20 * kSecond);
  EXPECT_EQ(pod->Finish().failed + node->Finish().failed, 0U);

  // After each silence, another pod may have taken the address.
  const auto is_spared = [&](const std::vector<Address>& exempt) {
    plan.set_spared_clients(PackAddresses(exempt));
    plan.set_pod_networks(PackAddresses({Address::Parse("10.9.0.0").value()}));
    SleepFor(2 * kSecond);
    return IsSpared(path, plan, TestNetwork::kServerV4);
  };
  EXPECT_TRUE(is_spared({Address()})) << "an exempt pod is starting";
  EXPECT_FALSE(is_spared({}));
  plan.set_untold_since_us(SystemClock().Now() - kHour);
  EXPECT_TRUE(is_spared({})) << "it may be an exempt pod that has been starting for long";
  plan.set_told_pods(PackAddresses({Address::Parse(TestNetwork::kClientV4).value()}));
  EXPECT_FALSE(is_spared({}));
  EXPECT_TRUE(is_spared({Address::Parse(TestNetwork::kClientV4).value()}));
  EXPECT_TRUE(is_spared({})) << "it has had an exempt caller";
}

TEST(PodTest, APlainHostSparesANewClientInThePodsNetworksAlone) {
  const TestNetwork network;
  std::optional<LoadServer> service;
  VisitNode(kServer, [&] { service.emplace(Rig::kPort); });
  BareDatapath path;
  const auto is_spared = [&](const char* server, const char* pods) {
    pb::HostPlan plan = Rig::Plan(1, 1);
    plan.set_pod_networks(PackAddresses({Address::Parse(pods).value()}));
    return IsSpared(path, plan, server);
  };
  EXPECT_TRUE(is_spared(TestNetwork::kServerV4, "10.9.0.0"));
  EXPECT_TRUE(is_spared(TestNetwork::kServerV6, "fd09::"));
  EXPECT_FALSE(is_spared(TestNetwork::kServerV4, "10.8.0.0"));
}

}  // namespace
}  // namespace ripplemap

#include "roles/agent/owners/lessees.h"

#include <gtest/gtest.h>

#include "engine/catalog/test_leases.h"
#include "roles/agent/owners/names.h"

namespace ripplemap {
namespace {

OwnerRecord PodAt(const std::string& uid, const char* address) {
  return {.listeners = {{Address::Parse(address).value(), 8080}}, .pod = uid};
}

Lessees ThreePods() {
  Lessees lessees;
  lessees.SetPlan(FromText<pb::HostPlan>(R"(
      instances { service: 1 leases { id: "a" pod_uid: "a" addresses: "10.244.0.5" }
                             leases { id: "b" pod_uid: "b" addresses: "10.244.0.6" } }
      instances { service: 2 leases { id: "c" pod_uid: "c" addresses: "10.244.0.5" } })"));
  return lessees;
}

TEST(Lessees, EachReplicaIsAnInstanceWithTheSocketsThatItHas) {
  Lessees lessees = ThreePods();
  const OwnerRecord a = PodAt("a", "10.244.0.5");
  const OwnerRecord b = PodAt("b", "10.244.0.6");
  EXPECT_TRUE(lessees.Follow({&a, &b}));
  EXPECT_FALSE(lessees.Follow({&a, &b}));
  const pb::HostPlan plan = lessees.Placed();
  ASSERT_EQ(plan.instances_size(), 2);
  EXPECT_EQ(plan.instances(1).service(), 1U);
  EXPECT_EQ(plan.instances(1).listeners(0).address(), "10.244.0.6");
}

TEST(Lessees, AnotherPodAtALeasedAddressIsNotHeld) {
  Lessees lessees = ThreePods();
  const OwnerRecord stranger = PodAt("x", "10.244.0.5");
  lessees.Follow({&stranger});
  EXPECT_EQ(lessees.Placed().instances_size(), 0);
}

TEST(Lessees, ASocketLeavesThePlanBetweenTwoPods) {
  Lessees lessees = ThreePods();
  const OwnerRecord a = PodAt("a", "10.244.0.5");
  const OwnerRecord c = PodAt("c", "10.244.0.5");
  lessees.Follow({&a});
  lessees.Follow({&c});
  EXPECT_EQ(lessees.Placed().instances_size(), 0);
  lessees.Follow({&c});
  EXPECT_EQ(lessees.Placed().instances().at(0).service(), 2U);
}

TEST(Lessees, APodsUidIsReadFromEitherDriversCgroups) {
  const auto pod = [](const std::string& name) {
    return PodOf(std::vector<std::string>{"c", name, "kubepods"});
  };
  const std::string uid = "0f3c2a9e-5b1d-4c7e-9a60-1d2e3f4a5b6c";
  EXPECT_EQ(pod("pod" + uid), uid);
  EXPECT_EQ(pod("kubepods-burstable-pod0f3c2a9e_5b1d_4c7e_9a60_1d2e3f4a5b6c.slice"), uid);
  EXPECT_EQ(pod("kubepods-pod" + std::string(32, 'e') + ".slice"), std::string(32, 'e'));
  EXPECT_EQ(pod("podman.service"), "");
}

}  // namespace
}  // namespace ripplemap

#include <gmock/gmock.h>

#include "engine/catalog/lease_book.h"
#include "engine/catalog/test_leases.h"
#include "plumbing/base/packed_addresses.h"
#include "questions/source/packing.h"
#include "roles/controller/leader/plan_board.h"
#include "roles/controller/leader/plan_merger.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

class LeasedPlans : public testing::Test {
 protected:
  LeasedPlans() {
    book_.Apply(PodCatalog().leases());
    merger_.SetCatalog(*book_.catalog());
    board_.Post(1, book_.catalog(), merger_.TakePlans());
    board_.Vouch({}, clock_.Steady());
    board_.MakePush("");
  }

  pb::PlanRenewal After(const std::string& leases) {
    const std::shared_ptr<const Catalog> before = book_.catalog();
    book_.Apply(FromText<pb::Leases>(R"(sources { name: "k" })" + leases));
    merger_.FollowLeases(*book_.catalog(), CompareLeases(*before, *book_.catalog()).hosts);
    board_.Post(1, book_.catalog(), merger_.TakePlans());
    return board_.MakeRenewal("").value_or(pb::PlanRenewal());
  }

  ManualClock clock_{kHour};
  LeaseBook book_{Catalog(PodCatalog())};
  PlanMerger merger_{1};
  PlanBoard board_{clock_};
};

TEST_F(LeasedPlans, ANewPodResendsOnlyItsHostsPlan) {
  const pb::PlanRenewal renewal =
      After(R"(instances { id: "w3" pod_uid: "w3" source: "k" workload: "web" host: "n1" })");
  ASSERT_EQ(renewal.changed_size(), 1);
  EXPECT_EQ(ParseMessage<pb::HostPlan>(renewal.changed().at("n1")).instances(0).leases_size(), 3);
}

TEST_F(LeasedPlans, AnExemptPodIsSparedEverywhereAndItsNeighboursAreNot) {
  const pb::PlanRenewal renewal =
      After(R"(workloads { name: "orders" source: "k" kubernetes {} budget_ppm: 0 }
      instances { id: "o2" pod_uid: "o2" source: "k" workload: "orders" host: "n1" addresses: "10.244.1.9" })");
  ASSERT_EQ(renewal.changed_size(), 3);
  const auto plan = ParseMessage<pb::HostPlan>(renewal.changed().at("n1"));
  EXPECT_EQ(plan.instances(0).budget_ppm(), kFullBudgetPpm);
  EXPECT_EQ(plan.instances(1).budget_ppm(), 0U);
  EXPECT_THAT(UnpackAddresses(plan.spared_clients()),
              testing::ElementsAre(Address::Parse("10.0.0.1"), Address::Parse("10.244.1.9")));
  EXPECT_THAT(UnpackAddresses(ParseMessage<pb::HostPlan>(renewal.changed().at("plain")).pod_networks()),
              testing::ElementsAre(Address::Parse("10.244.0.0")));
}

TEST_F(LeasedPlans, EveryHostIsToldOfAnExemptPodBeforeItHasAnAddress) {
  const pb::PlanRenewal renewal =
      After(R"(workloads { name: "orders" source: "k" kubernetes {} budget_ppm: 0 }
      instances { id: "o2" pod_uid: "o2" source: "k" workload: "orders" host: "n1" })");
  EXPECT_THAT(UnpackAddresses(ParseMessage<pb::HostPlan>(renewal.changed().at("n2")).spared_clients()),
              testing::Contains(Address()));
}

TEST(TwoClusters, AnExemptPodsAddressIsNotSparedWhereAnotherPodHasIt) {
  pb::Catalog data = PodCatalog();
  data.MergeFrom(FromText<pb::Catalog>(R"(
    hosts { name: "west/n1" addresses: "10.0.0.9" source: "w" }
    services { name: "west/dns" source: "w" leased: true }
    leases {
      hosts { name: "west/n1" source: "w" }
      workloads { name: "west/dns" source: "w" kubernetes {} budget_ppm: 0 }
      instances { id: "d" pod_uid: "d" source: "w" workload: "west/dns" host: "west/n1" addresses: "10.244.1.5" }
    })"));
  const Catalog catalog(data);
  for (const auto& [host, spared] : {std::pair("n2", 0), {"west/n1", 1}, {"plain", 1}}) {
    pb::HostPlan plan;
    plan.set_host(catalog.FindHost(host));
    PlanLimits(catalog, {}, {}).Apply(plan);
    EXPECT_EQ(std::ranges::count(UnpackAddresses(plan.spared_clients()), Address::Parse("10.244.1.5")),
              spared)
        << host;
  }
}

TEST_F(LeasedPlans, WhileAnExemptPodHasNoAddressPlansTellWhichPodsItIsNot) {
  const std::string pod =
      R"(instances { id: "o2" pod_uid: "o2" source: "k" workload: "orders" host: "n1" start_us: 7 )";
  const auto plan_after = [&](const std::string& leases) {
    return ParseMessage<pb::HostPlan>(After(leases).changed().at("plain"));
  };
  const pb::HostPlan plan =
      plan_after(pod + R"(} workloads { name: "orders" source: "k" kubernetes {} budget_ppm: 0 }
      instances { id: "w3" pod_uid: "w3" source: "k" workload: "web" host: "n1" addresses: "10.244.1.8" })");
  EXPECT_EQ(plan.untold_since_us(), 7);
  EXPECT_THAT(UnpackAddresses(plan.told_pods()), testing::Contains(Address::Parse("10.244.1.8")));
  EXPECT_EQ(plan_after(pod + R"(addresses: "10.244.1.9" })").untold_since_us(), 0);
}

// n1 has an exempt pod with an address. Gives the plans' `untold_since_us`.
Micros UntoldSince(const std::string& of_n1) {
  pb::Catalog data = PodCatalog();
  data.mutable_leases()->MergeFrom(
      FromText<pb::Leases>(R"(workloads { name: "orders" source: "k" kubernetes {} budget_ppm: 0 }
      instances { id: "o2" pod_uid: "o2" source: "k" workload: "orders" host: "n1" addresses: "10.244.1.9" })"));
  for (pb::SourceHost& node : *data.mutable_leases()->mutable_hosts()) {
    if (node.name() == "n1") node.MergeFrom(FromText<pb::SourceHost>(of_n1));
  }
  const Catalog catalog(data);
  pb::HostPlan plan;
  PlanLimits(catalog, {}, {}).Apply(plan);
  return plan.untold_since_us();
}

TEST(SparedPods, MayHaveAnyNewAddressWhileTheirKubeletIsNotHeard) {
  EXPECT_EQ(UntoldSince(R"(doubt: "its kubelet has stopped reporting" doubted_since_us: 9)"), 9);
  EXPECT_EQ(UntoldSince(""), 0);
}

std::vector<Address> SparedWith(const std::string& leases, const pb::Policy& policy = {}) {
  pb::Catalog data = PodCatalog();
  data.mutable_leases()->MergeFrom(FromText<pb::Leases>(leases));
  const Catalog catalog(data);
  pb::HostPlan plan;
  PlanLimits(catalog, policy, {}).Apply(plan);
  return UnpackAddresses(plan.spared_clients());
}

TEST(SparedPods, IncludeThoseWhoseOwnerCannotBeReadUntilTheyHaveABudget) {
  const std::string watched = R"(workloads { name: "billing" source: "k" kubernetes {} watched_only: true })";
  EXPECT_THAT(SparedWith(watched), testing::Contains(Address::Parse("10.244.2.5")));
  EXPECT_THAT(SparedWith(watched, FromText<pb::Policy>(R"(budget_ppm { key: "billing" value: 100 })")),
              testing::IsEmpty());
}

TEST(SparedPods, IncludeAnAddressThatAStartingExemptPodMayHaveTakenAtOnce) {
  const std::string leases = R"(workloads { name: "orders" source: "k" kubernetes {} budget_ppm: 0 }
      instances { id: "w1" pod_uid: "w1" source: "k" workload: "web" host: "n1" addresses: "10.244.1.5"
                  end_us: 1500000000 }
      instances { id: "o2" pod_uid: "o2" source: "k" workload: "orders" host: "n1" start_us: 1500000000 )";
  EXPECT_THAT(SparedWith(leases + "}"), testing::Contains(Address::Parse("10.244.1.5")));
  EXPECT_THAT(SparedWith(leases + "}"), testing::Not(testing::Contains(Address::Parse("10.244.1.6"))));
  EXPECT_THAT(SparedWith(leases + R"(addresses: "10.244.1.9" })"),
              testing::Not(testing::Contains(Address::Parse("10.244.1.5"))));
}

}  // namespace
}  // namespace ripplemap::controller

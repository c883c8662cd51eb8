// What a source tells one leader reaches the published map, and the next leader.
#include "engine/catalog/test_leases.h"
#include "roles/controller/server/test_controllers.h"

namespace ripplemap::controller {
namespace {

TEST_F(Controllers, LeasesOutliveTheirLeaderAndARolloutMakesNoCatalogVersion) {
  const auto pod = std::make_shared<std::atomic<int>>(1);
  sources_ = {[pod](SourceSink& sink, const std::stop_token&) {
    sink.Report(FromText<pb::SourceReport>(fmt::format(
        R"(source: "k" whole: true vouched_until_us: {0} workloads {{ name: "shop/web" }}
           instances {{ id: "{1}" pod_uid: "{1}" workload: "shop/web" host: "h0" addresses: "10.244.0.{1}" }})",
        sink.Now(), pod->load())));
  }};
  RestartWithClocksAhead(0);
  const auto published = [&] { return Catalog(Client(Role::kReader)->GetMap(kNewestVersion)->catalog()); };
  constexpr ServiceId kWeb = 2;
  ASSERT_TRUE(Eventually([&] { return published().InstancesOf(kWeb).size() == 1; }));
  const uint32_t version = published().data().version();
  ++*pod;
  ASSERT_TRUE(Eventually([&] { return published().InstancesOf(kWeb).size() == 2; }));

  sources_.clear();
  RestartWithClocksAhead(0);
  ASSERT_TRUE(Eventually([&] { return !published().WhyUnvouched(kWeb).empty(); }));
  EXPECT_EQ(published().InstancesOf(kWeb).size(), 2U);
  EXPECT_EQ(published().data().version(), version);
}

}  // namespace
}  // namespace ripplemap::controller

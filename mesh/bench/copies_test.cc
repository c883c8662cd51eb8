#include "mesh/bench/copies.h"

#include <gmock/gmock.h>

#include "engine/span/channel_key.h"
#include "engine/span/claim_key.h"
#include "mesh/bench/traffic.h"
#include "mesh/model/mesh_catalog.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

TEST(Copies, EachHasItsOwnHostsAndServicesAndCallsTheNext) {
  const Catalog original(
      MeshCatalog(Traffic::Options{.services = 20, .hosts = 5, .requests_per_s = 100}.Generate()));
  const Copies copies(original.data(), 3);
  const Catalog all(copies.Catalog());
  ASSERT_EQ(all.host_count(), 15);
  ASSERT_EQ(all.service_count(), 60);
  EXPECT_EQ(all.HostsOf(40).front(), original.HostsOf(0).front() + 10);

  pb::HostReport report;
  pb::Evidence& evidence = *report.add_evidence();
  evidence.set_claim(ClaimOf(4, ClaimKind::kCalls, 8));
  evidence.set_input(KeyOf(4, true));
  evidence.set_output(KeyOf(7, false));
  pb::HostSummary::Flow& requests = *report.mutable_summary()->add_flows();
  requests.set_inbound(true);
  requests.set_service(4);
  requests.add_clients(1);
  report = copies.ReportIn(2, report);
  EXPECT_EQ(report.host(), 10);
  EXPECT_EQ(report.evidence(0).claim(), ClaimOf(44, ClaimKind::kCalls, 8));
  EXPECT_EQ(report.evidence(0).input(), KeyOf(44, true));
  EXPECT_EQ(report.evidence(0).output(), KeyOf(47, false));
  EXPECT_THAT(report.summary().flows(0).clients(), testing::ElementsAre(6));
  EXPECT_FALSE(report.has_wishes());
}

}  // namespace
}  // namespace ripplemesh::bench

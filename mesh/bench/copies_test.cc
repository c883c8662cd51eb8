#include "mesh/bench/copies.h"

#include <gmock/gmock.h>

#include "engine/catalog/catalog.h"
#include "mesh/bench/traffic.h"
#include "mesh/model/mesh_catalog.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

TEST(Copies, EachHasItsOwnHostsAndServices) {
  const Catalog original(
      MeshCatalog(Traffic::Options{.services = 20, .hosts = 5, .requests_per_s = 100}.Generate()));
  const Copies copies(original.data(), 3);
  const Catalog all(copies.Catalog());
  ASSERT_EQ(all.host_count(), 15);
  ASSERT_EQ(all.service_count(), 60);
  EXPECT_EQ(all.HostsOf(40).front(), original.HostsOf(0).front() + 10);

  pb::HostReport report;
  report.add_evidence()->set_caller(kNoService);
  report.mutable_summary()->add_links()->add_doors(7);
  report.mutable_summary()->add_flows()->set_connections(9);
  report = copies.ReportIn(2, report);
  EXPECT_EQ(report.host(), 10);
  EXPECT_EQ(report.evidence(0).caller(), kNoService);
  EXPECT_EQ(report.evidence(0).callee(), 40);
  EXPECT_THAT(report.summary().links(0).doors(), testing::ElementsAre(47));
  EXPECT_EQ(report.summary().flows(0).server(), 10);
  EXPECT_EQ(report.summary().flows(0).connections(), 9);
  EXPECT_FALSE(report.has_hops());
}

}  // namespace
}  // namespace ripplemesh::bench

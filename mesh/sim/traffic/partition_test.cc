#include "mesh/sim/traffic/partition.h"

#include <gtest/gtest.h>

#include "mesh/sim/traffic/test_support.h"

namespace ripplemesh::sim {
namespace {

// One service, on every host.
Mesh AtRate(double rate) {
  Mesh mesh = TestMesh(OneEndpoint('a', "h1", "", R"("prefer_local_site": false,)"), CallsA(rate));
  mesh.services[0].hosts = {0, 1, 2, 3, 4};
  return mesh;
}

TEST(Partition, GrowsFinerWithTheLoad) {
  const auto at = [](double rate) { return Partition(AtRate(rate), ChooseRegions(AtRate(rate))); };
  EXPECT_EQ(at(100).regions(), 1);
  EXPECT_EQ(at(5e4).regions(), 2);
  EXPECT_TRUE(ChooseRegions(AtRate(2e6), 1).empty());
  const Partition fine = at(2e6);
  ASSERT_EQ(fine.zones().size(), 2);
  EXPECT_EQ(fine.lookahead(), FromMilliseconds(5));
  EXPECT_EQ(fine.zones()[0].regions.size(), 4);
  EXPECT_EQ(fine.zones()[0].lookahead, FromMilliseconds(0.1));
  EXPECT_EQ(fine.zones()[1].lookahead, kNever);
}

TEST(Partition, NeverSeparatesHostsThatAreNoTimeApart) {
  Mesh mesh = AtRate(2e6);
  mesh.local_round_trip_ms = 0;
  EXPECT_EQ(Partition(mesh, ChooseRegions(mesh)).regions(), 2);
  mesh.links[0].round_trip_ms = 0;
  EXPECT_EQ(Partition(mesh, ChooseRegions(mesh)).regions(), 1);
}

}  // namespace
}  // namespace ripplemesh::sim

#include "roles/chart/placement.h"

#include "plumbing/base/testing.h"

namespace ripplemap::chart {
namespace {
using Seats = std::vector<Seat>;

const std::vector<std::string> kNew(3);

TEST(Placement, CopiesGoToDifferentZones) {
  const std::vector<Candidate> nodes = {{"bare", "", true}, {"a1", "a", true},  {"a2", "a", true},
                                        {"b1", "b", true},  {"c1", "c", false}, {"c2", "c", true}};
  EXPECT_EQ(PlaceServers(nodes, kNew, 3), (Seats{{"a1", "a"}, {"b1", "b"}, {"c2", "c"}}));
  EXPECT_EQ(PlaceServers(nodes, {"a1", "b1", "c2", ""}, 3).back(), (Seat{"a2", "a"}));
}

TEST(Placement, WithUnderThreeZonesTheyGoToDifferentNodes) {
  EXPECT_EQ(
      PlaceServers({{"a1", "a", true}, {"a2", "a", true}, {"a3", "a", true}, {"b1", "b", true}}, kNew, 3),
      (Seats{{"a1", "a1"}, {"b1", "b1"}, {"a2", "a2"}}));
  EXPECT_EQ(PlaceServers({{"x", "", true}, {"y", "", true}, {"z", "", true}}, kNew, 3),
            (Seats{{"x", "x"}, {"y", "y"}, {"z", "z"}}));
}

TEST(Placement, AServerMovesOnlyIfItsNodeIsGone) {
  EXPECT_EQ(PlaceServers({{"w", "", true}, {"x", "", true}, {"y", "", false}}, {"gone", "w", "y"}, 3),
            (Seats{{"x", "x"}, {"w", "w"}, {"y", "y"}}));
  EXPECT_THAT(
      [] {
        PlaceServers({{"w", "", true}, {"y", "", true}}, {"gone", "w", "y"}, 3);
      },
      FailsWith("3 servers need a node each, but only 2"));
}

TEST(Placement, TooSmallAClusterIsATrialOnOneNode) {
  const std::vector<Candidate> nodes = {{"x", "", true}, {"y", "", true}};
  EXPECT_EQ(PlaceServers(nodes, kNew, 3), Seats(3, {"x", "x"}));
  EXPECT_EQ(PlaceServers(nodes, {"y", "y", "y"}, 3), Seats(3, {"y", "y"}));
  EXPECT_THAT([] { PlaceServers({}, kNew, 3); }, FailsWith("only 0 nodes"));
}

}  // namespace
}  // namespace ripplemap::chart

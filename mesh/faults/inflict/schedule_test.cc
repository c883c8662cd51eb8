#include "mesh/faults/inflict/schedule.h"

#include <gtest/gtest.h>

#include <set>

#include "mesh/model/mesh_file.h"

namespace ripplemesh {
namespace {

Deployment TwoSites() {
  Deployment deployment{.mesh = LoadMesh(SOURCE_DIR "/meshes/tiny.json")};
  deployment.nodes = ClusterFor(deployment.mesh);
  return deployment;
}

TEST(Schedule, ASeedRepeatsItsFaults) {
  const auto draw = [](uint64_t seed) {
    std::vector<std::tuple<Fault::Kind, std::vector<std::string>, Micros>> faults;
    for (const PlannedFault& fault : Schedule(TwoSites(), seed).Next().faults) {
      faults.emplace_back(fault.kind, fault.nodes, fault.lasts);
    }
    return faults;
  };
  EXPECT_EQ(draw(1), draw(1));
  EXPECT_NE(draw(1), draw(2));
}

TEST(Schedule, DrawsEveryKindButNeverLosesTwoMachinesCopiesInARound) {
  const Deployment deployment = TwoSites();
  Schedule schedule(deployment, 1);
  std::set<Fault::Kind> kinds;
  for (int round = 0; round < 1000; ++round) {
    std::set<std::pair<std::string, uint32_t>> losers;
    for (const PlannedFault& fault : schedule.Next().faults) {
      kinds.insert(fault.kind);
      if (!LosesData(fault.kind)) continue;
      ASSERT_TRUE(fault.nodes.size() == 1 || std::ranges::count(ShareMachines(deployment), fault.nodes) == 1);
      std::set<std::pair<std::string, uint32_t>> lost;
      for (const std::string& name : fault.nodes) {
        const ClusterNode& node = *std::ranges::find(deployment.nodes, name, &ClusterNode::name);
        lost.emplace(node.role, node.role == "collector" ? node.site : 0);
      }
      for (const auto& data : lost) EXPECT_TRUE(losers.insert(data).second);
    }
  }
  kinds.insert(Fault::CLOCK_JUMP);  // only real machines have clocks of their own
  kinds.insert(Fault::UPGRADE);
  kinds.insert({Fault::TAKES_NO_CALLS, Fault::LOSES_LARGE_PACKETS});  // only drills have these
  EXPECT_EQ(kinds.size(), Fault::Kind_ARRAYSIZE);
}

TEST(Schedule, UpgradesEachNodeOnceWithTheAgentsLast) {
  Deployment deployment = TwoSites();
  deployment.older_program = "older";
  std::vector<std::string> upgraded;
  for (Schedule schedule(deployment, 1); schedule.upgrading();) {
    const PlannedFault first = schedule.Next().faults.front();
    ASSERT_EQ(first.kind, Fault::UPGRADE);
    std::ranges::copy(first.nodes, std::back_inserter(upgraded));
  }
  ASSERT_EQ(upgraded.size(), deployment.nodes.size() + deployment.mesh.hosts.size());
  EXPECT_EQ(std::set(upgraded.begin(), upgraded.end()).size(), upgraded.size());
  for (size_t i = 0; i < deployment.nodes.size(); ++i) EXPECT_TRUE(upgraded[i].starts_with("rm-"));
}

}  // namespace
}  // namespace ripplemesh

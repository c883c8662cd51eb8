#include "engine/depends/way.h"

#include <gmock/gmock.h>

#include <functional>

namespace ripplemap {
namespace {

constexpr size_t kServices = 9;

pb::Relay::Ways Packed() {
  Way way{.linked = false, .absorbed = true, .answer = 77, .reach = 900};
  way.Add(3, {.odds = 1024, .level = -5, .marked = true}, false);
  way.Add(4, {.odds = 2048, .level = 7}, true);
  pb::Relay::Ways packed;
  PackWays({&way, 1}, packed);
  return packed;
}

TEST(Way, ComesBackWholeAndTestsOnlyTheStepThatStopsIt) {
  const Way way = UnpackWays(Packed(), kServices).at(0);
  EXPECT_THAT(way.chain, testing::ElementsAre(3, 4));
  EXPECT_EQ(std::tuple(way.answer, way.linked, way.bets[0].level, way.bets[0].marked, way.bets[1].odds),
            std::tuple(77, false, -5, true, 2048));
  EXPECT_EQ(std::tuple(way.absorbed, way.reach), std::tuple(true, 900));
  EXPECT_TRUE(way.Tests(0));
  EXPECT_FALSE(way.Tests(1));
}

TEST(Way, MalformedOnesAreLeftOut) {
  const std::vector<std::function<void(pb::Relay::Ways&)>> flaws = {
      [](auto& ways) { ways.clear_chain(); },
      [](auto& ways) { ways.set_chain(0, kServices); },
      [](auto& ways) { ways.clear_flaws(); },
      [](auto& ways) { ways.set_flaws(0, 16); },
      [](auto& ways) { ways.add_bets(0); },
      [](auto& ways) { ways.set_bets(0, 0xffff00); },
      [](auto& ways) { ways.set_bets(0, 0x1ff); },
      [](auto& ways) { ways.clear_reach_us(); },
      [](auto& ways) { ways.set_reach_us(0, UINT32_MAX); }};
  for (const auto& spoil : flaws) {
    pb::Relay::Ways packed = Packed();
    spoil(packed);
    EXPECT_TRUE(UnpackWays(packed, kServices).empty()) << packed.DebugString();
  }
}

}  // namespace
}  // namespace ripplemap

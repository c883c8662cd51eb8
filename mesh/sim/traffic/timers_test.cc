#include "mesh/sim/traffic/timers.h"

#include <gtest/gtest.h>

namespace ripplemesh::sim {
namespace {

constexpr uint32_t kHoldUs = 2500;

void HoldUntilOneOverruns(Timers& timers) {
  while (timers.counters().overruns == 0) timers.Release(kHoldUs, 0);
}

TEST(Timers, StallsStretchAsManyHoldsAsOnVirtualMachines) {
  const auto overruns_in_a_million = [](Realism realism) {
    Timers timers({.realism = realism}, 0);
    for (int i = 0; i < 1'000'000; ++i) timers.Release(kHoldUs, 0);
    return static_cast<double>(timers.counters().overruns);
  };
  EXPECT_NEAR(overruns_in_a_million({}), 1700, 200);
  EXPECT_EQ(overruns_in_a_million({.stalls = false}), 0);
}

TEST(Timers, AnOverrunRestsTheHostAtOnceAndForAWhile) {
  Timers timers({}, 0);
  EXPECT_TRUE(InjectorMayHold(&timers.injector(), InjectorTime(0)));
  HoldUntilOneOverruns(timers);
  EXPECT_FALSE(InjectorMayHold(&timers.injector(), InjectorTime(0)));
  timers.AdvanceTo(FromSeconds(600));
  EXPECT_TRUE(InjectorMayHold(&timers.injector(), InjectorTime(FromSeconds(600))));
  EXPECT_GT(timers.counters().periods_at_rest, 0);
}

TEST(Timers, WithoutTheGovernorNothingIsRefused) {
  Timers timers({.realism = {.governor = false}}, 0);
  HoldUntilOneOverruns(timers);
  for (int second = 1; second <= 600; ++second) {
    timers.AdvanceTo(FromSeconds(second));
    ASSERT_TRUE(timers.Affords({.yields = 1}));
  }
  EXPECT_EQ(timers.counters().periods_at_rest, 0);
}

}  // namespace
}  // namespace ripplemesh::sim

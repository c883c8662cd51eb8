#include "engine/pulse/schedule.h"

#include <gtest/gtest.h>

namespace ripplemap {
namespace {

// `each` is one instance's, in one span.
double UrgentChance(PulseCosts each, int instances) {
  each.instances = 1;
  PulseTrials trials;
  for (int i = 0; i < instances; ++i) trials.costs += each;
  PulseSchedule schedule;
  for (int span = 0; span < 240; ++span) schedule.Add(trials);
  for (int rest = 0; rest < 240; ++rest) schedule.Add({});
  return schedule.OddsWithin(kBudgetMaxPpm).urgent / double{kPulseOddsScale};
}

constexpr PulseCosts kCrowded{.earned = 10, .slots = 249, .marks = 2, .charged = 8, .busy = 1};

TEST(PulseSchedule, InstancesThatShareTheirSlotsCanNearlyAlwaysPay) {
  EXPECT_NEAR(UrgentChance(kCrowded, 4), 0.85 * 10 / (249 * 4), 0.0003);
}

TEST(PulseSchedule, OnlyAQuietServiceGetsOddsAboveItsBudget) {
  EXPECT_GT(UrgentChance({.earned = 0.2, .slots = 10}, 2), 0.05);
  EXPECT_NEAR(UrgentChance({.earned = 0.2, .slots = 10, .busy = 1}, 2), 0.02, 0.0001);
}

TEST(PulseSchedule, TestsOfCallsLeavePulsesTheirShare) {
  PulseCosts costs = kCrowded;
  costs.singles = costs.earned;
  EXPECT_NEAR(UrgentChance(costs, 4), UrgentChance(kCrowded, 4) * kPulseSharePercent / 100, 0.0001);
}

}  // namespace
}  // namespace ripplemap

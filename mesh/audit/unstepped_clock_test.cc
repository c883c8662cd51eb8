#include "mesh/audit/unstepped_clock.h"

#include <gtest/gtest.h>

namespace ripplemesh {
namespace {

using ripplemap::kMillisecond;
using ripplemap::kSecond;

constexpr Micros kLastLookBefore = 100 * kSecond;
constexpr Micros kFirstLookAfter = kLastLookBefore + 20 * kMillisecond;

class StepLogTest : public testing::TestWithParam<Micros> {};

TEST_P(StepLogTest, TellsStampsFromBeforeAndAfterAStep) {
  const Micros step = GetParam();
  StepLog log(0, 0);
  log.Look(kLastLookBefore, 1);
  log.Look(kFirstLookAfter, step);
  const Micros between = kLastLookBefore + 10 * kMillisecond;
  EXPECT_EQ(log.StepAt(kLastLookBefore - 10 * kMillisecond), 0);
  EXPECT_EQ(log.StepAt(between), 0);
  EXPECT_EQ(log.StepAt(between + step), step);
  log.Look(200 * kSecond, step);
  EXPECT_EQ(log.StepAt(200 * kSecond + step), step);
  ASSERT_EQ(log.stays().size(), 2U);
  EXPECT_EQ(log.stays()[0].until, kLastLookBefore);
}

INSTANTIATE_TEST_SUITE_P(BothWays, StepLogTest, testing::Values(7 * kSecond, -7 * kSecond, -kSecond / 10));

}  // namespace
}  // namespace ripplemesh

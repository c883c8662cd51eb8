#include "plumbing/node/step_back.h"

#include <gtest/gtest.h>

namespace ripplemap {
namespace {

TEST(StepBackTest, OnlyADropBeyondTheToleranceCounts) {
  StepBack watch;
  EXPECT_FALSE(watch.Seen(-kDay));
  EXPECT_FALSE(watch.Seen(kHour));
  EXPECT_FALSE(watch.Seen(kHour - StepBack::kTolerated));
  EXPECT_TRUE(watch.Seen(kHour - 2 * StepBack::kTolerated - 1));
}

TEST(StepBackTest, SlewingNeverAddsUpToAStep) {
  StepBack watch;
  for (Micros offset = kMinute; offset > 0; offset -= kMillisecond) ASSERT_FALSE(watch.Seen(offset));
}

}  // namespace
}  // namespace ripplemap

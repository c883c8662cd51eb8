#include "engine/pulse/connection_ends.h"

#include <gtest/gtest.h>

namespace ripplemap {
namespace {

constexpr uint16_t kHoldUs = 2500;
constexpr float kRoundTripUs = 20'000;

HeldAnswer MarkAfterShams(float shams_apart, float lag) {
  ConnectionEnds ends;
  HeldAnswer trial{.hold_us = kHoldUs};
  for (int i = 0; i < 50; ++i) ends.Begin(kRoundTripUs + static_cast<float>(i) * shams_apart, trial);
  trial.marked = 1;
  ends.Begin(lag, trial);
  return trial;
}

TEST(ConnectionEnds, AMarkLooksHeldOnlyIfItsConnectionEndsLater) {
  EXPECT_GT(MarkAfterShams(2, kRoundTripUs + kHoldUs).Score(), 3);
  EXPECT_LT(MarkAfterShams(2, kRoundTripUs + 500).Score(), -3);
}

TEST(ConnectionEnds, NothingIsBetIfTheClientClosesInItsOwnTime) {
  EXPECT_FALSE(MarkAfterShams(500, kRoundTripUs + 10'000).HasMargin());
}

}  // namespace
}  // namespace ripplemap

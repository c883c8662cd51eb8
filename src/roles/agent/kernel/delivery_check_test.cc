#include "roles/agent/kernel/delivery_check.h"

#include <gtest/gtest.h>

namespace ripplemap {
namespace {

class DeliveryCheckTest : public testing::Test {
 protected:
  DeliveryCheckTest() { check_.Missed(); }

  uint64_t MissedAfter(uint64_t seen, uint64_t taken) {
    seen_ += seen;
    taken_ += taken;
    return check_.Missed();
  }

  uint64_t seen_ = 0;
  uint64_t taken_ = 5000;
  DeliveryCheck check_{[this] { return seen_; }, [this] { return taken_; }};
};

TEST_F(DeliveryCheckTest, PacketsOnTheirWayAreNotMissed) {
  EXPECT_EQ(MissedAfter(1200, 1000), 0);
  EXPECT_EQ(MissedAfter(1000, 1000), 0);
  EXPECT_EQ(MissedAfter(1000, 1200), 0);
}

TEST_F(DeliveryCheckTest, DroppedPacketsDoNotHideLaterMisses) {
  EXPECT_EQ(MissedAfter(100000, 1000), 0);
  EXPECT_GT(MissedAfter(1000, 1300), 0);
}

TEST_F(DeliveryCheckTest, ASteadyTrickleIsFoundInEverySpanUntilItEnds) {
  EXPECT_GT(MissedAfter(0, DeliveryCheck::kInFlight + 1), 0);
  EXPECT_EQ(MissedAfter(50, 51), 1);
  EXPECT_EQ(MissedAfter(50, 51), 1);
  EXPECT_EQ(MissedAfter(50, 50), 0);
}

}  // namespace
}  // namespace ripplemap

#include "roles/agent/patrol.h"

#include <gtest/gtest.h>

#include <mutex>

namespace ripplemap {
namespace {

class PatrolTest : public testing::Test {
 protected:
  std::mutex kernels_lock_;
  Patrol patrol_{[this](bool check) {
    const std::scoped_lock lock(kernels_lock_);
    return Patrol::Findings{.missed = check};
  }};
};

TEST_F(PatrolTest, ItsCallerGoesOnWhileTheKernelsLockIsTaken) {
  {
    const std::scoped_lock lock(kernels_lock_);
    patrol_.Check(8);
    EXPECT_FALSE(patrol_.Take());
    EXPECT_FALSE(patrol_.HasChecked(7));
  }
  EXPECT_TRUE(patrol_.Take(kMinute).value().missed);
  EXPECT_TRUE(patrol_.HasChecked(7));
}

TEST_F(PatrolTest, OnlyACheckThatBeganAfterASpanVouchesForIt) {
  patrol_.Follow();
  patrol_.Check(8);
  EXPECT_TRUE(patrol_.Take(kMinute));
  EXPECT_FALSE(patrol_.HasChecked(7));

  patrol_.Check(8);
  patrol_.Check(9);
  EXPECT_TRUE(patrol_.Take(kMinute));
  EXPECT_FALSE(patrol_.HasChecked(8));

  patrol_.Check(9);
  patrol_.ForgetChecks();
  EXPECT_TRUE(patrol_.Take(kMinute));
  EXPECT_FALSE(patrol_.HasChecked(3));
}

}  // namespace
}  // namespace ripplemap

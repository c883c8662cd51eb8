#include "plumbing/base/request_scope.h"

#include <gtest/gtest.h>

namespace ripplemap {
namespace {

void Work() {
  for (int step = 0; step < 1000; ++step) RequestScope::Check();
}

TEST(RequestScope, EndsWorkOnceTheClientHasLeftOrTheTimeIsUp) {
  ManualClock clock;
  bool left = false;
  {
    const RequestScope scope([&] { return left; }, clock);
    clock.Advance(kMinute);
    EXPECT_NO_THROW(Work());
    left = true;
    EXPECT_THROW(Work(), Abandoned);
    left = false;
    clock.Advance(RequestScope::kLongest);
    EXPECT_THROW(Work(), Abandoned);
  }
  EXPECT_NO_THROW(Work());
}

}  // namespace
}  // namespace ripplemap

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
    clock.Advance(kSecond);
    EXPECT_THROW(Work(), Abandoned);
    left = false;
    clock.Advance(RequestScope::kLongest);
    EXPECT_THROW(Work(), Abandoned);
  }
  EXPECT_NO_THROW(Work());
}

TEST(RequestScope, EndsWorkThatKeepsTooMuchMemoryButCountsNoSharedWork) {
  const ManualClock clock;
  const RequestScope scope([] { return false; }, clock);
  RequestScope::NoteHeap(RequestScope::kMostBytes);
  {
    const RequestScope::SharedWork shared;
    RequestScope::NoteHeap(RequestScope::kMostBytes);
    EXPECT_NO_THROW(Work());
  }
  RequestScope::NoteHeap(-2 * RequestScope::kMostBytes);
  RequestScope::NoteHeap(RequestScope::kMostBytes);
  EXPECT_NO_THROW(Work());
  RequestScope::NoteHeap(1);
  EXPECT_THROW(Work(), Abandoned);
}

TEST(RequestScope, LargeRequestsShareOneBoundThatEndsNoSmallOne) {
  const ManualClock clock;
  const auto stays = [] { return false; };
  const auto take = [&](int64_t bytes) {
    const RequestScope scope(stays, clock);
    RequestScope::NoteHeap(bytes);
    Work();
  };
  {
    const RequestScope others(stays, clock);
    RequestScope::NoteHeap(RequestScope::kMostBytesOfAll);
    EXPECT_NO_THROW(take(RequestScope::kSmallBytes));
    EXPECT_THROW(take(RequestScope::kSmallBytes + 1), Abandoned);
  }
  EXPECT_NO_THROW(take(RequestScope::kMostBytes));
}

}  // namespace
}  // namespace ripplemap

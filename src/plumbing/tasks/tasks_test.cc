#include <gtest/gtest.h>

#include <latch>
#include <semaphore>

#include "plumbing/base/error.h"
#include "plumbing/tasks/in_parallel.h"
#include "plumbing/tasks/repeater.h"

namespace ripplemap {
namespace {

TEST(Repeater, WakeAndDestructionBothCutAPauseShort) {
  std::counting_semaphore<> steps(0);
  Repeater repeater(kHour, [&](const std::stop_token&) { steps.release(); });
  steps.acquire();
  repeater.Wake();
  EXPECT_TRUE(steps.try_acquire_for(std::chrono::minutes(1)));
}

TEST(InParallel, RunsEachJobOnce) {
  std::vector<int> runs(100);
  InParallel(runs.size(), 4, [&](size_t i) { ++runs[i]; });
  EXPECT_EQ(runs, std::vector<int>(100, 1));
}

TEST(InParallel, RunsMoreWaitingJobsAtOnceThanThereAreCores) {
  const size_t count = std::thread::hardware_concurrency() + 4;
  std::latch all_started(static_cast<std::ptrdiff_t>(count));
  InParallel(count, count, [&](size_t) { all_started.arrive_and_wait(); });
  EXPECT_TRUE(all_started.try_wait());
}

TEST(InParallel, PassesOnAFailure) {
  EXPECT_THROW(InParallel(8, 4, [](size_t i) { throw Error("job {}", i); }), Error);
}

}  // namespace
}  // namespace ripplemap

#include <gtest/gtest.h>

#include <filesystem>
#include <latch>
#include <semaphore>

#include "plumbing/base/error.h"
#include "plumbing/tasks/in_parallel.h"
#include "plumbing/tasks/repeater.h"

namespace ripplemap {
namespace {

TEST(Repeater, AStepThatThrowsRunsAgainAndIsReportedWhileItFails) {
  std::vector<std::string> reported;
  std::latch done(1);
  {
    const Repeater repeater(0, [&](const std::stop_token&) {
      if (reported.size() == 4) return;
      reported.push_back(Repeater::LastingFailure());
      if (reported.size() <= 2) throw std::out_of_range("a bug");
      if (reported.size() == 4) done.count_down();
    });
    done.wait();
  }
  EXPECT_EQ(reported, (std::vector<std::string>{"", "", "a task keeps failing: a bug", ""}));
}

TEST(Repeater, WakeAndDestructionBothCutAPauseShort) {
  std::counting_semaphore<> steps(0);
  Repeater repeater(kHour, [&](const std::stop_token&) { steps.release(); });
  steps.acquire();
  repeater.Wake();
  EXPECT_TRUE(steps.try_acquire_for(std::chrono::minutes(1)));
}

// It comes before the test that needs many threads, which stay.
TEST(InParallel, ManyCallsStartLittleMoreThanOneNeeds) {
  const auto threads = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
  };
  const auto before = threads();
  for (int call = 0; call < 500; ++call) {
    InParallel(2, 16, [](size_t) { std::this_thread::sleep_for(std::chrono::microseconds(100)); });
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
  EXPECT_LE(threads() - before, 64);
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

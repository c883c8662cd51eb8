#include "roles/agent/kernel/detour.h"

#include <gtest/gtest.h>
#include <sched.h>

#include "plumbing/base/clock.h"
#include "tests/agent/rig/cpu_limit.h"

namespace ripplemap {
namespace {

int AllowedCpus() {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  return CPU_COUNT(&allowed);
}

// At the highest priority the work keeps its CPU, as it would in a kernel that isn't preemptible. It is
// ordinary again only if the watch has changed its rank, and the pulse has then changed it back.
TEST(DetourTest, WorkThatKeepsItsCpuIsRankedFromAnotherAndThenRestored) {
  const CpuLimit two(2);
  if (AllowedCpus() < 2) GTEST_SKIP() << "needs two CPUs";
  RunWithDetour([] {
    const sched_param highest{.sched_priority = 99};
    ASSERT_EQ(sched_setscheduler(0, SCHED_FIFO, &highest), 0);
    const Micros deadline = SystemClock().Steady() + 2 * kSecond;
    while (sched_getscheduler(0) != SCHED_OTHER) ASSERT_LT(SystemClock().Steady(), deadline);
  });
  EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
  EXPECT_EQ(AllowedCpus(), 2);
}

}  // namespace
}  // namespace ripplemap

// What keeping a CPU awake may cost. Each limit is on CPU time, which other work on the machine can only
// lower.
#include "roles/agent/kernel/cpu_vigil.h"

#include <gtest/gtest.h>

#include <ctime>

#include "plumbing/base/clock.h"
#include "plumbing/base/kernel_clocks.h"
#include "tests/agent/rig/bare_datapath.h"
#include "tests/agent/rig/cpu_limit.h"

namespace ripplemap {
namespace {

Micros CpuTime(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec / kNanosPerMicro;
}

// Of all threads but the caller.
Micros OthersCpuTime() { return CpuTime(CLOCK_PROCESS_CPUTIME_ID) - CpuTime(CLOCK_THREAD_CPUTIME_ID); }

class CpuVigilTest : public testing::Test {
 protected:
  CpuLimit one_cpu_{1};
  TestNetwork network_;
  BareDatapath path_;
};

TEST_F(CpuVigilTest, SpinsOnlyWhenAskedAndForATenthOfTheTimeAtMost) {
  const Micros began = MonotonicNow();
  const Micros before = OthersCpuTime();
  CpuVigil vigil(path_.programs());
  while (MonotonicNow() < began + 3 * kSecond) {
    vigil.KeepAwake(sched_getcpu(), MonotonicNow() + kLongestHoldUs);
    SleepFor(kLongestHoldUs);
  }
  SleepFor(kHoldLimitUs);
  const Micros spun = OthersCpuTime() - before;
  const Micros allowed = (MonotonicNow() - began) / CpuVigil::kTimeForEachSpin + CpuVigil::kMostSaved;
  EXPECT_GT(spun, kLongestHoldUs);
  EXPECT_LT(spun, allowed + allowed / 10);
  SleepFor(kSecond);
  EXPECT_LT(OthersCpuTime() - before - spun, kLongestHoldUs);
}

TEST_F(CpuVigilTest, KnowsWhetherAnotherThreadWantsItsCpu) {
  const auto is_ever_alone = [&] {
    for (int look = 0; look < 1000; ++look) {
      SleepFor(100);
      if (path_.programs().IsAloneOnCpu()) return true;
    }
    return false;
  };
  EXPECT_TRUE(is_ever_alone());
  const std::jthread rival([](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
    }
  });
  EXPECT_FALSE(is_ever_alone());
}

}  // namespace
}  // namespace ripplemap

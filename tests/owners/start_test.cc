// What an agent's start costs the threads beside it.
#include <gtest/gtest-spi.h>

#include "mesh/audit/timer_probe.h"
#include "tests/agent/rig/cpu_limit.h"
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

// Unless it is preemptible, the kernel clears each large map without a pause. TCP can resend after 4 ms.
TEST(KnownIssue, AStartingAgentKeepsAPinnedThreadWaiting) {
  if (ReadFile("/proc/cmdline").find("preempt=none") == std::string::npos)
    GTEST_SKIP() << "it needs preempt=none";
  const CpuLimit limit(1);
  const TestNetwork network;
  ripplemesh::TimerProbe probe;
  const BareDatapath path;
  Micros longest = 0;
  for (const ripplemesh::Stall& stall : probe.Finish()) longest = std::max(longest, stall.until - stall.from);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(longest, kMillisecond), "");
}

}  // namespace
}  // namespace ripplemap

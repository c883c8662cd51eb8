// What an agent's start costs the threads beside it.
#include <bpf/libbpf.h>
#include <gtest/gtest-spi.h>

#include "mesh/audit/timer_probe.h"
#include "tests/agent/rig/cpu_limit.h"
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

// The kernel clears a map without a pause, which takes about 3 ms for each MiB in a virtual machine.
TEST(Start, NoMapThatIsMadeWholeIsLarge) {
  const Programs programs({});
  for (const bpf_map* map = nullptr; (map = bpf_object__next_map(programs.object(), map)) != nullptr;) {
    if ((bpf_map__map_flags(map) & BPF_F_NO_PREALLOC) != 0) continue;
    const size_t entry_bytes = bpf_map__key_size(map) + bpf_map__value_size(map);
    EXPECT_LE(entry_bytes * bpf_map__max_entries(map), size_t{4} << 20) << bpf_map__name(map);
  }
}

// Unless it is preemptible, the kernel clears each map and the verifier's tables without a pause. TCP can
// resend after 4 ms.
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

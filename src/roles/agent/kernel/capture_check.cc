#include "roles/agent/kernel/capture_check.h"

#include <bpf/libbpf.h>

#include <algorithm>
#include <vector>

namespace ripplemap {
namespace {

// Two CPUs that take packets of one connection at the same instant can make a gap that isn't there.
constexpr uint64_t kStrayGaps = 2;

}  // namespace

CaptureCheck::CaptureCheck(const Programs& programs, Interfaces& interfaces)
    : counts_(bpf_object__find_map_fd_by_name(programs.object(), "capture_counts")),
      receptions_(Arrivals(interfaces), PacketsReceivedByKernel),
      deliveries_(Arrivals(interfaces), PacketsTakenByKernel) {}

DeliveryCheck::Count CaptureCheck::Arrivals(Interfaces& interfaces) const {
  return [this, &interfaces] { return Counts().arrivals + interfaces.UnwatchedPackets(); };
}

CaptureCounts CaptureCheck::Counts() const {
  std::vector<CaptureCounts> by_cpu(CheckSystem(libbpf_num_possible_cpus(), "counting the CPUs"));
  const uint32_t only = 0;
  CheckSystem(bpf_map_lookup_elem(counts_, &only, by_cpu.data()), "reading the programs' counts");
  CaptureCounts sum{};
  for (const CaptureCounts& counts : by_cpu) {
    sum.arrivals += counts.arrivals;
    sum.gaps += counts.gaps;
  }
  return sum;
}

void CaptureCheck::Run() {
  const uint64_t total = Counts().gaps;
  const uint64_t gaps = total - std::exchange(gaps_, total).value_or(total);
  if (const uint64_t missed = std::max(receptions_.Missed(), deliveries_.Missed()); missed != 0) {
    throw Error(
        "the kernel took in {} packets that did not pass the agent; look for IPsec, nested VLAN tags or "
        "another tool's BPF program",
        missed);
  }
  if (gaps > kStrayGaps) {
    throw Error(
        "TCP acknowledged data that did not pass the agent, {} times; look for IPsec, an ignored "
        "interface or another tool's BPF program",
        gaps);
  }
}

}  // namespace ripplemap

#include "roles/agent/kernel/capture_check.h"

#include <bpf/libbpf.h>
#include <net/if.h>

#include <algorithm>
#include <array>
#include <vector>

namespace ripplemap {
namespace {

// Two CPUs that take packets of one connection at the same instant can make a gap that isn't there.
constexpr uint64_t kStrayGaps = 2;

}  // namespace

CaptureCheck::CaptureCheck(const Programs& programs, Interfaces& interfaces)
    : counts_(bpf_object__find_map_fd_by_name(programs.object(), "capture_counts")),
      interfaces_(interfaces),
      bypassed_links_(programs.object(), "bypassed_links"),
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

std::set<std::string> CaptureCheck::TakeBypassedLinks() {
  std::map<int, Link> far_ends;
  for (const auto& [ifindex, link] : interfaces_.ContainerLinks()) {
    if (std::optional<Link> far = FarEndOf(link)) far_ends[ifindex] = *std::move(far);
  }
  std::set<std::string> names;
  std::erase_if(uneven_links_, [&](int ifindex) { return !far_ends.contains(ifindex); });
  // The host's ends are read last, so packets that pass meanwhile can't make a far end's count the higher.
  for (const auto& [ifindex, near] : far_ends.empty() ? std::map<int, Link>() : ListLinks()) {
    const auto far = far_ends.find(ifindex);
    if (far == far_ends.end()) continue;
    if (far->second.packets_in > near.packets_out || far->second.packets_out > near.packets_in)
      uneven_links_.insert(ifindex);
    if (uneven_links_.contains(ifindex)) names.insert(near.name);
  }
  for (const uint32_t ifindex : bypassed_links_.Keys(kMaxInterfaces)) {
    bypassed_links_.Erase(ifindex);
    std::array<char, IF_NAMESIZE> name{};
    names.insert(if_indextoname(ifindex, name.data()) != nullptr ? name.data()
                                                                 : "an interface that has gone");
  }
  return names;
}

void CaptureCheck::Run() {
  const bool is_first = !gaps_;
  const uint64_t total = Counts().gaps;
  const uint64_t gaps = total - std::exchange(gaps_, total).value_or(total);
  const uint64_t missed = std::max(receptions_.Missed(), deliveries_.Missed());
  if (const std::set<std::string> links = TakeBypassedLinks(); !links.empty() && !is_first) {
    throw Error(
        "the container behind {}{} can't be watched, since packets go around the host's end of its link; "
        "look "
        "for a BPF data plane, such as Cilium's BPF host routing, netkit or Calico's BPF mode",
        *links.begin(), links.size() > 1 ? fmt::format(" (and {} more)", links.size() - 1) : "");
  }
  if (missed != 0) {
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

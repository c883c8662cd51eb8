#pragma once

#include <cstdint>

#include "roles/agent/kernel/bpf/owner_types.h"
#include "roles/agent/kernel/delivery_check.h"
#include "roles/agent/kernel/interfaces.h"

namespace ripplemap {

// Checks what the programs saw against two things that don't depend on them: the kernel's count of packets,
// and what the ends of each TCP connection acknowledge. Use it in the agent's network namespace.
//
// A BPF data plane can put a packet straight into a container, and with netkit take one straight out, so that
// it passes neither the host's end of the link nor the host's IP layer. The link's two ends then count
// differently. Old kernels count no such packet at all, which leaves what the container acknowledges.
class CaptureCheck {
 public:
  // Both must outlive this.
  CaptureCheck(const Programs& programs, Interfaces& interfaces);
  CaptureCheck(const CaptureCheck&) = delete;
  CaptureCheck& operator=(const CaptureCheck&) = delete;

  // Throws Error, saying what went unseen, if anything did since the last call. The first call only takes the
  // counts.
  void Run();

 private:
  CaptureCounts Counts() const;
  std::set<std::string> TakeBypassedLinks();
  DeliveryCheck::Count Arrivals(Interfaces& interfaces) const;

  int counts_;
  const Interfaces& interfaces_;
  BpfMap<uint32_t, bool> bypassed_links_;
  std::set<int> uneven_links_;  // each stays so for its life
  DeliveryCheck receptions_;    // no firewall's drops can hide a miss from this one
  DeliveryCheck deliveries_;    // this one also finds what IPsec has unwrapped
  std::optional<uint64_t> gaps_;
};

}  // namespace ripplemap

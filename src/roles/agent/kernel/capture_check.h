#pragma once

#include <cstdint>

#include "roles/agent/kernel/bpf/owner_types.h"
#include "roles/agent/kernel/delivery_check.h"
#include "roles/agent/kernel/interfaces.h"

namespace ripplemap {

// Checks what the programs saw against two things that don't depend on them: the kernel's count of packets,
// and what the ends of each TCP connection acknowledge. Use it in the agent's network namespace.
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
  DeliveryCheck::Count Arrivals(Interfaces& interfaces) const;

  int counts_;
  DeliveryCheck receptions_;  // no firewall's drops can hide a miss from this one
  DeliveryCheck deliveries_;  // this one also finds what IPsec has unwrapped
  std::optional<uint64_t> gaps_;
};

}  // namespace ripplemap

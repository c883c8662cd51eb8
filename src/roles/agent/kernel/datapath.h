#pragma once

#include <filesystem>

#include "plumbing/base/descriptor.h"
#include "roles/agent/kernel/delay_line.h"
#include "roles/agent/kernel/handover.h"
#include "roles/agent/kernel/interfaces.h"
#include "roles/agent/kernel/netlink.h"
#include "roles/agent/kernel/overrun_count.h"
#include "roles/agent/kernel/programs.h"
#include "roles/agent/kernel/udp_roles.h"

namespace ripplemap {

// All that an agent installs in its network namespace, in a safe order: it starts with the budgets that its
// predecessor left, however that one ended, and stops without losing a packet. Not thread-safe.
class Datapath {
 public:
  // The kernel starts no hold later than this after the last renewal.
  static constexpr Micros kLease = 50 * kMillisecond;

  struct Options {
    Sensor sensor = Sensor::kOwners;
    std::set<std::string> ignored_interfaces;  // loopback is recorded all the same, but never held
    const Hooks& hooks = BestHooks();
    std::filesystem::path handover_folder = "/run/ripplemap";
  };

  // Records from now on, and holds nothing until it has a plan, room and a lease. Throws Error,
  // saying what is missing, or that the namespace already has an agent.
  explicit Datapath(const Options& options);
  ~Datapath();

  Programs& programs() { return programs_; }
  UdpRoles& udp_roles() { return udp_roles_; }
  OverrunCount& overruns() { return overruns_; }
  Interfaces& interfaces() { return interfaces_; }
  // Holds before this monotonic time are ruled out, because earlier ones are unknown.
  Micros not_before() const { return not_before_; }

  // Puts back the delay line's programs, if another tool has removed them. Throws Error.
  void MendLine() { line_.Attach(programs_.entries()); }

  // Allows trials until the monotonic time `until`, but for no longer than kLease.
  void RenewLease(Micros until);
  // As Injector::room_us.
  void SetRoom(Micros room) { programs_.control().room_us = room; }
  // As in HoldGovernor::Verdict. It is 1 at first.
  void SetSpareShare(double spare_share) {
    programs_.control().spare_share = static_cast<uint32_t>(spare_share * int{kTrialChanceScale});
  }

 private:
  void InheritBudgets();
  void WaitForEmptyLine() const;

  Descriptor lock_;
  Netlink route_;
  Handover handover_;
  DelayLine line_;
  WatcherIds predecessor_;
  Programs programs_;
  UdpRoles udp_roles_;
  OverrunCount overruns_;
  Descriptor deliveries_;
  Descriptor drops_;
  std::array<Descriptor, 3> failures_;
  Interfaces interfaces_;
  Micros not_before_ = 0;
};

}  // namespace ripplemap

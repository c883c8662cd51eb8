#include "roles/agent/kernel/datapath.h"

#include <linux/capability.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <vector>

#include "plumbing/base/clock.h"
#include "plumbing/base/kernel_clocks.h"
#include "plumbing/base/log.h"

namespace ripplemap {
namespace {

void RequireCapabilities() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  CheckSystem(syscall(SYS_capget, &header, sets.data()), "reading capabilities");
  const auto has = [&](unsigned id) { return (sets[CAP_TO_INDEX(id)].effective & CAP_TO_MASK(id)) != 0; };
  std::vector<std::string_view> missing;
  if (!has(CAP_NET_ADMIN)) missing.emplace_back("CAP_NET_ADMIN");
  if (!has(CAP_BPF) && !has(CAP_SYS_ADMIN)) missing.emplace_back("CAP_BPF");
  if (!has(CAP_PERFMON) && !has(CAP_SYS_ADMIN)) missing.emplace_back("CAP_PERFMON");
  if (!missing.empty()) throw Error("the agent needs root, or else {}", fmt::join(missing, ", "));
}

// An abstract socket's name belongs to the network namespace, and is freed when its process dies.
Descriptor ClaimNamespace() {
  RequireCapabilities();
  SendLibbpfToLog();
  Descriptor lock(CheckSystem(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  const sockaddr_un name{AF_UNIX, "\0ripplemap-agent"};
  if (bind(lock.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) < 0) {
    throw Error("another agent is running in this network namespace; if it is frozen, kill it first");
  }
  return lock;
}

// TCP resends its last packet if two round trips and 2 ms, rounded up to kernel ticks, pass without an
// acknowledgement. So a held packet must be acknowledged before then, at any round trip.
uint32_t LongestBearableHold() {
  constexpr Micros kSlowTick = 4 * kMillisecond;
  constexpr uint32_t kHoldWithFastTicks = 1750;
  return KernelTick() >= kSlowTick ? uint32_t{kLongestHoldUs} : kHoldWithFastTicks;
}

}  // namespace

Datapath::Datapath(const Options& options)
    : lock_(ClaimNamespace()),
      route_(NETLINK_ROUTE),
      handover_(options.handover_folder, route_),
      line_(route_, options.hooks),
      predecessor_(line_.Watchers()),
      programs_(
          {.lane_ifindexes = line_.lanes(), .sensor = options.sensor, .predecessor = predecessor_.egress}),
      udp_roles_(programs_, handover_.FileFor("udp")),
      overruns_(programs_, handover_.FileFor("overruns")),
      deliveries_(programs_.WatchDeliveries()),
      drops_(programs_.WatchDrops()),
      failures_(programs_.WatchFailures()),
      interfaces_(options.hooks, programs_, options.ignored_interfaces) {
  if (predecessor_.egress != 0) {
    SleepFor(kLease + kHoldLimitUs);  // its programs hold until its lease ends
    WaitForEmptyLine();
    Interfaces::Detach(options.hooks, predecessor_);
  }
  InheritBudgets();
  programs_.control().wall_offset_us = ReadClocks().wall_offset;
  line_.Open(programs_.entries());
  programs_.control().longest_hold_us = LongestBearableHold();
  programs_.control().spares_loopback = options.ignored_interfaces.contains("lo") ? 1 : 0;
  SetSpareShare(1);
  programs_.control().attached_us = MonotonicNow() + kHour;
  interfaces_.Refresh();
  programs_.control().attached_us = MonotonicNow();
  handover_.MarkRunning();
}

Datapath::~Datapath() {
  RenewLease(0);
  udp_roles_.Save();
  SleepFor(kHoldLimitUs);
  WaitForEmptyLine();
  try {
    overruns_.Poll(MonotonicNow());
    handover_.Save(programs_);
  } catch (const Error& error) {
    LogWarning("can't save the budgets; the next agent will wait a minute", {{"cause", error.what()}});
  }
}

void Datapath::InheritBudgets() {
  const bool known = programs_.adopted() || (predecessor_.egress == 0 && handover_.Restore(programs_));
  if (!known) {
    const uint64_t forgotten = MonotonicNow() + kBudgetMemoryUs;
    programs_.line_state().Set(0, {.layout = kStateLayout, .injector = {.not_before = forgotten}});
    LogWarning("earlier holds are unknown, so nothing is held for a minute");
  }
  not_before_ = static_cast<Micros>(programs_.line_state().Find(0).value().injector.not_before);
}

void Datapath::WaitForEmptyLine() const {
  const auto busy = [](const Lane& lane) { return LaneIsBusy(&lane, MonotonicNow()); };
  while (true) {
    const auto state = programs_.line_state().Find(0);
    if (!state || std::ranges::none_of(state->injector.lanes, busy)) return;
    SleepFor(kMillisecond);
  }
}

void Datapath::RenewLease(Micros until) {
  programs_.control().lease_until_us = std::clamp<Micros>(until, 0, MonotonicNow() + kLease);
}

}  // namespace ripplemap

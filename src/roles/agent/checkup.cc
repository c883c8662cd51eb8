#include "roles/agent/checkup.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sched.h>

#include <array>
#include <limits>

#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/open_connections.h"
#include "roles/agent/permit.h"
#include "roles/agent/probes.h"
#include "roles/agent/threads/follower.h"

namespace ripplemap {
namespace {

using Verdict = Finding::Verdict;

constexpr const char* kRecording = "Record traffic";
constexpr const char* kHolding = "Hold requests";

void EnterEmptyNetwork() {
  CheckSystem(unshare(CLONE_NEWNET), "making a network namespace for the checks, which needs root");
  const ifinfomsg up{
      .ifi_index = static_cast<int>(if_nametoindex("lo")), .ifi_flags = IFF_UP, .ifi_change = IFF_UP};
  Netlink(NETLINK_ROUTE).Execute({RTM_SETLINK, 0, up}, "raising loopback");
}

Finding CheckHolds(Datapath& datapath, Micros timing) {
  HoldWatchdog watchdog(datapath.programs());
  HoldGovernor governor;
  for (const Micros end = MonotonicNow() + timing; MonotonicNow() < end;) {
    TimeTheLine(governor, watchdog, datapath);
    SleepFor(HoldGovernor::kPeriod);
    datapath.programs().events().Read([&](const Event& event) {
      if (event.kind == kEventProbe) governor.AddProbe(event.hold_us, event.detail);
    });
  }
  return JudgeTimers(governor.verdict(), datapath.programs().control().longest_hold_us);
}

Finding CheckFollowing() {
  constexpr const char* kAbility = "Prove dependencies";
  try {
    Follower follower;
    follower.Follow(std::array{FollowedProcess()}, 0);  // no process, but enough to attach the hooks
    follower.Poll();
    SleepFor(kSecond);  // another thread attaches them
    follower.Poll();
    return {kAbility, Verdict::kYes, "the kernel lets it follow threads", ""};
  } catch (const Error& error) {
    return {kAbility, Verdict::kLimited, error.what(),
            "Only calls are proved here. Use a kernel with tracepoints for system calls, and allow BPF to "
            "trace."};
  }
}

Finding ByKernelVersion(const char* ability, bool has_it, const char* without, const char* version) {
  if (has_it) return {ability, Verdict::kYes, "", ""};
  return {ability, Verdict::kLimited, without, fmt::format("Use Linux {} or later.", version)};
}

}  // namespace

Finding JudgeTimers(const HoldGovernor::Verdict& timing, Micros longest) {
  constexpr const char* kRemedy =
      "Look for CPU steal or overload. In a virtual machine, ask for dedicated CPUs.";
  constexpr Micros kForever = std::numeric_limits<Micros>::max();
  const Permit permit =
      DecidePermit({.acknowledged_send = 0, .plan_fresh_until = kForever, .timing = timing}, 0);
  if (permit.until == 0) return {kHolding, Verdict::kNo, permit.why_not, kRemedy};
  const std::string length =
      fmt::format("for up to {:g} ms", static_cast<double>(std::min(timing.room, longest)) / kMillisecond);
  if (timing.room >= longest) return {kHolding, Verdict::kYes, length, ""};
  return {kHolding, Verdict::kLimited, length + ", since timers are late", kRemedy};
}

std::vector<Finding> CheckHost(Micros timing) {
  EnterEmptyNetwork();
  const TemporaryFolder budgets;
  try {
    Datapath datapath({.handover_folder = budgets.path()});
    for (const std::string& refusal : datapath.interfaces().Refusals()) throw Error("{}", refusal);
    ListOpenConnections();
    return {{kRecording, Verdict::kYes, "with the program that makes each call", ""},
            CheckHolds(datapath, timing),
            CheckFollowing(),
            ByKernelVersion("See Unix sockets", datapath.programs().WatchUnixCalls().has_value(),
                            "calls over them are not listed", "6.3"),
            ByKernelVersion("Start unnoticed", TcxHooks::Supported(),
                            "the first start drops a few packets on each interface", "6.6")};
  } catch (const Error& error) {
    return {{kRecording, Verdict::kNo, error.what(),
             "The agent needs Linux 6.1 or later with BTF, the modules veth, macvlan, sch_tbf, sch_ingress, "
             "cls_bpf "
             "and tcp_diag, and a security policy that allows BPF."}};
  }
}

}  // namespace ripplemap

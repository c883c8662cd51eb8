#include "tests/agent/rig/fault_audit.h"

#include <net/if.h>

#include <atomic>
#include <csignal>
#include <random>
#include <set>

#include "mesh/audit/capture.h"
#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "tests/agent/rig/cpu_limit.h"
#include "tests/agent/rig/load_process.h"
#include "tests/agent/rig/resend_watch.h"
#include "tests/agent/rig/rig.h"

namespace ripplemap {
namespace {

using ripplemesh::Capture;
using ripplemesh::Segment;
using ripplemesh::VisitNode;

// Requests take under half of the budget, since they would take each credit before a reply could.
constexpr uint32_t kRequestOdds = 300;
constexpr uint32_t kReplyOdds = 6000;
constexpr int kEnoughPrimers = 22;  // two go ahead of each held packet
constexpr Micros kLease = 50 * kMillisecond;
constexpr int kKeepAliveWeight = 100;  // a connection then has 50 requests, on average
constexpr Micros kDowntime = 120 * kMillisecond;
// The credit earned while the agent was down is spent within about this long, in a burst of holds.
constexpr Micros kBurst = 150 * kMillisecond;

struct Fault {
  Micros sent = 0;
  Micros effective = 0;  // when the process was seen dead or frozen
  Micros until = 0;
};

Fault Inflict(Rig& rig, int signal) {
  Fault fault{.sent = SystemClock().Now()};
  rig.agent().Signal(signal);
  fault.effective = SystemClock().Now();
  if (signal != SIGSTOP) rig.Await("the agent's end", [&] { return rig.agent().Wait(kSecond).has_value(); });
  if (signal == SIGTERM) fault.effective = SystemClock().Now();
  SleepFor(kDowntime);
  fault.until = SystemClock().Now();
  if (signal == SIGSTOP) {
    rig.agent().Signal(SIGCONT);
  } else {
    std::filesystem::remove_all(rig.data_folder());
    rig.StartAgent();
  }
  rig.AwaitMarking();
  return fault;
}

void CompareWithFaults(const std::vector<Fault>& faults, FaultAuditResult& result) {
  for (const ripplemesh::WireHold& hold : result.wire.holds) {
    for (const Fault& fault : faults) {
      result.holds_across_faults += hold.from < fault.sent && fault.sent < hold.until ? 1 : 0;
      if (hold.from >= fault.until) continue;
      result.latest_hold_after_fault = std::max(result.latest_hold_after_fault, hold.from - fault.effective);
    }
  }
}

// A hold is under TCP's timers only while the machine runs. A stall that stretches one, or that keeps its
// client from acknowledging, draws a resend that no agent could prevent.
void ExcuseStalledHolds(ripplemesh::TimerProbe& client_probe, FaultAuditResult& result) {
  const std::vector<ripplemesh::Stall> stalls = client_probe.Finish();
  std::set<ripplemesh::SocketName> clients;
  result.late_clients += std::erase_if(result.wire.resends, [&](const ripplemesh::Resend& resend) {
    if (resend.held == 0 || !IsByStall(resend, stalls, client_probe.late_ticks())) return false;
    clients.insert(resend.client);
    return true;
  });
  result.wire.disturbed_holds -= std::min<uint64_t>(result.wire.disturbed_holds, clients.size());
}

}  // namespace

bool FaultAuditResult::Passed() const {
  return wire.PromisesKept() && wire.disturbed_holds == 0 && load.failed == 0 &&
         load.answered == wire.requests && capture_drops == 0 && latest_hold_after_fault <= kLease;
}

std::string FaultAuditResult::ToString() const {
  return fmt::format(
      "{}answered: {}; failed: {}; dropped by the capture: {}\nholds under way at a fault: {}\n"
      "latest new hold after a fault: {} us\nresends that a late client or a stall drew: {}\n",
      wire.ToString(), load.answered, load.failed, capture_drops, holds_across_faults,
      latest_hold_after_fault, late_clients);
}

FaultAuditResult RunFaultAudit(const FaultAuditOptions& options) {
  const CpuLimit limit(options.cpus);
  Rig rig;
  TestNetwork::KeepWireInOrder();
  const pb::HostPlan plan = Rig::Plan(kRequestOdds, kReplyOdds);
  rig.collector().SetPlan(plan);
  ripplemesh::WireAudit audit(
      {{Rig::kPort, ripplemesh::WireAudit::Protocol{.request_bytes = kLoadRequestBytes}}});
  const std::string filter = fmt::format("tcp port {}", Rig::kPort);
  std::atomic<int> request_primers = 0;
  std::atomic<int> reply_primers = 0;
  std::optional<Capture> client_side;
  std::optional<Capture> detours;
  VisitNode(TestNetwork::kClient,
            [&] { client_side.emplace(filter, [&](const Segment& seen) { audit.AddFromWire(seen); }); });
  VisitNode(TestNetwork::kServer, [&] {
    detours.emplace(filter, [&, wire = static_cast<int>(if_nametoindex("wire"))](const Segment& seen) {
      if (seen.ifindex != wire) audit.AddDetour(seen);
      if (seen.cut) ++(seen.to.port == Rig::kPort ? request_primers : reply_primers);
    });
  });
  ripplemesh::TimerProbe probe;
  ripplemesh::TimerProbe client_probe(kLoadPriority, kProbeSleep);
  std::vector<Answer> answers = kOneShotAnswers;
  for (int i = 0; i < (options.keep_alive ? kKeepAliveWeight : 0); ++i)
    answers.insert(answers.end(), kKeepAliveAnswers.begin(), kKeepAliveAnswers.end());
  LoadProcess load(TestNetwork::kClient,
                   {TestNetwork::kServerV4, Rig::kPort, options.rate, answers, options.prompt_clients});
  rig.StartAgent();
  rig.AwaitMarking();

  std::mt19937_64 random(options.seed);
  constexpr std::array kSignals = {SIGKILL, SIGSTOP, SIGKILL, SIGSTOP, SIGTERM};
  std::vector<Fault> faults;
  for (int i = 0; i < options.faults; ++i) {
    SleepFor(std::uniform_int_distribution<Micros>(0, kBurst)(random));
    faults.push_back(Inflict(rig, kSignals[i % kSignals.size()]));
  }
  SleepFor(kSecond);
  // How many holds the faults left time for depends on the coins, and on how late the machine's timers run.
  const bool has_enough = rig.AwaitHolds("enough holds to audit", [&] {
    return reply_primers >= kEnoughPrimers && (request_primers >= kEnoughPrimers || !options.prompt_clients);
  });

  FaultAuditResult result{.load = load.Finish(), .stalled = !has_enough};
  result.capture_drops = client_side->Finish() + detours->Finish();
  result.wire = audit.Report(probe.Finish());
  // On one CPU the clients wait for each other, and Linux then makes these with no agent at all.
  if (options.cpus == 1) {
    result.late_clients = std::erase_if(
        result.wire.resends, [](const ripplemesh::Resend& resend) { return !resend.MayBeByHost(); });
    ExcuseStalledHolds(client_probe, result);
  }
  CompareWithFaults(faults, result);
  return result;
}

}  // namespace ripplemap

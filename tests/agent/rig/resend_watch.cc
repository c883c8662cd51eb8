#include "tests/agent/rig/resend_watch.h"

#include <net/if.h>

#include <algorithm>
#include <future>

#include "mesh/lab/sandbox.h"
#include "tests/agent/rig/rig.h"

namespace ripplemap {
namespace {

constexpr Micros kEarliestProbe = 4 * kMillisecond;
constexpr Micros kLongestHold = 2750;
constexpr Micros kUnseenStall =
    3 * kProbeSleep;  // the probe may sleep into a stall, and get a turn within it

int64_t CounterOf(const char* node, const char* name) {
  return std::stoll(ShellIn(node, fmt::format("nstat -asz {0} | awk '/^{0}/ {{ print $2 }}'", name)));
}

}  // namespace

Micros TimeStalled(const std::vector<ripplemesh::Stall>& stalls, Micros from, Micros until) {
  Micros stalled = 0;
  for (const ripplemesh::Stall& stall : stalls)
    stalled += std::max<Micros>(std::min(stall.until, until) - std::max(stall.from, from), 0);
  return stalled;
}

bool IsByStall(const ripplemesh::Resend& resend, const std::vector<ripplemesh::Stall>& stalls,
               const std::vector<ripplemesh::Stall>& late_ticks) {
  const Micros sent = resend.first - resend.held;
  const Micros allowed = std::min(resend.held, kLongestHold);
  Micros timeout = kEarliestProbe;
  for (const ripplemesh::Stall& tick : late_ticks) {
    if (tick.from <= resend.first && tick.until + kProbeSleep >= sent)
      timeout = std::min(timeout, kEarliestProbe - (tick.until - tick.from));
  }
  const Micros from = std::min(sent, resend.again - timeout) + allowed;
  const Micros wait = resend.again - from;
  return TimeStalled(stalls, from, resend.again) + kUnseenStall >=
         std::max(std::min(wait, kEarliestProbe), wait / 2);
}

ResendWatch::ResendWatch(const std::string& client_node) : probe_(kLoadPriority, kProbeSleep) {
  const std::string filter = fmt::format("tcp port {}", Rig::kPort);
  const auto find_route = [&] {
    return static_cast<int>(if_nametoindex(client_node == TestNetwork::kServer ? "lo" : "wire"));
  };
  ripplemesh::VisitNode(client_node, [&] {
    capture_.emplace(filter, [this, route = find_route()](const ripplemesh::Segment& seen) {
      if (seen.ifindex == route) seen_.push_back(seen);
    });
  });
  ripplemesh::VisitNode(TestNetwork::kServer, [&] {
    detour_capture_.emplace(filter, [this, route = find_route()](const ripplemesh::Segment& seen) {
      if (seen.ifindex != route) detours_.push_back(seen);
    });
  });
}

ResendWatch::Result ResendWatch::Finish() {
  auto missed_detours = std::async(std::launch::async, [&] { return detour_capture_->Finish(); });
  const uint64_t missed = capture_->Finish() + missed_detours.get();
  Result result = {.stalls = probe_.Finish()};
  ripplemesh::WireAudit audit(
      {{Rig::kPort, ripplemesh::WireAudit::Protocol{.request_bytes = kLoadRequestBytes}}});
  for (const ripplemesh::Segment& segment : seen_) audit.AddFromWire(segment);
  for (const ripplemesh::Segment& segment : detours_) audit.AddDetour(segment);
  const ripplemesh::WireReport wire = audit.Report(result.stalls);
  result.details = wire.ToString();
  int64_t in_stalls = 0;
  for (ripplemesh::Resend resend : wire.resends) {
    // IPv6 headers don't fit in a primer, so the audit can't time those holds.
    const auto is_its_release = [&](const ripplemesh::Segment& seen) {
      return seen.to == resend.client && std::abs(seen.time - resend.first) < kUnseenStall;
    };
    if (resend.held == 0 && std::ranges::any_of(detours_, is_its_release)) resend.held = kLongestHold;
    if (IsByStall(resend, result.stalls, probe_.late_ticks())) {
      ++in_stalls;
    } else {
      result.details += fmt::format("no stall explains the resend at {}, after {} us and a hold of {} us\n",
                                    resend.again, resend.again - resend.first, resend.held);
    }
  }
  result.unexplained = static_cast<int64_t>(missed + wire.out_of_order) -
                       std::min(in_stalls, CounterOf(TestNetwork::kServer, "TcpExtTCPLossProbes"));
  for (const char* node : {TestNetwork::kServer, TestNetwork::kClient}) {
    result.unexplained += CounterOf(node, "TcpRetransSegs");
    result.details += fmt::format("{}:\n{}", node, ShellIn(node, "nstat -as"));
  }
  return result;
}

}  // namespace ripplemap

#include "tests/agent/rig/resend_watch.h"

#include <net/if.h>

#include <algorithm>

#include "mesh/audit/wire_audit.h"
#include "mesh/lab/sandbox.h"
#include "tests/agent/rig/rig.h"

namespace ripplemap {
namespace {

constexpr Micros kEarliestProbe = 4 * kMillisecond;
// The timer probe reads this for the shortest stall that can stretch a hold so far.
constexpr Micros kShortestStall = 250;
constexpr Micros kUnseenStall = 2 * kMillisecond;  // it may sleep through this much

int64_t CounterOf(const char* node, const char* name) {
  return std::stoll(ShellIn(node, fmt::format("nstat -asz {0} | awk '/^{0}/ {{ print $2 }}'", name)));
}

// Whether the client can't have had the CPU in time to acknowledge what it had got.
bool IsByStall(const ripplemesh::Resend& resend, const std::vector<ripplemesh::Stall>& stalls) {
  const Micros from = std::min(resend.first, resend.again - kEarliestProbe);
  Micros stalled = 0;
  for (const ripplemesh::Stall& stall : stalls)
    stalled += std::max<Micros>(std::min(stall.until, resend.again) - std::max(stall.from, from), 0);
  return stalled >=
         std::max(std::min(resend.again - resend.first, kEarliestProbe) - kUnseenStall, kShortestStall);
}

}  // namespace

ResendWatch::ResendWatch(const std::string& client_node) : probe_(kLoadPriority) {
  ripplemesh::VisitNode(client_node, [&] {
    const auto route = static_cast<int>(if_nametoindex(client_node == TestNetwork::kServer ? "lo" : "wire"));
    capture_.emplace(fmt::format("tcp port {}", Rig::kPort), [this, route](const ripplemesh::Segment& seen) {
      if (seen.ifindex == route) seen_.push_back(seen);
    });
  });
}

ResendWatch::Result ResendWatch::Finish() {
  const uint64_t missed = capture_->Finish();
  const std::vector<ripplemesh::Stall> stalls = probe_.Finish();
  ripplemesh::WireAudit audit(
      {{Rig::kPort, ripplemesh::WireAudit::Protocol{.request_bytes = kLoadRequestBytes}}});
  for (const ripplemesh::Segment& segment : seen_) audit.AddFromWire(segment);
  const ripplemesh::WireReport wire = audit.Report(stalls);
  const int64_t in_stalls = std::ranges::count_if(
      wire.resends, [&](const ripplemesh::Resend& resend) { return IsByStall(resend, stalls); });
  Result result = {.by_stalls = std::min(in_stalls, CounterOf(TestNetwork::kServer, "TcpExtTCPLossProbes")),
                   .stalls = stalls,
                   .details = wire.ToString()};
  result.unexplained = static_cast<int64_t>(missed + wire.out_of_order) - result.by_stalls;
  for (const char* node : {TestNetwork::kServer, TestNetwork::kClient}) {
    result.unexplained += CounterOf(node, "TcpRetransSegs");
    result.details += fmt::format("{}:\n{}", node, ShellIn(node, "nstat -as"));
  }
  return result;
}

}  // namespace ripplemap

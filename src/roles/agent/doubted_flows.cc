#include "roles/agent/doubted_flows.h"

#include <algorithm>

#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/wire_address.h"

namespace ripplemap {
namespace {

Endpoints Turned(const Endpoints& ends) {
  return {ends.server, ends.client, ends.server_port, ends.client_port};
}

}  // namespace

void DoubtedFlows::Add(const Event& event, SpanId span) {
  const bool outbound = event.side == kSideOutbound;
  Flow& flow = flows_[outbound ? FromWire(event.tuple) : Turned(FromWire(event.tuple))];
  Counts& counts = flow.spans[span];
  flow.last_span = std::max(flow.last_span, span);
  if (event.kind == kEventDelivered) {
    counts.deliveries += event.undone != 0 ? -1 : 1;
    return;
  }
  const Sender sender = outbound == (event.kind == kEventRequest) ? kHere : kThere;
  ++counts.datagrams[sender];
  counts.deliveries += sender == kHere || event.before_nat == 0;
  flow.fresh |= event.fresh_doubt != 0;
  if (event.detail != 0) flow.owner_id = event.detail;
  const Micros time = std::max(flow.last, static_cast<Micros>(event.time_ns / kNanosPerMicro));
  if (flow.last == 0) flow.first = time;
  flow.last = time;
}

DoubtedFlows::Span DoubtedFlows::Take(SpanId span) {
  Span taken;
  std::erase_if(flows_, [&](const auto& entry) {
    return (span - entry.second.last_span - 1) * kSpanLength >= kUdpFlowUs;
  });
  for (auto& [ends, flow] : flows_) {
    const Counts counts = flow.spans[span];
    flow.spans.erase(flow.spans.begin(), flow.spans.upper_bound(span));
    if (!flow.fresh && flow.last - flow.first < kShortestLife) {
      taken.left_out += counts.datagrams[kHere] + counts.datagrams[kThere];
      continue;
    }
    if (counts.datagrams[kHere] != 0)
      taken.calls.push_back({.ends = ends, .count = counts.datagrams[kHere], .owner_id = flow.owner_id});
    if (counts.datagrams[kThere] != 0 && counts.deliveries > 0)
      taken.calls.push_back({.ends = Turned(ends), .inbound = true, .count = counts.datagrams[kThere]});
  }
  return taken;
}

}  // namespace ripplemap

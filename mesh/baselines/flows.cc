#include "mesh/baselines/flows.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace ripplemesh::baselines {
namespace {

using ripplemap::Message;

void AddFlows(const ripplemap::HostSpan& span, const ripplemap::Channel& channel, std::vector<Flow>& flows) {
  const ripplemap::Micros origin = ripplemap::SpanStart(span.span);
  absl::flat_hash_map<std::pair<uint16_t, uint16_t>, absl::InlinedVector<size_t, 1>> open;
  auto reply = channel.replies.begin();
  const auto end_flows_before = [&](ripplemap::Offset limit) {
    for (; reply != channel.replies.end() && reply->at < limit; ++reply) {
      const auto waiting = open.find({reply->peer, reply->connection});
      if (waiting == open.end()) continue;
      flows[waiting->second.front()].end = origin + reply->at;
      waiting->second.erase(waiting->second.begin());
      if (waiting->second.empty()) open.erase(waiting);
    }
  };
  for (const Message& request : channel.requests) {
    end_flows_before(request.at);
    open[{request.peer, request.connection}].push_back(flows.size());
    flows.push_back({.start = origin + request.at,
                     .service = channel.service,
                     .local = channel.peers[request.peer].host == span.host});
  }
  end_flows_before(INT32_MAX);
}

}  // namespace

Flows PairMessages(const ripplemap::HostSpan& span) {
  Flows flows;
  for (const ripplemap::Channel& channel : span.channels)
    AddFlows(span, channel, channel.inbound ? flows.inbound : flows.outbound);
  std::ranges::stable_sort(flows.inbound, {}, &Flow::start);
  std::ranges::stable_sort(flows.outbound, {}, &Flow::start);
  return flows;
}

}  // namespace ripplemesh::baselines

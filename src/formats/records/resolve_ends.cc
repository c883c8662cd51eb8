// The parts of resolve.h that go by the catalog alone.
#include <tuple>

#include "formats/records/resolve.h"

namespace ripplemap {

Parties ResolveParties(const Catalog& catalog, HostId reporter, const Endpoints& ends, Direction direction,
                       bool udp) {
  const Destination to = {.address = ends.server, .port = ends.server_port, .udp = udp};
  if (direction == Direction::kOutbound) {
    const Catalog::Server server = catalog.FindServer(reporter, to);
    return {.client = reporter, .server = server.host, .service = server.service};
  }
  return {.client = direction == Direction::kInbound ? catalog.FindHost(ends.client, reporter) : reporter,
          .server = reporter,
          .service = reporter == kNoHost ? kNoService : catalog.FindService(reporter, to)};
}

void ResolveReplies(const Catalog& catalog, HostId server, Sensor sensor,
                    std::span<const ReplyRecord> replies, ReplyTrialsByClient& trials) {
  const auto route = [](const ReplyRecord& reply) {
    return std::tie(reply.ends.server_port, reply.ends.client, reply.ends.server);
  };
  for (auto first = replies.begin(), end = first; first != replies.end(); first = end) {
    while (end != replies.end() && route(*end) == route(*first)) ++end;
    // The record doesn't say which protocol it was on. If the two lead to different services, it is left out.
    const Parties tcp = ResolveParties(catalog, server, first->ends, Direction::kInbound, false);
    const Parties udp = ResolveParties(catalog, server, first->ends, Direction::kInbound, true);
    const ServiceId service = tcp.service == kNoService ? udp.service : tcp.service;
    if (tcp.client == kNoHost || service == kNoService) continue;
    if (udp.service != kNoService && udp.service != service) continue;
    std::vector<ReplyTrial>& list = trials[tcp.client];
    for (const ReplyRecord& reply : std::span(first, end)) {
      // An earlier release made trials on connections, which name no message.
      const uint32_t name =
          sensor == Sensor::kConnections ? ConnectionName(server, reply.ends.client_port) : reply.name;
      list.push_back({.service = service, .server = server, .coin = reply.coin, .name = name});
    }
  }
}

}  // namespace ripplemap

// The parts of resolve.h that go by the catalog alone.
#include <algorithm>
#include <tuple>

#include "formats/records/resolve.h"
#include "formats/records/swap_name.h"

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

namespace {

// The records have one route. Their holder is at either end of it.
void ResolveSwaps(const Catalog& catalog, HostId holder, SpanId span, std::span<const ReplyRecord> records,
                  TrialsByHost& trials) {
  const Endpoints& ends = records.front().ends;
  Parties parties = ResolveParties(catalog, holder, ends, Direction::kOutbound);
  if (parties.server == holder) parties = ResolveParties(catalog, holder, ends, Direction::kInbound);
  if (parties.server == kNoHost || parties.service == kNoService) return;
  std::vector<Swap>& swaps = trials[parties.server].swaps;
  for (const ReplyRecord& record : records) {
    // This wraps, so no stored value is undefined.
    const auto at = static_cast<int64_t>(uint64_t{record.reply_after_us} + record.start - SpanStart(span));
    const SwapName name = SwapName::Unpack(record.name);
    Coin coin = record.coin;
    if (!coin.marked) coin.held_us = std::max<Micros>(coin.hold_us - name.shortfall, 0);
    swaps.push_back({.service = parties.service,
                     .client = parties.client,
                     .holder = holder,
                     .at = static_cast<Offset>(std::clamp<int64_t>(at, -kMinute, kMinute)),
                     .handshake_us = static_cast<uint32_t>(std::min<Micros>(record.reply_after_us, kMinute)),
                     .connection = record.ends.client_port,
                     .turn = std::min(name.turn, Swap::kLastTurn),
                     .coin = coin,
                     .unheld_after_us = static_cast<uint32_t>(name.missed_after)});
  }
}

}  // namespace

void ResolveReplies(const Catalog& catalog, HostId holder, SpanId span, Sensor sensor,
                    std::span<const ReplyRecord> replies, TrialsByHost& trials) {
  const auto route = [](const ReplyRecord& reply) {
    return std::tie(reply.ends.server_port, reply.ends.client, reply.ends.server, reply.swap);
  };
  for (auto first = replies.begin(), end = first; first != replies.end(); first = end) {
    while (end != replies.end() && route(*end) == route(*first)) ++end;
    if (first->swap) {
      ResolveSwaps(catalog, holder, span, {first, end}, trials);
      continue;
    }
    // The record doesn't say which protocol it was on. If the two lead to different services, it is left out.
    const Parties tcp = ResolveParties(catalog, holder, first->ends, Direction::kInbound, false);
    const Parties udp = ResolveParties(catalog, holder, first->ends, Direction::kInbound, true);
    const ServiceId service = tcp.service == kNoService ? udp.service : tcp.service;
    if (tcp.client == kNoHost || service == kNoService) continue;
    if (udp.service != kNoService && udp.service != service) continue;
    std::vector<ReplyTrial>& list = trials[tcp.client].replies;
    for (const ReplyRecord& reply : std::span(first, end)) {
      // An earlier release made trials on connections, which name no message.
      const uint32_t name =
          sensor == Sensor::kConnections ? ConnectionName(holder, reply.ends.client_port) : reply.name;
      list.push_back({.service = service, .server = holder, .coin = reply.coin, .name = name});
    }
  }
}

}  // namespace ripplemap

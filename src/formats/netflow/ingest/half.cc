#include "formats/netflow/ingest/half.h"

#include <algorithm>

#include "formats/netflow/decode/handshake.h"
#include "formats/netflow/ingest/exporter.h"

namespace ripplemap::netflow {
namespace {

constexpr uint8_t kClosingFlags = TH_FIN | TH_RST;

// Whether the server sent more than a reset. A direction without flags, beside one with some, had no packets.
bool ShowsAnswer(const Flow& flow, bool from_client) {
  const uint8_t back = flow.reverse_tcp_flags.value_or(0);
  if ((flow.tcp_flags | back) == 0 || (from_client && !flow.reverse_tcp_flags))
    return from_client ? flow.has_reverse : flow.has_forward;
  const uint8_t flags = from_client ? back : flow.tcp_flags;
  return flags != 0 && !OnlyReset(flags);
}

}  // namespace

// A two-way record with one start gives that of the whole connection. A direction without flags, in a record
// whose other direction has some, had no packets.
Half HalfOf(size_t exporter, const Flow& flow, bool from_client, Micros now) {
  const uint8_t back = flow.reverse_tcp_flags.value_or(flow.tcp_flags);
  const bool reverse =
      flow.two_way && (from_client ? flow.tcp_flags == 0 && back != 0 : back != 0 || flow.tcp_flags == 0);
  const Micros latest = now + Exporter::kClockTolerance;
  const Micros start =
      std::min(reverse && flow.reverse_start ? *flow.reverse_start : flow.start.value_or(now), latest);
  const uint8_t flags = flow.protocol == IPPROTO_UDP ? 0 : reverse ? back : flow.tcp_flags;
  const bool udp = flow.protocol == IPPROTO_UDP;
  const bool of_client = from_client != reverse;
  const Senders senders = udp ? Senders{.client = from_client ? flow.has_forward : flow.has_reverse,
                                        .server = from_client ? flow.has_reverse : flow.has_forward}
                              : Senders{.client = of_client && (flags == 0 || (flags & TH_SYN) != 0),
                                        .server = ShowsAnswer(flow, from_client)};
  return {.of_client = of_client,
          .udp = udp,
          .senders = senders,
          .flags = flags,
          .pushed = flow.protocol == IPPROTO_TCP && ((flow.tcp_flags | back) & TH_PUSH) != 0,
          .closed = flow.ended || (flags & kClosingFlags) != 0,
          .has_end = flow.end.has_value(),
          .exporter = exporter,
          .start = start,
          .end = std::clamp(flow.end.value_or(start), start, latest)};
}

}  // namespace ripplemap::netflow

#include "formats/netflow/ingest/half.h"

#include <xxhash.h>

#include <algorithm>

#include "formats/netflow/decode/handshake.h"
#include "formats/netflow/ingest/exporter.h"

namespace ripplemap::netflow {
namespace {

constexpr uint8_t kClosingFlags = TH_FIN | TH_RST;

}  // namespace

uint64_t Fingerprint(const Endpoints& ends, uint64_t more) {
  return XXH3_64bits_withSeed(&ends, sizeof ends, more);
}

// A two-way record with one start gives that of the whole connection. A direction without flags, in a record
// whose other direction has some, had no packets.
Half HalfOf(size_t exporter, const Flow& flow, bool from_client, Micros now) {
  const uint8_t back = flow.reverse_tcp_flags.value_or(flow.tcp_flags);
  const bool reverse =
      flow.two_way && (from_client ? flow.tcp_flags == 0 && back != 0 : back != 0 || flow.tcp_flags == 0);
  const Micros latest = now + Exporter::kClockTolerance;
  const Micros start =
      std::min(reverse && flow.reverse_start ? *flow.reverse_start : flow.start.value_or(now), latest);
  const bool udp = flow.protocol == IPPROTO_UDP;
  const bool of_client = from_client != reverse;
  const bool answer = ShowsAnswer(flow, /*by_source=*/!from_client);
  uint8_t flags = udp ? 0 : reverse ? back : flow.tcp_flags;
  // A server's record without flags may be of a reset. Unless it is an answer, it passes for a part that
  // carried nothing, which starts no connection.
  if (!udp && !of_client && flags == 0 && !answer) flags = TH_ACK;
  const Senders senders =
      udp ? Senders{.client = from_client ? flow.has_forward : flow.has_reverse,
                    .server = from_client ? flow.has_reverse : flow.has_forward}
          : Senders{.client = of_client && (flags == 0 || (flags & TH_SYN) != 0), .server = answer};
  // A firewall's word that a session has begun covers no time. The next event must not pass for its repeat,
  // since only that one has the answer.
  const bool only_begins = flow.two_way && flags == 0 && !flow.end && !senders.server;
  return {.of_client = of_client,
          .udp = udp,
          .senders = senders,
          .flags = flags,
          .pushed = flow.protocol == IPPROTO_TCP && ((flow.tcp_flags | back) & TH_PUSH) != 0,
          .closed = flow.ended || only_begins || (flags & kClosingFlags) != 0,
          .has_end = flow.end.has_value(),
          .coarse = !Exporter::Times(flow),
          .exporter = exporter,
          .start = start,
          .end = std::clamp(flow.end.value_or(start), start, latest)};
}

}  // namespace ripplemap::netflow

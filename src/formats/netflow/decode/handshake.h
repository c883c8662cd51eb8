// What a record's TCP flags and times show of its connection's handshake.
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "formats/netflow/decode/flow.h"

namespace ripplemap::netflow {

// The flags of a client that asked for a connection, and never finished opening it.
inline bool OnlyAsked(uint8_t flags) { return (flags & (TH_SYN | TH_ACK | TH_PUSH | TH_FIN)) == TH_SYN; }

// The flags of a server that turned a connection down.
inline bool OnlyReset(uint8_t flags) { return (flags & (TH_SYN | TH_RST | TH_PUSH | TH_FIN)) == TH_RST; }

// Whether the record is of an attempt that failed.
inline bool Refused(const Flow& flow) {
  if (flow.denied) return true;
  if (flow.protocol != IPPROTO_TCP || flow.unclear) return false;
  const uint8_t back = flow.reverse_tcp_flags.value_or(0);
  const auto failed = [](uint8_t client, uint8_t server) {
    return OnlyAsked(client) || ((client & TH_SYN) != 0 && OnlyReset(server));
  };
  return failed(flow.tcp_flags, back) || failed(back, flow.tcp_flags);
}

// Whether one direction's flags, if any were exported, can only be from a connection that was established.
inline bool ShowsEstablished(uint8_t flags, bool from_client) {
  if (flags == 0 || (flags & (TH_PUSH | TH_FIN)) != 0) return true;
  if ((flags & TH_ACK) == 0) return false;
  return (flags & TH_SYN) != 0 ? from_client : (flags & TH_RST) == 0;
}

// Whether a TCP record proves that one of its ends, taken as the server, did more than turn its peer down.
// That end's flags decide, and its counts if it has none. A record's mere presence proves nothing.
inline bool ShowsAnswer(const Flow& flow, bool by_source) {
  const uint8_t flags = by_source ? flow.tcp_flags : flow.reverse_tcp_flags.value_or(0);
  if (flags == 0) return (by_source ? flow.counted : flow.reverse_counted) == Counted::kConnection;
  return (flags & (TH_SYN | TH_ACK | TH_PUSH | TH_FIN)) != 0 && !OnlyReset(flags);
}

// Whether it may be the first record of its connection, or of a UDP exchange.
inline bool MayOpen(const Flow& flow) { return flow.tcp_flags == 0 || (flow.tcp_flags & TH_SYN) != 0; }

// By the record alone. Only with a SYN is it sure, since an exporter may have begun to watch in mid-stream.
inline Initiator InitiatorOf(const Flow& flow) {
  using enum Initiator;
  if (OnlyAsked(flow.tcp_flags)) return kSource;
  if (OnlyAsked(flow.reverse_tcp_flags.value_or(0))) return kDestination;
  if (!MayOpen(flow)) return kUnknown;
  if (flow.initiator != kUnknown || !flow.reverse_start || flow.reverse_start == flow.start)
    return flow.initiator;
  return flow.start < flow.reverse_start ? kSource : kDestination;
}

}  // namespace ripplemap::netflow

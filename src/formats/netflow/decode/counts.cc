#include "formats/netflow/decode/counts.h"

#include <netinet/in.h>

namespace ripplemap::netflow {
namespace {
using enum Slot;

constexpr uint64_t kReset4 = 40;  // bytes, with IP's header
constexpr uint64_t kReset6 = 60;
constexpr uint64_t kPaddedReset = 46;         // Ethernet's least payload
constexpr uint64_t kLongestBarePacket = 120;  // in bytes, with IPv6 and all of TCP's options
constexpr uint64_t kMostSynsSent = 12;
constexpr uint64_t kMostCopiesSeen = 3;  // of one packet, as it crosses a host's interfaces
constexpr Micros kSoonestResend = 400 * kMillisecond;
constexpr uint64_t kLongestTunnelHeader = 128;

Counts FirstOf(const Counts& delta, const Counts& total) { return delta.any() ? delta : total; }

}  // namespace

Counts ForwardCounts(const Record& record) {
  const bool differ = record.Number(kShortest) != 0 && record.Number(kLongest) > record.Number(kShortest);
  return FirstOf({record.Number(kPackets), record.Number(kOctets), differ},
                 {record.Number(kTotalPackets), record.Number(kTotalOctets), differ});
}

Counts ReverseCounts(const Record& record) {
  return FirstOf({record.Number(kReversePackets), record.Number(kReverseOctets)},
                 {record.Number(kReverseTotalPackets), record.Number(kReverseTotalOctets)});
}

Counted Judge(const Counts& counts) {
  if (counts.packets == 0) return Counted::kUnknown;
  const uint64_t length = counts.octets / counts.packets;
  const bool alike = !counts.lengths_differ && counts.octets % counts.packets == 0 && length % 2 == 0;
  return length > (alike ? kLongestBarePacket : kPaddedReset) ? Counted::kConnection : Counted::kUnknown;
}

Counted JudgeResponder(const Record& record) {
  const uint64_t packets = record.Number(kResponderPackets);
  const uint64_t payload = record.Number(kResponderPayload);
  // In case an exporter counts headers here, against the standard.
  const bool resets =
      packets <= kMostCopiesSeen && (payload == packets * kReset4 || payload == packets * kReset6);
  // A server may only listen. A firewall ends a session at its first reset, so a second packet is no refusal.
  const bool took_data = record.Has(kFirewallEvent) && record.Number(kInitiatorPayload) > 0 && packets > 1;
  return (payload == 0 ? took_data : !resets) ? Counted::kConnection : Counted::kUnknown;
}

// Copies of a packet are alike, but a client may drop options from a SYN that it sends again.
Bulk BulkOf(const Counts& counts, const Flow& flow) {
  const uint64_t packets = counts.packets;
  const uint64_t octets = counts.octets;
  if (packets == 0) return Bulk::kUnknown;
  if (packets == 1) return Bulk::kOnePacketRepeated;
  const uint64_t length = octets / packets;
  const bool quick = flow.start && flow.end && *flow.end - *flow.start < kSoonestResend;
  if (packets > (quick ? kMostCopiesSeen : kMostSynsSent) || length > kLongestBarePacket || octets % 2 != 0)
    return Bulk::kMore;
  if (octets == 0) return Bulk::kUnknown;
  const bool alike = length % 2 == 0 && octets % packets == 0;
  if (quick) return alike ? Bulk::kOnePacketRepeated : Bulk::kMore;
  return alike && packets <= kMostCopiesSeen ? Bulk::kOnePacketRepeated : Bulk::kFewSmall;
}

bool AreOtherPackets(const Counts& in, const Counts& out, uint8_t protocol) {
  if (in.packets == 0 || out.packets == 0) return false;
  if (out.packets > in.packets) return protocol == IPPROTO_TCP;  // a datagram may leave in fragments
  if (out.octets <= in.octets) return false;
  const uint64_t growth = out.octets - in.octets;
  return out.packets < in.packets || growth % out.packets != 0 || growth / out.packets > kLongestTunnelHeader;
}

}  // namespace ripplemap::netflow

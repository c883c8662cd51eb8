#include "formats/netflow/decode/record.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "formats/netflow/decode/counts.h"
#include "formats/netflow/decode/handshake.h"

namespace ripplemap::netflow {
namespace {
using enum Slot;

constexpr int64_t kNtpToUnixSeconds = 2'208'988'800;
constexpr uint64_t kLatestMillis = uint64_t{1} << 44;  // five centuries ahead
constexpr uint64_t kFlowCreated = 1;                   // these three are firewall events
constexpr uint64_t kFlowDeleted = 2;
constexpr uint64_t kFlowDenied = 3;
constexpr uint64_t kDropped = 2;  // the top two bits of a forwarding status
constexpr int kForwardingReasonBits = 6;
constexpr uint64_t kEndDetected = 3;  // a flow's end reason

constexpr uint8_t kLaterFlags = TH_PUSH | TH_FIN | TH_RST;
constexpr uint8_t kDataFlags = TH_ACK | TH_PUSH;

// Two plain words stay in registers, where an optional would go through memory for every record.
struct Stamp {
  Micros time = 0;
  Micros unit = 0;  // 0 if the time is unknown
};

struct TimeSlots {
  Slot nanos, micros, delta, millis, uptime, seconds;
};
constexpr TimeSlots kStart = {kStartNanos,  kStartMicros, kStartDelta,
                              kStartMillis, kStartUptime, kStartSeconds};
constexpr TimeSlots kEnd = {kEndNanos, kEndMicros, kEndDelta, kEndMillis, kEndUptime, kEndSeconds};
constexpr TimeSlots kReverseStart = {kReverseStartNanos,  kReverseStartMicros, kReverseStartDelta,
                                     kReverseStartMillis, kReverseStartUptime, kReverseStartSeconds};

// NTP's seconds wrap in 2036, but counted from 1970 in 32 bits they last until 2106.
Micros FromNtp(uint64_t stamp) {
  const auto seconds = static_cast<uint32_t>((stamp >> 32) - kNtpToUnixSeconds);
  const auto fraction = static_cast<Micros>(static_cast<uint32_t>(stamp));
  return seconds * kSecond + ((fraction * kSecond + (Micros{1} << 31)) >> 32);
}

// 0 if it is no time.
Micros FromMillis(uint64_t millis) {
  return millis > kLatestMillis ? 0 : static_cast<Micros>(millis) * kMillisecond;
}

Stamp FromMicros(const Record& record, Slot slot) {
  if (record.Length(slot) != kTimevalLength) {
    const uint64_t ntp = record.Number(slot);
    return ntp == 0 ? Stamp() : Stamp{FromNtp(ntp), 1};
  }
  Cursor time({record.Bytes(slot), kTimevalLength});
  const auto seconds = time.Read<uint64_t>();
  const auto micros = time.Read<uint64_t>();
  if (seconds == 0 || seconds > UINT32_MAX || micros >= kSecond) return {};
  return {static_cast<Micros>(seconds * kSecond + micros), 1};
}

// Uptime wraps every 49.7 days, so only its difference from the uptime at export means anything.
Stamp FromUptime(uint32_t uptime, const Record& record, const Header& header, const Options& options) {
  const Micros now = header.export_time;
  uint32_t uptime_now = header.uptime_ms;
  if (header.protocol == kIpfix) {
    const Micros boot = record.Has(kBootMillis) ? FromMillis(record.Number(kBootMillis)) : options.boot;
    if (boot == 0) return {};
    uptime_now = static_cast<uint32_t>((now - boot) / kMillisecond);
  }
  // A v9 header's time has whole seconds, so each datagram's times are off by a different part of one.
  return {now - static_cast<int32_t>(uptime_now - uptime) * kMillisecond,
          header.protocol == kNetflow9 ? kSecond : kMillisecond};
}

Stamp FinestTime(const Record& record, const TimeSlots& slots, const Header& header, const Options& options) {
  if (const uint64_t ntp = record.Number(slots.nanos)) return {FromNtp(ntp), 1};
  if (record.Has(slots.micros)) {
    if (const Stamp stamp = FromMicros(record, slots.micros); stamp.unit != 0) return stamp;
  }
  if (record.Has(slots.delta))
    return {header.export_time - static_cast<uint32_t>(record.Number(slots.delta)), 1};
  if (const Micros time = FromMillis(record.Number(slots.millis))) return {time, kMillisecond};
  if (record.Has(slots.uptime)) {
    const Stamp stamp = FromUptime(record.Number(slots.uptime), record, header, options);
    if (stamp.unit != 0) return stamp;
  }
  if (const auto seconds = static_cast<uint32_t>(record.Number(slots.seconds)))
    return {seconds * kSecond, kSecond};
  return {};
}

// Whichever of the two forms is present and not zero.
bool ReadAddress(const Record& record, Slot v4, Slot v6, Address& address) {
  if (const auto number = static_cast<uint32_t>(record.Number(v4)); number != 0) {
    address = Address::FromV4(number);
    return true;
  }
  if (!record.Has(v6)) return false;
  Address read;
  std::memcpy(read.bytes.data(), record.Bytes(v6), read.bytes.size());
  if (read == Address()) return false;
  address = read;
  return true;
}

// NetObserv's agent gives SYN-ACK, FIN-ACK and RST-ACK bits of their own, in place of the usual ones. The
// first is also Accurate ECN's, which comes with a SYN or with the other bits of ECN.
uint8_t FlagsOf(uint64_t bits) {
  constexpr uint64_t kEcn = 0xc0;
  constexpr uint64_t kSynAck = 0x100;
  constexpr uint64_t kFinAck = 0x200;
  constexpr uint64_t kResetAck = 0x400;
  if (bits < kSynAck) [[likely]]
    return bits;
  if ((bits & (kSynAck | kEcn | TH_SYN)) == kSynAck) bits |= TH_SYN | TH_ACK;
  if ((bits & kFinAck) != 0) bits |= TH_FIN | TH_ACK;
  if ((bits & kResetAck) != 0) bits |= TH_RST | TH_ACK;
  return bits;
}

// Whether such a frame neither is nor wraps an IP packet.
bool HoldsNoIp(uint64_t ether_type) {
  // None given, IPv4, IPv6, three tags of VLANs, two of MPLS, PPPoE, MACsec, backbone bridging and NSH.
  constexpr std::array<uint64_t, 12> kMayCarryIp = {0,      0x0800, 0x86dd, 0x8100, 0x88a8, 0x9100,
                                                    0x8847, 0x8848, 0x8864, 0x88e5, 0x88e7, 0x894f};
  return std::ranges::count(kMayCarryIp, ether_type) == 0;
}

void SetReverse(const Counts& counts, Flow& flow) {
  flow.two_way = true;
  flow.has_reverse = counts.any();
  flow.reverse_counted = Judge(counts);
}

// By RFC 5103.
void ReadReverse(const Record& record, const Header& header, const Options& options, Flow& flow) {
  SetReverse(ReverseCounts(record), flow);
  if (record.Has(kReverseTcpFlags)) flow.reverse_tcp_flags = FlagsOf(record.Number(kReverseTcpFlags));
  const Stamp start = FinestTime(record, kReverseStart, header, options);
  if (start.unit == 0) return;
  flow.has_reverse |= !record.Has(kReversePackets, kReverseOctets, kReverseTotalPackets, kReverseTotalOctets);
  flow.reverse_start = start.time;
  flow.start = flow.start.value_or(start.time);
  flow.unit = std::max(flow.unit, start.unit);
}

void ReadOutCounts(const Record& record, Options& options, Flow& flow) {
  const Counts in = ForwardCounts(record);
  const Counts out = {record.Number(kOutPackets), record.Number(kOutOctets)};
  options.out_is_reverse |= AreOtherPackets(in, out, flow.protocol);
  if (options.out_is_reverse) SetReverse(out, flow);
}

// Whether it tells of a whole session, as an ASA's do. Palo Alto and Barracuda send events too, but one for
// each direction with that one's packets, and Huawei's one-way records have a responder's count that is
// always 0.
bool IsOfSession(const Record& record) {
  return (record.Has(kInitiatorPayload, kInitiatorPackets) &&
          record.Has(kResponderPayload, kResponderPackets)) ||
         (record.Has(kFirewallEvent) && !record.Has(kTcpFlags, kPackets, kOctets, kTotalPackets));
}

// Each event of a session repeats its start. A denied packet may be either end's, so it names no initiator.
void ReadSession(const Record& record, Flow& flow) {
  if (flow.denied) return;
  const uint64_t event = record.Number(kFirewallEvent);
  flow.ended |= event == kFlowDeleted;
  if (const Micros time = FromMillis(record.Number(kEventMillis)); time != 0 && event == kFlowCreated) {
    if (!flow.start) std::tie(flow.start, flow.unit) = std::pair(time, kMillisecond);
  } else if (time != 0 && !flow.end) {
    flow.end = time;
  }
  if (!record.Has(kInitiator)) flow.initiator = Initiator::kSource;
  if (flow.initiator == Initiator::kUnknown) return;
  const bool forth = flow.initiator == Initiator::kSource;
  flow.two_way = true;
  (forth ? flow.has_forward : flow.has_reverse) = true;
  (forth ? flow.has_reverse : flow.has_forward) =
      record.Number(kResponderPackets) > 0 || record.Number(kResponderPayload) > 0;
  (forth ? flow.reverse_counted : flow.counted) = JudgeResponder(record);
}

// Most exporters send no more.
Record Plain(const Record& record) {
  return record.Only(kSource4, kDestination4, kSourcePort, kDestinationPort, kProtocol, kTcpFlags, kPackets,
                     kOctets, kEndReason, kStartMillis, kEndMillis, kIngress, kEgress);
}

// A plain record whose fields all have their standard lengths, from an exporter that is known to merge flags.
bool IsUsual(const Layout& layout, const Options& options) {
  constexpr std::array<std::pair<Slot, size_t>, 7> kLengths = {{{kSource4, 4},
                                                                {kDestination4, 4},
                                                                {kSourcePort, 2},
                                                                {kDestinationPort, 2},
                                                                {kProtocol, 1},
                                                                {kStartMillis, 8},
                                                                {kEndMillis, 8}}};
  const Record blank = layout.Blank();
  return options.merges_flags && options.sampling.all().empty() && !layout.two_way() &&
         Plain(blank).HasSlotsOf(blank) && std::ranges::all_of(kLengths, [&](const auto& field) {
           return blank.Length(field.first) == field.second;
         });
}

// As AppendFlow, without its branches. It stops before a record that has a zero for an address, a time, its
// packets or its TCP flags.
void ReadUsualFlows(Cursor& set, Layout& layout, const Options& options, std::vector<Flow>& flows) {
  // A constant, or g++ builds it anew on the stack for each record, and copying that stalls the processor.
  static constexpr Flow kBlank = {.unit = kMillisecond};
  const auto template_id = static_cast<uint16_t>(layout.definition().id());
  for (Cursor rest = set; const std::optional<Record> record = layout.Next(rest); set = rest) {
    const auto number = [&](Slot slot, size_t length) { return ReadNumber(record->Bytes(slot), length); };
    const uint32_t source = number(kSource4, 4);
    const uint32_t destination = number(kDestination4, 4);
    const Micros start = FromMillis(number(kStartMillis, 8));
    const Micros end = FromMillis(number(kEndMillis, 8));
    const uint8_t protocol = number(kProtocol, 1);
    const uint8_t flags = FlagsOf(record->Number(kTcpFlags));
    const uint64_t packets = record->Number(kPackets);
    if (source == 0 || destination == 0 || start == 0 || end == 0 ||
        (flags == 0 && protocol == IPPROTO_TCP) || (packets == 0 && record->Has(kPackets, kOctets)))
        [[unlikely]]
      return;
    Flow& flow = flows.emplace_back(kBlank);
    flow.template_id = template_id;
    flow.sampling = options.presumed_sampling;
    flow.source = Address::FromV4(source);
    flow.real_destination = flow.destination = Address::FromV4(destination);
    flow.source_port = number(kSourcePort, 2);
    flow.real_destination_port = flow.destination_port = number(kDestinationPort, 2);
    flow.protocol = protocol;
    flow.tcp_flags = flags;
    flow.ended = record->Number(kEndReason) == kEndDetected;
    flow.one_packet = packets == 1;
    flow.start = start;
    flow.end = end;
  }
}

}  // namespace

void AppendFlow(const Record& record, const Header& header, const Options& options,
                std::vector<Flow>& flows) {
  // Clearing a flow, or copying one that was just filled in, would take as long as all the rest.
  static constexpr Flow kBlank;
  Flow& flow = flows.emplace_back(kBlank);
  const bool has_source = ReadAddress(record, kSource4, kSource6, flow.source);
  const bool has_destination = ReadAddress(record, kDestination4, kDestination6, flow.destination);
  if (!has_source || !has_destination) {  // an unspecified address takes the other's family
    const bool v4 = has_source        ? flow.source.IsV4()
                    : has_destination ? flow.destination.IsV4()
                                      : record.Has(kSource4);
    const Address unspecified = v4 ? Address::FromV4(0) : Address();
    if (!has_source) flow.source = unspecified;
    if (!has_destination) flow.destination = unspecified;
  }
  flow.source_port = record.Number(kSourcePort);
  flow.destination_port = record.Number(kDestinationPort);
  flow.protocol = record.Number(record.Has(kProtocol) ? kProtocol : kNextHeader);
  if (record.Has(kEtherType) && flow.protocol == 0 && HoldsNoIp(record.Number(kEtherType)))
    flow.protocol = kNotIp;
  flow.tcp_flags = FlagsOf(record.Number(kTcpFlags));
  flow.sampling = Plain(record).HasSlotsOf(record) && options.sampling.all().empty()
                      ? options.presumed_sampling
                      : SamplingOf(record, options.sampling, options.presumed_sampling);
  flow.denied = record.Number(kFirewallEvent) == kFlowDenied ||
                record.Number(kForwardingStatus) >> kForwardingReasonBits == kDropped;
  if (const uint64_t end = record.Number(kInitiator); end <= static_cast<uint64_t>(Initiator::kDestination))
    flow.initiator = static_cast<Initiator>(end);
  ReadAddress(record, kNatSource4, kNatSource6, flow.translated_source);
  flow.translated_source_port = record.Number(kNatSourcePort);

  if (!ReadAddress(record, kNatDestination4, kNatDestination6, flow.real_destination)) {
    flow.real_destination = flow.destination;
  }
  flow.real_destination_port = record.Number(kNatDestinationPort);
  if (flow.real_destination_port == 0) flow.real_destination_port = flow.destination_port;

  const Stamp start = FinestTime(record, kStart, header, options);
  if (start.unit != 0) flow.start = start.time;
  flow.unit = start.unit;
  if (const Stamp end = FinestTime(record, kEnd, header, options); end.unit != 0) flow.end = end.time;
  flow.ended = record.Number(kEndReason) == kEndDetected;
  const Counts counts = ForwardCounts(record);
  flow.has_forward = counts.any() || !record.Has(kPackets, kOctets, kTotalPackets, kTotalOctets);
  flow.one_packet = counts.packets == 1;
  if (flow.tcp_flags == 0 && flow.protocol == IPPROTO_TCP) flow.counted = Judge(counts);
  if (flow.tcp_flags != 0 && !options.merges_flags) flow.bulk = BulkOf(counts, flow);
}

bool CompleteFlags(std::span<Flow> flows, Options& options) {
  // A scanner's packet may have any flags.
  const auto merged = [](const Flow& flow) {
    return flow.protocol == IPPROTO_TCP && (flow.tcp_flags & TH_SYN) != 0 &&
           (flow.tcp_flags & kLaterFlags) != 0 && flow.bulk != Bulk::kOnePacketRepeated &&
           flow.bulk != Bulk::kFewSmall;
  };
  options.merges_flags = options.merges_flags || std::ranges::any_of(flows, merged);
  if (options.merges_flags) return true;
  bool clear = true;
  for (Flow& flow : flows) {
    if (flow.protocol != IPPROTO_TCP || (flow.tcp_flags & kLaterFlags) != 0) continue;
    const uint8_t handshake = flow.tcp_flags & (TH_SYN | TH_ACK);
    clear &= flow.bulk != Bulk::kUnknown || handshake != (TH_SYN | TH_ACK);
    flow.unclear = flow.bulk == Bulk::kFewSmall && handshake == TH_SYN && !flow.denied &&
                   !OnlyReset(flow.reverse_tcp_flags.value_or(0));
    if (flow.bulk != Bulk::kMore) continue;
    if (handshake == TH_SYN) flow.initiator = Initiator::kSource;
    flow.added_flags = kDataFlags & ~flow.tcp_flags;
    flow.tcp_flags |= kDataFlags;
    if (flow.reverse_tcp_flags.value_or(0) == 0 || !ShowsAnswer(flow, /*by_source=*/false)) continue;
    flow.added_reverse_flags = kDataFlags & ~*flow.reverse_tcp_flags;
    *flow.reverse_tcp_flags |= kDataFlags;
  }
  return clear;
}

[[gnu::flatten]] void ReadFlows(Cursor& set, Layout& layout, const Header& header, Options& options,
                                std::vector<Flow>& flows) {
  if (IsUsual(layout, options)) ReadUsualFlows(set, layout, options, flows);
  while (const std::optional<Record> record = layout.Next(set)) {
    if (const Record plain = Plain(*record); plain.HasSlotsOf(*record)) {
      AppendFlow(plain, header, options, flows);
    } else {
      AppendFlow(*record, header, options, flows);
    }
    Flow& flow = flows.back();
    flow.template_id = layout.definition().id();
    if (layout.two_way()) {
      ReadReverse(*record, header, options, flow);
    } else if (IsOfSession(*record)) {
      ReadSession(*record, flow);
    } else if (record->Has(kOutPackets)) {
      ReadOutCounts(*record, options, flow);
    }
    if (record->Has(kShortest) && record->Has(kTotalPackets))
      flow.sampling = Sparser(flow.sampling, options.scale.Follow(*record));
  }
}

bool LackEnds(const Record& blank, std::span<const Flow> flows) {
  if (!flows.empty() && std::ranges::all_of(flows, [](const Flow& flow) { return flow.protocol == kNotIp; }))
    return false;
  if (!blank.Has(kSource4, kSource6) || !blank.Has(kDestination4, kDestination6) ||
      !blank.Has(kProtocol, kNextHeader))
    return true;
  const bool has_ports = blank.Has(kSourcePort) && blank.Has(kDestinationPort);
  return std::ranges::any_of(flows, [&](const Flow& flow) {
    const auto unspecified = [](const Address& address) {
      return address == Address::FromV4(0) || address == Address();
    };
    return (flow.protocol == IPPROTO_TCP || flow.protocol == IPPROTO_UDP) &&
           (!has_ports || (unspecified(flow.source) && unspecified(flow.destination)));
  });
}

OptionsNews ReadOptions(const Record& record, Micros now, Options& options) {
  OptionsNews news;
  if (record.Has(kBootMillis)) options.boot = FromMillis(record.Number(kBootMillis));
  if (const std::optional<uint32_t> sampling = DeclaredSampling(record)) {
    news.sampling_changed = options.sampling.Set(
        SamplerOf(record), {.one_in = *sampling, .place = PlaceOf(record), .described_at = now});
  }
  if (const uint64_t missed =
          record.Number(kIgnoredPackets) + record.Number(kUnsentFlows) + record.Number(kUnsentPackets)) {
    if (options.missed.size() > Samplers::kMost) options.missed.clear();
    news.more_missed = std::exchange(options.missed[PlaceOf(record)], missed) != missed;
  }
  return news;
}

}  // namespace ripplemap::netflow

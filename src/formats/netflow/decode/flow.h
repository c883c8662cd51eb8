#pragma once

#include <cstdint>
#include <optional>

#include "plumbing/base/address.h"
#include "plumbing/base/time.h"

namespace ripplemap::netflow {

inline constexpr uint16_t kNetflow5 = 5;
inline constexpr uint16_t kNetflow9 = 9;
inline constexpr uint16_t kIpfix = 10;

inline bool IsProtocol(uint16_t number) {
  return number == kNetflow5 || number == kNetflow9 || number == kIpfix;
}

inline constexpr uint32_t kUnknownSampling = 0;

// How long a template sent by UDP, or a description of sampling, stands without being repeated.
inline constexpr Micros kDescriptionLife = kHour;

// What tells apart the exporting processes at one address: the source port, plus kOverTcp.
using Session = uint32_t;
inline constexpr Session kOverTcp = 1 << 16;

// Session 0 is a file's.
inline bool IsOverUdp(Session session) { return session != 0 && (session & kOverTcp) == 0; }

// Which end of a record opened its connection, if the record says.
enum class Initiator : uint8_t { kUnknown, kSource, kDestination };

// What a TCP record's counts of packets and bytes show, while its flags may be those of one packet. kFewSmall
// fits both a SYN that is sent again and a short call.
enum class Bulk : uint8_t { kUnknown, kOnePacketRepeated, kFewSmall, kMore };

// What the counts of one direction of a TCP record prove. kConnection is more than resets or SYN-ACKs could
// be.
enum class Counted : uint8_t { kUnknown, kConnection };

// The protocol of a frame that is no IP packet. IANA reserves the number.
inline constexpr uint8_t kNotIp = 255;

// One exported record: some or all of one connection, in one direction or in both.
struct Flow {
  Address source;
  Address destination;
  Address real_destination;   // after any NAT
  Address translated_source;  // all zero, like its port, unless the record gives it
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint16_t real_destination_port = 0;
  uint16_t translated_source_port = 0;
  uint16_t template_id = 0;
  uint8_t protocol = 0;
  uint8_t tcp_flags = 0;  // of all its packets together; 0 if not exported
  bool denied = false;    // by the firewall or router that exported it
  bool two_way = false;   // it covers the reverse direction too
  bool ended = false;     // the exporter says that it saw the connection end
  bool waited = false;    // for its template, so it may have come long ago
  // Whether it shows a packet in each direction. softflowd puts the lower address first, whoever sent.
  bool has_forward = true;
  bool has_reverse = false;
  bool one_packet = false;  // by its count, in the forward direction
  Bulk bulk = Bulk::kUnknown;
  bool unclear = false;  // neither flags nor counts show whether its SYN was accepted
  // If the exporter gave only first packets' flags: those that its counts show, and so were added to them.
  uint8_t added_flags = 0;
  uint8_t added_reverse_flags = 0;
  std::optional<uint8_t> reverse_tcp_flags;
  Initiator initiator = Initiator::kUnknown;
  Counted counted = Counted::kUnknown;  // it may be left unknown for a direction that has flags
  Counted reverse_counted = Counted::kUnknown;
  uint32_t sampling = 1;  // 1 packet or flow in this many was seen, or kUnknownSampling
  std::optional<Micros> start;
  std::optional<Micros> reverse_start;
  std::optional<Micros> end;  // of either direction
  Micros unit = 0;            // the finest step that the start's format allows
};

struct Header {
  Session session = 0;
  uint16_t protocol = 0;
  uint32_t domain = 0;
  uint32_t sequence = 0;
  Micros export_time = 0;
  uint32_t uptime_ms = 0;  // IPFIX has none
};

}  // namespace ripplemap::netflow

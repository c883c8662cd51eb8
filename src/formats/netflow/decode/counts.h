// What a record's counts of packets and bytes prove.
//
// Many exporters send no TCP flags, or only the first packet's, and a server that refuses a client sends
// packets too. So counts prove a connection only if no run of resets or SYN-ACKs could have given them. Such
// packets are short, of even length and all alike. journal/what-exporters-send.md has each maker's habits.
#pragma once

#include "formats/netflow/decode/flow.h"
#include "formats/netflow/decode/layout.h"

namespace ripplemap::netflow {

// One direction's. The octets include IP's header, and with some exporters Ethernet's.
struct Counts {
  uint64_t packets = 0;
  uint64_t octets = 0;
  bool lengths_differ = false;  // by the exporter's word

  bool any() const { return packets > 0 || octets > 0; }
};

// Each gives the counts since the last record, or else the totals. Open vSwitch's totals are its whole
// bridge's.
Counts ForwardCounts(const Record& record);
Counts ReverseCounts(const Record& record);

Counted Judge(const Counts& counts);
// For a record that counts the payload of a session's initiator and responder.
Counted JudgeResponder(const Record& record);
Bulk BulkOf(const Counts& counts, const Flow& flow);

// Elements 23 and 24 count the way back for Meraki and nProbe, but by IANA and for FortiGate the same packets
// as they leave. Returns whether `out` can't be some of the packets of `in`, even in a tunnel.
bool AreOtherPackets(const Counts& in, const Counts& out, uint8_t protocol);

}  // namespace ripplemap::netflow

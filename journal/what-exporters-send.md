# What exporters send, and what counts as an answer

## The problem

The decoder was written from the standards and tried on softflowd. A tester (a model) then ran Open vSwitch 3.1 and an imitation of a Cisco ASA.
With the first, a refused stranger was confirmed and ARP spoiled 38 of 42 spans. With the second, no client was confirmed and 0 of 11 outside servers were listed.
One wrong assumption was behind the worst of it: that a record from the server is an answer unless flags say otherwise.

## The rule

A TCP answer needs evidence (`ShowsAnswer`). If the server's direction has flags, they decide. If it has none, its counts must be ones that no run of resets or SYN-ACKs could give.
Those packets are at most 120 bytes long, even in length, and alike. So a mean above 120 bytes is an answer. So are an odd length and differing lengths, if the mean is above a padded reset's 46 bytes.
Everything else is `Counted::kUnknown`, and the client is listed with the doubt `HANDSHAKE`. No exporter is recognised by name: each form is told by its template's fields.

## Facts, and where we read them

"Capture" means the real exports among the tests of logstash-codec-netflow, which we printed field by field.

| Exporter | Fact | Source |
| --- | --- | --- |
| IANA | 231 and 232 count layer 4 payload, of the initiator and of the responder. | The registry's text, as quoted in four libraries |
| ASA | Events in 233 are 1 created, 2 deleted, 3 denied and 5 updated. 323 is the event's time, and 152 the flow's creation. 231 is from the source. The first event may be left out, and events may come out of order. | Cisco's ASA NetFlow Implementation Guide |
| ASA | 298 and 299 are the packets each way. Extended event 1004 denies a first packet that is no SYN, which may be a server's. So a denial names no client. | Cisco Secure Workload's guide to its connectors |
| ASA | An update and the teardown can repeat the same counts. An older ASA has 40005, and one count of bytes (85), which shows no answer. | Two captures |
| Meraki | 23 and 24 count the way back. | Cisco Secure Workload's guide |
| FortiGate | It sends one-way records without flags. 23 and 24 copy 1 and 2 (5.4.2), or are zero (5.2.1). | Two captures |
| Palo Alto | It sends "created" for each direction, the server's with SYN-ACK. Its byte counts seem to include Ethernet's header. | Capture, and PAN-OS's page of templates |
| Barracuda | It sends an event for each direction. The deltas may be zero beside totals that are not. | Capture |
| Huawei | Its one-way records have a 232 of zero, and no 231. | Capture |
| MikroTik, VMware's switch | They send one-way records with flags. MikroTik's are the first packet's. | Captures |
| OpenBSD, YAF | They have no standard flags, so counts decide. | Captures |
| Open vSwitch | 218 to 223, 85 and 86 are totals of the whole exporter, not of the flow. 25 and 26 are the flow's. Each sampled packet counts as N, and nothing declares N. Other frames have `ethernetType` and no addresses. | `ofproto-dpif-ipfix.c` |
| NetObserv | Bits 0x100, 0x200 and 0x400 stand for SYN-ACK, FIN-ACK and RST-ACK, in place of the usual ones. Its IPv6 template has 193 and no protocol. | `bpf/types.h`, `set_flags` and `pkg/exporter/ipfix.go` |
| Antrea | It has no flags, and RFC 5103's deltas and totals. | Its `network-flow-visibility.md` |
| ipfixprobe | It has RFC 5103's flags and counts. | Its header of IPFIX elements |
| VPP | Its flags take two bytes, and its template for layer 2 has `ethernetType` and no addresses. | `flowprobe.c` |

We could not confirm these:

- We ran only Open vSwitch and softflowd. The others are tested with messages that we built.
- We have no capture of Meraki or FTD, and no data records of Juniper's SRX or VMware's NSX. We don't know whether Meraki puts the initiator first, so we don't assume it.
- We found no sentence of Cisco's that the ASA leaves headers out of 232. IANA says so, and the capture's 69 bytes for a whole HTTP request agree. One to three packets of exactly 40 or 60 bytes count as resets all the same.
- From memory only: that an ASA ends a session at its first reset, and which bits Accurate ECN sets.

## What we tried or weighed

| Idea | Outcome |
| --- | --- |
| Read Open vSwitch's counts of each flag as flags, as the tester proposed | The source ruled it out. After the bridge's first connection, every record would have every flag, and the stranger would still be confirmed. |
| Keep one slot for a delta and its total | Open vSwitch's bridge total then overwrote the flow's count. The delta now wins, unless it is zero. |
| Take "flow created" to name the initiator | Palo Alto's capture has it on a server's SYN-ACK. An event names the initiator only if the template has no one-way counts or flags. |
| Always read 23 and 24 as the way back | A FortiGate's stranger would answer itself. A domain must first show counts that can't be the same packets, even with drops or a tunnel's headers. Until then a Meraki's clients are in doubt. |
| Always read bit 0x100 as SYN-ACK | A refused SYN that asks for Accurate ECN would pass for a handshake. The bit counts only without SYN, ECE and CWR. |
| Infer sampling from any factor that packet counts share | Uniform calls share one too. The factor must also divide the bytes and the steps of the bridge's total, for 32 bits' worth of records. |
| Let a teardown be a repeat of its "created" event | Where the first span was not open, the repeat was dropped with its answer, and 1 or 2 of 11 servers went missing in 6 of 8 runs. The first event now leaves nothing to repeat. |

## Results

| Run | Before | After | By which change |
| --- | --- | --- | --- |
| Open vSwitch, a refused stranger | Confirmed and admitted | In doubt, and no rules are written | Counts decide |
| Open vSwitch with ARP | 4 of 42 spans complete | 40 of 46 | `ethernetType` |
| Open vSwitch, `sampling=64` | No word of sampling | `status` says `sampled` | The shared factor |
| ASA, true clients | In doubt | Confirmed, and the stranger is not | 231, 232, 298 and 299 |
| ASA, outside servers | 0 of 11 listed | 11 of 11 | The session's initiator |

We compared `flows decode` before and after on the captures of 26 devices. Only the two ASAs differ, since their events now have end times.

## What stays in doubt

Without flags or lengths, a server whose packets average an even whole number of at most 120 bytes shows no answer. A refusal without flags is a doubt, and is not counted as refused.
A reset that carries a text of odd length passes for an answer where there are no flags. An ASA's denial of a stray packet counts as a refusal.

# Flow exports: our own decoder, and proof of completeness

## A library or not

Debian has libfixbuf. Its `ipfixDump` opened the six IPFIX captures among the sixteen that we test with, and refused
the nine raw NetFlow v5 and v9 ones. We did not try its v9 socket listener. The collector also has to keep templates on
disk, hold data that comes before its template, and know exactly when a record may be missing, which is most of the
decoder. So the decoder is ours, and fuzzed; libpcap reads captures. All sixteen decode to the values that tshark gives.

## When is an exported span complete?

An exporter seals nothing. What it does give is a sequence number and an export time. If its messages are unbroken
from before a span until its active timeout has passed, every start in the span has arrived. Anything else (a gap, an
unknown template, a wrong clock, silence) spoils all spans that were open.

Sampled and coarse records could have been sealed as incomplete, but then coverage would never see them. They are
stored as counts of connections, with no starts, so no test can read them. The same goes for a host with several
services that only a router watches: the router can't see one service call another there, and that door is what
tells a neighbour's call from the marked service's own.

Selection by a hash was at first taken for no sampling, since it has no interval. It could have been allowed, as it keeps whole flows, but
a dropped connection may be the very door that explains a ripple. So any hash short of its whole range, and any algorithm newer than those we know, counts as sampling. A filter by
property doesn't: `protocol = TCP` loses nothing, and `hosts` is already the operator's word for what the exporter sees.
Options with no selector ID once shared one entry, so an interval of 1 erased a hash, or another interface's sampling. They are now kept apart.

Only the client's direction of a connection gives a start. Merging both would cost a lookup for each record, and the
server's direction is always later.

With softflowd on each of three hosts and agents that only injected, `tests/exports` found 3 of 3 calls and no false
claim in 69 s. softflowd merges a new connection into a closed one with the same ports for as long as it remembers
that one, so the guide sets its timeouts to 1 s.

## Speed

`ripplemesh bench exports`, in millions of IPFIX records for each CPU second. Ours counts three collectors and two
synced copies. The machine was shared and overloaded (load 28 to 56 on 32 cores), so compare within a row.

| version | exporters | ours | nfcapd |
| --- | --- | --- | --- |
| first | one router | 0.99, 1.31, 1.06 | 3.9, 4.1, 4.3 |
| waiting starts packed from 56 to 20 bytes; no service lookup unless the higher port is some service's; the server's direction dropped before any host lookup; up to 4 ms between reads | one router | 2.3 | 4.6 |
| the same | 1,500 hosts | 3.7 | 4.1 |

What the profile showed, against what we guessed:

- Decoding was under a tenth of the first version's time. Appending to 1,500 growing lists, and looking up services, cost far
  more, in cache misses.
- Bit-fields in the packed record made each append read its cold cache line before writing it.
- Returning `std::optional` times stalled on store forwarding in every record.
- The first version stored only 72 to 80% of the starts, and its figures count only those. It fell behind, and until
  an exporter's tick had been measured its records counted as coarse, which cost the starts of a whole span. The tick is now judged when a span is sealed.

A router's record costs twice a host's, since it is sorted, encoded and stored for both ends. nfcapd appends it once,
in arrival order.

### From 0.9 to 1.7 times nfcapd

With 1,500 exporters, a profile of 60 million records gave 11.9 s to the ingest thread, 1.8 s to the socket's, and the rest to storing.
The ingest thread's time was about a third each for decoding, placing and sealing. These runs had 4 or 8 cores of a machine whose other cores were
busy, and nfcapd's own figure moved between 3.0 and 3.9 million, so only the ratios compare.

| step | spans | ours over nfcapd |
| --- | --- | --- |
| One counting sort groups a span's starts by channel, for merging repeats and for the encoder alike. Repeats are found by client port, in a table that is never cleared. Messages are decoded exporter by exporter, every 100 ms. The bit writer has no branches | 3 | 1.29 |
| A round's batches are handed on together | 4 | 1.41 |
| The next message is prefetched (5a10848) | 4 | 1.49, 1.50 |
| Flows are filled in place, the socket's thread takes its lock once a burst, and the run is longer, so idle seconds count less | 12 | 1.72, 1.75, 1.92 |

Before, a start was unpacked to 56 bytes, hashed to find repeats, copied into a batch, copied into a row, and hashed again into its channel.

Wrong turns:

- The prefetch at first did nothing. GCC saw a function with no effect, and removed the call; the object file had no prefetch instruction.
- Value-initializing a 104-byte flow compiled to `rep stos`. Building it on the stack kept that and added a stalled copy: 38% of the decoder.
- Measuring exporters' ticks took under 2% of the time, and we tried doing it only once a second. A test showed that a clock which turned coarse within that second went unseen, so it was dropped.

Twice nfcapd was not reached, and a router's exports stay at 1.1. In a router's run of 4 spans, the ingest thread took 5.2 s, the socket's 1.4 s, and
the threads that copy, checksum and sync on three collectors 3.1 s. nfcapd keeps one copy and doesn't sync. What is left is flat: no function has over 13% of the whole.
Storing the raw messages and decoding them in the detectors would make the collectors faster than nfcapd, but every host's reader would then decode all of a
router's records, and the work would only leave the benchmark. We didn't build it. docs/flow-exporters.md has the current figures.

# Records without standard addresses gave complete, empty spans
State: fixed

**Found by** an independent tester of the inputs (a model), with a vendor's client and server fields, with prefixes, and with raw frames. 15 of 24 spans were complete and empty at 10 connections a second.

**Cause.** A data template with none of the address and port fields was taken for something other than traffic.

**Fix.** Only an options template is that. Any data record without both addresses and the protocol is doubted as `fields missing`, and so is a TCP or UDP record whose addresses are both zero.
Sets with a reserved ID and bytes after a message's end, also skipped in silence, are doubted too. 0 of 21 spans are complete, and `/healthz` gives the cause. None of the 16 real captures has such a record.

**Test.** `Decoding.RecordsWithoutAddressesAreDoubted`.

**Cost.** An exporter that also sends data records of another kind has no complete spans until it stops.

**The cost was too high for ARP.** Open vSwitch 3.1 exports every frame, and its guests can't do without ARP: 4 of 42 spans were complete. A record whose `ethernetType` is
neither IP nor a wrapper that may hold IP is now ignored as `not TCP or UDP`, and 40 of 46 are complete. VLAN, MPLS and PPPoE frames without addresses are still doubted, as they may hide a call.
The test is `Makers.OnlyFramesThatHoldNoIpAreHarmless`.

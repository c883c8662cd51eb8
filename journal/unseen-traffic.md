# Evidence that nothing was missed

0.2.0 sealed a span as complete if it knew of no loss. Two inputs showed that this is not enough: it skipped frames with a priority tag, and another
tool could put a tcx program ahead of it. Either way it recorded nothing and said that all was well. Both are now seen, but there will be other ways past the hook, so
a span also needs a count that doesn't come from the programs.

| count | verdict |
| --- | --- |
| an interface's packets | The kernel merges and splits packets between the card and the hook, so the two never agree |
| TCP's `OutSegs` | It includes what the firewall drops and what waits for ARP in vain, so a call to a dead host would look like blindness |
| TCP's `InSegs`, UDP's `InDatagrams` | A multicast counts once for each socket, and UDP is counted only when it is read. Masqueraded replies would pad our side and hide misses |
| **IP's `InDelivers` plus `ForwDatagrams`** | Chosen. Each is counted once, just after the hook, and every error is a surplus on our side |
| **IP's `InReceives`** | Chosen beside those. It is counted ahead of the firewall, so drops hide no miss, but also ahead of IPsec |
| **TCP's own acknowledgements** | Chosen too. An ACK for bytes that we never saw proves a miss, in either direction, and for containers, whose counters we can't read |

The first three were ruled out by reading, not measured.

Dropped packets raise our lead over the kernel for good, and would pay for later misses. So the lead may fall only by 256, for packets in flight, below its best value. After
a miss it gets no new slack: with it, a steady trickle would be found in only some spans. Two stray gaps in a span are let pass, because two CPUs can update one flow's sequence number at once.

A first version left interfaces without an address alone, as 0.2.0 did, and excused their packets. That hid an unnumbered uplink, where the host's address is on loopback. Now all interfaces that
are up are watched, and only those that the operator ignores are excused. An address that only a route or a NAT rule makes local passed both counts with its requests
unrecorded. It is now learned from the first answer.

Interfaces are followed by the kernel's announcements, every 10 ms. A container's veth is then watched before its first packet, so starting a container costs no span.

What remains: UDP that leaves unseen, or enters a container unseen,
shows in none. Only the check of the hook's order covers those.

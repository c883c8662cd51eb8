# Rules guarded addresses, though services listen on hosts

State: partly fixed

**Found by** an independent tester of perimeters (a model), in three cases. The 0.3.0 docs admitted a fourth.

**How it showed.** A stranger that was refused on IPv4 got in at the same host's IPv6 and link-local addresses. Another got in at a floating address
in front of a published container port, where 800 calls had been recorded. `--egress` did nothing for a bridged container. A container's own address was open.

**Cause.** One file serves every host, so each rule named an address from the catalog, and the only egress chain was on the `output` hook.

**Fix.** The table learns which host it is on. The first packet that leaves from a listed local address puts a number into the dynamic set `here`. Rules behind that
number guard a bare port at every local address, guard listed containers where the host routes to them, and limit egress from any source
address and from container links. Hosts with equal rules share a number.

**What didn't work.** Guarding the port at every unlisted address, with no notion of the host, would cut another service with the same port
elsewhere. `fib` can't ask about an IPv4 address while it holds an IPv6 packet. Failing closed until the host is known needs every host's address in every file.
nftables looks up no constants, hence `meta mark & 0 | N`. `add @here { 1 }` loads, but nft 1.0.6 lists it as `0x1000000 [invalid type]`, which would spoil
every saved ruleset on the host; the same expression as the key lists well. The tests load the listing again.

**Tests.** `tests/operator/rules_test.py` applies 24 seeded perimeters to four hosts and a container, and tries every client, family and protocol in 14 s. It fails on 0.3.0.

**What the fix broke.** An independent tester of the fix (a model) found two regressions. A container that called its own host at the bridge's address was cut off, though the rules said `Allowed`,
since that address had become guarded and only calls to other hosts kept their unlisted sources. Now local ones do too (`Resolve.AContainerThatCallsItsOwnHostNamesItsAddress`). And on a router, `--egress` took a bridged LAN for containers.
Now a listed host's address is never a container's (`test_egress_spares_a_listed_host_that_is_only_forwarded`). An unlisted machine behind the bridge still can't be told from one. Trusting whatever comes from a bridge was the
other cure for the first, and would have opened every host whose uplink is a bridge.

The same tester found that a shared address is open where the host only translates it, as in 0.3.0. Guarding it ahead of NAT would also cut every container that calls it, since their addresses are seen before masquerading. That stays open, with a test.

**Still open**, each with a test there that is expected to fail: unlisted addresses are open between loading the rules and the host's first packet, and a container's
own address is open if the catalog lacks it. Learning that address from translated packets would outlive the container, and cut off its successor.

**Cost.** One more map lookup for each packet sent, and on a member's host a set lookup too; not measured. An uncatalogued program on a member's port, at
another address of its host, is cut off. `--dry-run` shows that if an agent records it.

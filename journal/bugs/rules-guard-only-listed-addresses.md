# Rules guarded addresses, though services listen on hosts

State: fixed, but for an unlisted container's own address, which is an assumption

**Found by** an independent tester of perimeters (a model), in three cases. The 0.3.0 docs admitted a fourth.

**How it showed.** A stranger that was refused on IPv4 got in at the same host's IPv6 and link-local addresses. Another got in at a floating address
in front of a published container port, where 800 calls had been recorded. `--egress` did nothing for a bridged container. A container's own address was open.

**Cause.** One file serves every host, so each rule named an address from the catalog, and the only egress chain was on the `output` hook.

**Fix.** The table learns which host it is on. The first packet that leaves from a listed local address puts a number into the dynamic set `here`. Rules behind that
number guard a bare port at every local address, guard listed containers where the host routes to them, and limit egress from any source
address and from container links. Hosts with equal rules share a number.

**What didn't work.** Guarding the port at every unlisted address, with no notion of the host, would cut another service with the same port
elsewhere. `fib` can't ask about an IPv4 address while it holds an IPv6 packet.
nftables looks up no constants, hence `meta mark & 0 | N`. `add @here { 1 }` loads, but nft 1.0.6 lists it as `0x1000000 [invalid type]`, which would spoil
every saved ruleset on the host; the same expression as the key lists well. The tests load the listing again.

**Tests.** `tests/operator/rules_test.py` applies 24 seeded perimeters to four hosts and a container, and tries every client, family and protocol in 14 s. It fails on 0.3.0.

**What the fix broke.** An independent tester of the fix (a model) found two regressions. A container that called its own host at the bridge's address was cut off, though the rules said `Allowed`,
since that address had become guarded and only calls to other hosts kept their unlisted sources. Now local ones do too (`Resolve.AContainerThatCallsItsOwnHostNamesItsAddress`). And on a router, `--egress` took a bridged LAN for containers.
Now a listed host's address is never a container's (`test_egress_spares_a_listed_host_that_is_only_forwarded`). Trusting whatever comes from a bridge was the
other cure for the first, and would have opened every host whose uplink is a bridge.

**A shared address that a host only translates** was open, as the same tester found. Refusing ahead of NAT would cut every container that calls it, since the records know those by their host's address.
`ct original` would turn connection tracking on, and every bit of the packet mark is some network plugin's. So a caller that isn't admitted is [tagged](fast-datagrams-to-a-shared-address.md), and is stopped after NAT if it still has its own
address (`test_a_shared_address_that_the_host_only_translates_is_guarded`).

**Before its first packet** a host leaves its unlisted addresses open. Nothing that a rule can read tells hosts apart then, so the only guard is to fail closed. We built that, and it passed the test: every host of the catalog learned a mark,
and without it a stranger's call to a guarded port at an unlisted address was dropped. We took it out again as worse than the bug. A machine that the catalog lacks, or whose listed address is on a NAT gateway, never learns the mark, so it
lost those ports for good, whatever listened there. Every file also had to name every host. The gap ends with the first report of a host's agent, if that leaves from a listed address.

**An unlisted machine behind a router's bridge** lost all its calls under `--egress`. Those that a callee has recorded are now spared, unless the router's agent claims the address. `--strict` has [more conditions](dry-run-misses-a-forwarded-client.md)
(`test_egress_spares_the_recorded_calls_of_an_unlisted_machine`). Its other calls were still cut, since the hook shows only the bridge, and a container can take any MAC address. Now a table of the bridge family tags the SYNs that come through a port
that is no veth or tap, and those are spared (`test_egress_spares_a_machine_that_is_wired_to_a_bridge_but_no_container_on_it`). Limited rules now need that family in the kernel, and each bridged frame passes two rules.

**Still open**, each with a test there that is expected to fail. In each, two hosts need opposite verdicts on one packet, and nothing that a rule can read tells them apart.

- That gap (`test_an_unlisted_address_is_guarded_before_its_host_has_sent_anything`). Take a host that is listed by IPv4, and a first packet that comes by IPv6. A rule can ask the routing table only about the packet's own addresses, and it has learned nothing yet. The same packet must pass at another machine.
  We built a probe that writes a listed address into the packet, asks the routing table, and writes the old one back. It refused the first IPv4 stranger, and the first IPv6 one got in. We left it out: it rewrites allowed packets, once for each host of the perimeter on a machine that is none of them.
- A machine that reaches a bridge through a veth or a tap, as with a VPN, looks like the host's own guest (`test_egress_spares_an_unlisted_machine_behind_a_veth`).
- A container's own address, if the catalog lacks it (`test_a_container_that_the_catalog_lacks_is_guarded_at_its_own_address`). A direct call looks the same whether the published port leads to that container or to its neighbour. Only the NAT rules say which, and no rule can read another. We built rules that tag calls to the published port, and guard whatever those are led to.
  They refused the stranger after a client's first call. It got in before that, and again after each reload. When the address went to an unguarded service, that one's direct client was cut, which no dry run could show. So we left them out.
  An address that an agent put in the file would cut such a successor until the rules are written again.

**Cost.** One more map lookup for each packet sent, and on a member's host a set lookup too; with a shared address, two more rules for each packet in and out; not measured. An uncatalogued program on a member's port, at
another address of its host, is cut off. `--dry-run` shows that if an agent records it.

**Since [the redesign](../rules-for-each-host.md).** A host's own file guards its unlisted addresses at once (`test_an_unlisted_address_is_guarded_before_its_host_has_sent_anything`). So does the shared file, which [no longer learns where it is](../rules-for-each-host.md#the-learning-is-gone).
Egress spares routed machines (`test_it_spares_the_machines_that_the_host_only_routes_for`). An unlisted container's address stays open, with a warning (`test_a_containers_own_address_is_said_to_be_open_until_the_catalog_has_it`).

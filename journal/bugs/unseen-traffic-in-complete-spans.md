# A span can be complete with traffic missing
State: open

**Found by** a reading of the journal and the docs' limits (a model).

**How it shows.** Packets that go past the agent are found by comparing its count with the kernel's. Those that a firewall drops are in the first count only, so they hide as many in the same span. UDP that leaves unseen is in no count, and two TCP gaps and
256 packets are let pass. Containers on macvlan, ipvlan, Open vSwitch or a veth with an address, and virtual machines, aren't watched at all. A service that moves into one of those falls silent in complete spans, and can lose true edges after a day.

One case in the journal, a UDP server's requests missing after a restart, was a reversed flow, and is covered by [the fix for directions](direction-guessed-at-first-sight.md).

**What we weighed, without building it.**

| idea | why not |
| --- | --- |
| Call a datagram unseen if it is delivered with no flow | So are those for redirected or closed ports, and those from ignored interfaces |
| Call each IPsec packet unseen | With an xfrm interface the plain packets are seen, and all spans would be spoiled |
| Spoil spans in which the host forwards for something unwatched | No service on a router or a hypervisor could be tested, though its own records are whole |
| Watch a veth that has an address as a container's | The second interface of a host that is itself a container looks the same |

Another tool's program ahead of the agent's, the one common way past the hook, is found separately by the hook's revision.

**Tests.** `KnownIssue.PacketsThatAFirewallDropsHideAsManyThatWentUnseenInTheSameSpan`, `AContainerBehindAVethWithAnAddressIsNeitherRecordedNorMissed`.

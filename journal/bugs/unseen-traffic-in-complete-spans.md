# A span could be complete with traffic missing
State: fixed: a service that may be in an unwatched guest is in doubt

**Found by** a reading of the journal and the docs' limits (a model).

**How it showed.** Containers on macvlan, ipvlan, Open vSwitch or a veth with an address, and virtual machines, weren't watched. A service that moved into one fell silent in complete spans, and could lose true edges after a day.
And packets that a firewall dropped hid as many that went past the agent in the same span.

**Cause.** The agent checked that it saw what the host's own IP layer took, and never that its services were where it looks. It compared its count with one that the kernel takes after the firewall.

**Fix.** The catalog says which guests matter, so only those cast doubt.

| case | now |
| --- | --- |
| A veth whose host end has only a /32 or /128, on a host that forwards and has its default route elsewhere | Watched as a container's |
| A listed container address that is a neighbour on a tap's bridge, on Open vSwitch or on another addressed veth | Spans are incomplete |
| A listed container address that sends through the host's interface though it is not local, as on macvlan and ipvlan | The same |
| A listed port whose translated replies are forwarded from such an interface | The same, for 10 minutes after the last |
| A firewall's drops | A second comparison uses `InReceives`, which is counted ahead of it |

The test machine's kernel has no ipvlan or Open vSwitch, and no virtual machine was run: a tap stands for one.

**What we weighed, without building it.**

| idea | why not |
| --- | --- |
| Call a datagram unseen if it is delivered with no flow | So are those for redirected or closed ports, and those from ignored interfaces |
| Call each IPsec packet unseen | With an xfrm interface the plain packets are seen, and all spans would be spoiled |
| Spoil spans in which the host forwards for anything unwatched | No service on a router or a hypervisor could be tested, though its own records are whole |
| Doubt every listed address that is behind no watched veth | One container that has gone would turn its host off |
| Watch every veth that has an address | The second interface of a host that is itself a container looks the same |
| Attach to taps | Before Linux 6.6 that takes the ingress qdisc, which hypervisors use |

**Tests.** `GuestTest.*`, `GuestAgentTest.SealsNoSpanAsCompleteAndSaysWhy`, `CaptureTest.AContainerBehindAVethWithAnAddressOfItsOwnIsWatched` and `PacketsThatAFirewallDropsHideNoneThatWentUnseen`.

**Still open.** A service with no port has no socket to look for (`KnownIssueOfGuests.AServiceWithNoPortInAVirtualMachineCastsDoubt`). Nor is a guest noticed behind a published port that nobody calls, behind a shared address, or on a bridge that it shares with containers.
UDP that leaves unseen is in no count, and two TCP gaps and 256 packets are let pass. Another tool's program ahead of the agent's, the one common way past the hook, is found separately by the hook's revision.

**Cost.** While the catalog lists such a service, nothing on its host is held or tested. Each forwarded packet costs one more map lookup. The plan has a new field, which old agents ignore.

**Since then.** On a host with unwatched guests, a service with no known process is listed in `coverage`, and silence removes none of its edges (`Identifying.SilenceRemovesNothingWhileTheCallersProcessIsInDoubt`). A machine on a bridge with containers counts as such a guest, and so does one on macvlan from its first packet (`GuestTest.*`). Until then it has called nobody. A transparent proxy sends from others' addresses too, and raises the same doubt.

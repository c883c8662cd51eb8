# Held packets came back changed, and were lost

State: fixed

**Found by** an independent tester of the agent (a model).

- A container asked a resolver on its own host through a cluster IP, with `br_netfilter` on, as under flannel. All 44 held queries went unanswered.
- A client addressed its frames to the network card under a bridge, and the bridge had another MAC address. All 10 held requests were dropped, and came again up to 223 ms late.

**Cause.** A request is held at an interface's ingress, and comes back by being received again. The kernel then wipes its tracking entry, extensions, route and priority, and works out its type anew. We had assumed that
a packet at ingress has none of these. But a bridge with `br_netfilter` has already tracked and translated it, so the reply left untranslated. And a bridge accepts frames for its ports' addresses, which its own receive path doesn't.

**Fix.** `bpf/round_trip.h` is asked before the coin is flipped, and for each packet that would follow a held one. At ingress, a packet must have nothing to lose, and the type that it would get again. That covers balance-alb bonds, IPsec and
tunnels with metadata by the same test, though we ran none of those. At egress, it must not be waiting for a device's IPsec.

Looking for the same mistake found that an interface that is moved into a container keeps its programs, which would send packets to whatever device has a lane's number there. Such an interface holds nothing.

Our first version refused broadcast frames, whose type is neither of the two that we had thought of. The tests of hand-built frames use them, and showed it.

**Tests.** `BridgeTest.ARequestThatTheBridgeHasTranslatedIsNotHeld`, `BridgeTest.ARequestForAnotherOfTheHostsMacAddressesIsNotHeld`, `DelayLineTest.AnInterfaceThatMovesIntoAContainerHoldsNothingThere`.
The tester's cases lose none of 2,935 queries and none of 2,611 requests.

**A regression.** With `br_netfilter`, that left no hold on any request from a bridged container to a service of its host. A TCP request is now dealt with at the container's veth, ahead of the bridge's firewall,
and the bridge's hook knows it again by its sequence number. Test: `BridgedContainerTest.ItsRequestsToItsHostAreHeldAheadOfTheBridgesFirewall`. Each packet from a bridged container takes one more look-up.

**Cost.** With `br_netfilter`, a container's SYNs and datagrams to its host are not held, nor are its requests to a cluster IP that leads there: the firewall would see them twice, the second time without their bridge port. Their replies can be held, and so can requests to containers.

# Another host's answer at a shared address was taken for a guest's
State: fixed

**Found by** an independent tester of perimeters (a model), on real processes. It came with [the check for unwatched guests](unseen-traffic-in-complete-spans.md).

**How it showed.** A host had a tap on the bridge of its network card. Once it led a container's call to a shared address on to another host, it had no complete span, and `status` said that the service ran in a virtual machine.

**Cause.** The check took each of the plan's sockets for this host's alone. Any instance may answer at a shared one, and that bridge leads to other hosts too.

**Fix.** The plan says which sockets are shared, and answers at those cast no doubt. Sparing the uplink instead would have missed the guests on it, and still doubted a guest that is listed as a host.

**Tests.** `GuestTest.AnotherHostsAnswerAtASharedAddressCastsNoDoubt`, `Catalog.APlanSaysWhichAddressesAreContainersOrShared`.

**Cost.** A guest that is reached only at a shared address is not noticed. The plan has a new field, which old agents ignore.

# A call to a container's own address is recorded at its published port

State: fixed, where the host has an agent

**Fix.** The agent's survey has each container's own addresses and ports, and [the table of instances](../one-table-of-instances.md) keeps them for the listed service that the container is. The rules guard them, so the stranger completes no call.
A port there that has its own listed calls, as for metrics, is left open, since those callers are no clients of the service. An earlier worry stands: a container that takes the address and the port is guarded as its predecessor until the rules are written again.
At first the survey gave those ports no protocol, so a UDP container stayed open, as an independent tester (a model) found.
The tests are `test_a_stranger_is_refused_at_a_containers_unlisted_address` and `Adopting.AContainerHasTheAddressOfItsWorkloadForAsLongAsItRunsThere`. The notes below are from before.

**Found by** an independent tester of the clients (a model).

**How it shows.** A stranger that the rules refuse at a published port has a route to the container's own address, and calls that. Its calls are recorded at the published port, and the next rules admit it there.

**Cause.** The agent names a container's socket as the catalog does, whichever way a call came. That is how calls between a host's containers get their service.

**Why it is open.** The stranger completed calls to the service, so it is a client by the perimeter's own rule, whatever address is recorded. With the true address and another port it would belong to no service, and a real client would be missing from
the blast radius. The hole is that rules don't guard a container's address that the catalog lacks. [An attempt to learn it failed](rules-guard-only-listed-addresses.md). While the call completes, the promise to admit every client that completed one leaves no other verdict.

**Test.** `KnownIssue.ACallToAContainersOwnAddressIsRecordedUnderItsPublishedPort`.

**Since [the redesign](../rules-for-each-host.md).** No rule can close that address, so the docs state the assumption. The answer says `NOT GUARDED` if the catalog names the container, and the dry run does if the records show it.

**Since [asking or doubting](../ask-or-doubt.md).** The test now demands what docs/owners.md states.

**A port from 32768 up.** An independent tester (a model) published a container's port 50051. Its own address stayed unguarded, since the survey and the controllers took a high port that nobody had dialed for a passing one. A published container's ports now count whatever their numbers (`Surveying.SoHasOneOnAHighPortThatIsCalledOnlyWhereItIsPublished`).

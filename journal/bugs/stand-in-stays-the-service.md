# A stand-in stayed the service after its address had left

State: fixed

**Found by** an independent tester of the clients (a model).

**How it showed.** shop's shared address was redirected to a maintenance page for 5 s, and then moved to another host. 35 s later the page's server began to call two services, and both calls were proved as shop's.
The finder showed it for [a fix that we undid](shared-address-redirected-to-its-port.md), and read that a redirect to another port had the same hole. Its script, with the page on port 8081, bore that out.

**Cause.** A name ended only when another socket of the host answered under it. Nothing on a host says that a rule has changed, or that an address has left.

**Fix.** A listed name counts only within 15 s of a reply or a TCP request under it. Messages renew it, since the kernel reports a server only once for each connection. So it is for a container's shared address.
A process that has another listed socket keeps its quiet names, or the calls of two services would pass for one's.

**Rejected,** by reading.

- Doubting only a name that was taken from a living listener misses a service that is stopped for its maintenance, and an agent that starts during it.
- Making the owner unknown would leave the stand-in unknown for good, and take a service's process though the catalog names its program.

**Cost.** A service that is listed only behind a redirect loses its process in quiet spans, as it already did before its first answer. While a host redirects anything, each inbound message costs the agent's process a hash lookup.

**Still open.** While it answers, and for 15 s more, a stand-in can't be told from the service. Requests to a stand-in container's own address are still recorded under the shared one, and held as the service's.
Ending that would also unname the direct clients of a true container, and was not tried. The end of `NorDoesOneInAContainer` shows it. A container's port on the host's own address doesn't lapse either: every quiet container would lose its service.

**What the fix broke.** An independent tester of it (a model) found that the host's own requests don't renew a name, since they are seen after NAT (`KnownIssueOfRedirects.RequestsFromItsOwnHostKeepARedirectedName`).
And once the name has lapsed, a neighbour that is listed by the same `command` has those calls listed as its own. Nothing false was proved, so we kept the fix. There was no time to try another.

**Tests.** `RedirectTest.NorDoesOneOnAnotherPort` and `NorDoesOneInAContainer`. The script now gives no false claim.

**Since then.** A redirect makes only a suspect, so a stand-in is never the service, and no name lapses. Requests to a stand-in container's own address are still recorded under the shared one. See [An address is no identity](../an-address-is-no-identity.md).

**Since [asking or doubting](../ask-or-doubt.md).** Nothing tells a stand-in container from the service's own, so docs/owners.md states the assumption, and `RedirectTest.SoIsAContainerBehindASharedAddress` demands it.

**The last part.** A shared address now names a container's socket only within 15 s of a call through it. The cost is that a true container's direct clients are listed under its own address while the shared one is idle. `RedirectTest.AStandInsOwnClientsAreNotTheServicesOnceItsAddressHasLeft` failed before that.

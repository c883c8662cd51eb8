# A container's service got the calls of another whose published port nobody dialed

State: fixed, but for a port that has never been dialed

**Found by** an independent tester (a model) of [the fix for `docker-proxy`](container-behind-docker-proxy.md), on real processes.

**How it showed.** One process in a container had two listed, published ports, web's and admin's. Only admin called ledger. A client called web at its published port, and then admin at the container's own address. A false `web calls ledger` was proved in about 35 s. Through NAT that was an older bug, and the fix had widened it to the proxy.

**Cause.** An owner's known services were taken for all of them. But only its use ties a published port to a container, so this one passed for web's alone.

**Fix.** An owner with a published port is unknown for a span if it took requests at a container's socket with no service, published name or proxy, while a service with a port of the host has no owner other than a proxy.

**Rejected.** Giving such a container none of its proxy's services would have left the way through NAT.

**Still open.** A container that is known only by its name or own address is not doubted. That was weighed and not tried: every pod with a health port would lose its calls on a node with one idle listed service. Nor are the calls to and from admin proved. Both need the NAT rules themselves, which the agent doesn't read.

**Cost.** On a host with an idle listed service, a published container's calls have no owner in spans in which an unlisted port of its own is called, as for metrics. Their proof is slower, or never comes if that is every span. Up to two more passes over the channels of a host with containers.

**What the fix broke.** An independent tester of it (a model) called such a port every 10 s. `calls_per_request` was 0.61 and 0.68 where the truth is 1, since those spans' requests still count. With a call every second nothing was proved in 90 s,
so `--strict` cut the client, and said so. The default rules admitted it. The tester advised undoing the fix, as the false edge is rarer. We kept it, since a false proof is worse than a missing one. There was no time to leave those spans out of the rate
(`SecondPort.KnownIssueAPortForMetricsCostsTheServiceTheSpansCalls`).

**Tests.** `SecondPort.*`. Expected to fail: `Resolve.KnownIssueAContainerWithNoKnownPublishedPortGetsAnUndialedOnesCalls`.

**Since then.** Any service's container is now in doubt in that case, so the false claim is gone (`Resolve.ANamedContainerIsInDoubtWhileItMayServeAPublishedPortThatNobodyDials`). The cost remains only beside a listed service that has sent nothing since the agent began. See [An address is no identity](../an-address-is-no-identity.md).

**The rate.** Calls with no owner make an edge's rate unknown, and no longer low (`Rates.AreUnknownAndNotLowWhileSomeCallsHaveNoOwner`, which needed no change). The unknown owner itself can't be mended from the records: the expected failure and `SecondPort.MayBeAnotherServicesSoTheOwnerIsUnknown` differ only in the number of an unlisted port.

**Since [Which workload has a socket](../which-workload-has-a-socket.md).** An idle listed service now has an owner, and a container keeps a published port that was dialed once, through restarts of itself and of the agent. The cost remains only beside a listed port that has no listener on the host and has never been dialed (`SocketsTest.AContainerThatIsMadeAnewHasItsPublishedPortBeforeAnybodyDialsIt`).

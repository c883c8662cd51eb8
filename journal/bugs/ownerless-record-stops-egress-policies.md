# A record with no owner could stop `--egress` policies

State: partly fixed

**Found by** [`kubernetes_system`](tests-that-fail-on-a-stalled-machine.md), twice: for a node's call to one of Ripplemap's servers, and for a datagram from CoreDNS's node. We rebuilt both as records, and did not see them again on real processes.

**Cause.** A connection with no owner was named by its source address only if it had no request. But the kernel can also miss the owner of a request, probably one that is under way when the agent starts. Any pod of the node might then have made it.

**Fix.** A request with no owner, to another machine and to no service, is listed under the pod or node that has its source address. Such a call proves nothing. One from the node's address still counts as any service's when holds are spared.

**Still open.** Such a request to a service stays unnamed, and a policy waits for a decision on it. It would be tested, and [only the kernel names a caller](../only-the-kernel-names-a-caller.md) there. Listing it under one owner and testing it under none was not tried.

**Tests.** `Pods.AnOwnerlessRequestToNoServiceIsListedUnderTheHolderOfItsAddress`, which failed before the fix. Expected to fail: `Pods.KnownIssueAnOwnerlessRequestToAServiceIsNoPods`.

The test has since failed on real processes again, for a call from a node to `ripplemap-server-2` with the doubt `name`. That is probably the open part.

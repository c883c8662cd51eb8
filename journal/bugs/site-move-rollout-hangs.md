# A collector that changed only its site was listed after the peers that wait for it

State: fixed

**Found by** an independent tester of the operator's tools (a model). The first of those peers stayed unhealthy after its restart, which stopped the roll-out.

**Cause.** Only a new address counted as an arrival.

**Fix.** A new site counts too. That alone would have [mixed the sites](moved-collector-mixes-sites.md) at every such move.

**Test.** `ClusterFolder.ListsACollectorFirstThatChangesOnlyItsSite`.

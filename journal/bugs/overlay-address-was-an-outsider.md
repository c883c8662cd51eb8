# A node's calls from its overlay's address were an outside client's

State: fixed

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** On a Node with no `podCIDR`, a call from the node to a pod elsewhere was listed twice: as its own, and as that of an unknown address.

**Cause.** The server's record was named only by the addresses that the API gives.

**Fix.** The node's agent already reports the unlisted addresses from which it calls each service. If just one node has used that address, the server's record is that node's.

**Cost.** None.

**Test.** `NodeTraffic.AnOverlaysAddressIsTheNodesWhoseAgentSawItCallFromThere`. It failed before the fix.

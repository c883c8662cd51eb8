# A dry run said that policies cut a pod which they admit

State: fixed

**Found by** `kubernetes_test`, on a busy machine.

**How it showed.** Just after a rollout, a connection from a pod that was seven seconds old was listed as blocked, with no client.

**Cause.** The records were newer than the map's leases, and the lab's nodes tell no range of pods. So the address was taken for an outsider's.

**Fix.** An unknown address that first shows after the time that the source has vouched for gets the verdict `unknown`.

**Wrong guess.** The later start of a pod's lease had just gone in, and was the first suspect. But any open lease at that address would have named its node.

**Cost.** A real outsider is `unknown` until the next version of the map.

**Test.** `WatchedPodsTest.AClientThatIsNewerThanTheLeasesMayBeAPod`.

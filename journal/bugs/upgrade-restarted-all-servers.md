# With one server away, an upgrade ended all the others at once
State: fixed

**Found by** an independent tester of Kubernetes (a model).

**How it showed.** One node was drained, and `helm upgrade` followed with a mistake in its values. The hook deleted both serving pods, and neither came back. A second drain was allowed too.
Lowering `servers.count` also failed now and then, waiting for the removed server.

**Cause.** "Not ready" was taken for "not serving", by the hook and by the disruption budget. It means that a record may have only one copy, so such a server is needed most.
The hook also took the pods that it happened to list for the servers that there should be.

**Fix.** A running server stops only once every other that the values call for has been healthy for 4 s. A pod's status outlives a dead node by most of a minute, so it counts only
while the node is seen to renew its lease. A pod that runs nothing may go at any time. One with a crashed container may go once all others have run its remaining roles for 40 s, so
an upgrade still mends an install that is broken everywhere. The budget is `IfHealthyBudget`, with `minAvailable`, since `maxUnavailable` doesn't count a server with no pod.

**A wrong guess.** I first asked for full readiness of all but new servers, and the fake cluster agreed. On the lab, an added controller became the leader, the old detectors didn't know
of it, and no two old servers were ever ready again. So while the pods differ on the cluster's size, a detector need only run. A controller that is leaving goes first.

**Cost.** An upgrade waits up to 10 s for the leases, and 4 s for each server. If all servers run but stay unhealthy, as with full disks, it stops and says which pod to delete.
The budget can't see the leases, so a drain is still allowed between the others' making their copies and Kubernetes's noticing a dead node.

**Tests.** `HooksTest.NoServingServerIsRestartedWhileAnotherIsAway`, `AMistakeStopsOneServerAndTheNextUpgradeMendsIt`, `AnUpgradeMendsAnInstallWhoseServersAreAllBroken`,
`AControllerComesAndLeavesThoughSomeDetectorsDoNotKnowOfIt`, and the seeded `Sequences`. `kubernetes_system` tries a second eviction.

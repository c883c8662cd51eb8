# A pod that waited to start was given its address for the wait

State: fixed

**Found by** an independent tester of Kubernetes (a model), in the lab.

**How it showed.** Another pod's earlier records lost their name, and a dry run blamed the waiting pod for them.

**Cause.** A lease began at `startTime`, which comes before the pod's volumes and its address.

**Fix.** It begins 5 s before the first container started, or else before the sandbox was ready.

**Rejected.** Starting it when the address shows would lose the calls of a `postStart` hook.

**Cost.** If a pod is first seen after two restarts, Kubernetes no longer tells its first run, so `startTime` still counts.

**Test.** `StartOf.IsWhenAPodThatWaitedFirstRan` and `Leasing.APodThatWaitedDoesNotHaveItsAddressForTheWait`.

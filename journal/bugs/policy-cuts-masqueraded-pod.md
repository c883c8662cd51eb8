# Policies cut a pod that called an external address or a hostPort

State: fixed

**Found by** an independent tester of Kubernetes (a model).

**How it showed.** The calls arrived from the caller's node, but the policy admitted only the caller's labels.

**Cause.** Only a NodePort was thought to hide a client behind a node's address.

**Fix.** A hostPort and an external address count too. The leases don't mark an external address, so it is told by a second address with the same port and family. Counting every Service was rejected, since every call from a node's network would then have an unknown client.

**Cost.** A workload behind two Services with the same port is treated as one with a NodePort.

**Test.** `Pods.ACallFromAnotherNodeToANodePortsPodMayBeAnyones` and `WatchedPodsTest.APodMayCallItsCalleeAtAHostPortFromAnyNode`.

# An exempt pod's new sandbox was held while its node was cut from the API server

State: fixed

**Found by** an independent tester of Kubernetes and the operator's tools (a model).

**How it showed.** The kubelet gave the pod a new address, and could tell nobody. From 20 s on its calls were held at their callees, until the link was back.

**Cause.** Only a pod with no address at all counted as one that might have an untold address. An old address passed for a current one.

**Fix.** An exempt pod on a node in doubt counts too, from when that node was last heard. Callees then spare each address that is newer than that and is no known pod's.

**The first 30 s of the cut.** Kubernetes takes 40 to 55 s to doubt a node, so a sandbox made before that was still held. A pod now waits 75 s unless the plan names it, in a rule for replies or among the pods that have told their addresses.
[Which clients may be held](../which-clients-may-be-held.md) has the other option.

**Tests.** `SparedPods.MayHaveAnyNewAddressWhileTheirKubeletIsNotHeard`, `UntoldAddressTest.APodThatThePlanDoesNotNameWaitsUntilItsNodeWouldBeInDoubt`.

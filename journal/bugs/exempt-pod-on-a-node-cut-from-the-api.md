# An exempt pod's new sandbox was held while its node was cut from the API server

State: partly fixed

**Found by** an independent tester of Kubernetes and the operator's tools (a model).

**How it showed.** The kubelet gave the pod a new address, and could tell nobody. From 20 s on its calls were held at their callees, until the link was back.

**Cause.** Only a pod with no address at all counted as one that might have an untold address. An old address passed for a current one.

**Fix.** An exempt pod on a node in doubt counts too, from when that node was last heard. Callees then spare each address that is newer than that and is no known pod's.

**Still open.** Kubernetes takes 40 to 50 s to doubt a node, so a sandbox that is made in the first 30 s of the cut can be held until then. Sparing every new pod for a minute would close that, and would put off every workload's first proofs by 40 s. It was not built.

**Tests.** `SparedPods.MayHaveAnyNewAddressWhileTheirKubeletIsNotHeard`. `PodTest.RequestsOfItsNodeAndOfANewPodAreSpared` has an expected failure for the open part.

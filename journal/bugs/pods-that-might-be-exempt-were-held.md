# The calls of pods that might be exempt were held

State: fixed

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** An exemption on a custom resource stopped holds on its pods' requests, but not on their calls. And an exempt pod that took an address at once passed for the last pod there, for as long as a hook kept its own address untold.

**Cause.** Plans spared only what was known to be exempt.

**Fix.** Pods whose owner can't be read are spared until they have a budget. While an exempt pod has no address, so are the addresses that pods have just left on its node.

**Cost.** Calls by an operator's pods are not proved until those have a budget. The seconds before the API shows the last pod's end remain.

**Test.** `SparedPods.*`. They failed before the fix.

# Every Linux node was taken to fit the image

State: fixed

**Found by** a review of what the chart assumes of Kubernetes (a model), by reading.

**How it showed.** The image has one architecture, and the scheduler doesn't look at it. So agents would crash on the arm64 nodes of a mixed cluster, and a server could be tied to one for good. With a `nodeSelector`, a server could also be tied to a node whose taint it doesn't tolerate.

**Fix.** `image.architecture` goes into every pod's selector, and into the choice of the servers' nodes. That choice now matches taints against `servers.tolerations`, where it used to guess from the presence of a selector.

**Test.** `HooksTest.ASelectedNodeIsUsableOnlyIfItsTaintsAreTolerated`. No arm64 node was at hand.

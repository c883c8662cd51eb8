# An exempt pod's calls were held while its postStart hook ran

State: fixed

**Found by** an independent tester of Kubernetes (a model), in the lab.

**How it showed.** Six of its requests were held in a minute.

**Cause.** The kubelet tells the address only after the hook, and agents spared an unknown client for just 20 s.

**Fix.** While an exempt pod has no address, plans say since when, and list the 1,000 newest pods that have one. The kernel spares any other pod that appeared since.

**Rejected.** Sparing the free addresses of its node's range needs no change in the kernel, but many network plugins tell no range. Sparing all newer clients would let one stuck pod stop the tests of all later ones.

**Cost.** While such a pod exists, each new pod changes every plan. In a larger cluster an older pod is spared too once it has been silent for 2 s, until the exempt pod has its address.

**Test.** `PodTest.RequestsOfItsNodeAndOfANewPodAreSpared` and `LeasedPlans.WhileAnExemptPodHasNoAddressPlansTellWhichPodsItIsNot`.

# An evicted pod got its address back at a failover

State: fixed

**Found by** a review of the code (a model), by reading.

**How it showed.** A finished pod with no times for its containers was taken to have ended just now.

**Cause.** The end was guessed from the time of the list.

**Fix.** It ends when its condition `PodReadyToStartContainers` turned false.

**Cost.** Kubernetes before 1.29 has no such condition, so there the address is still disputed, and names neither pod.

**Test.** `EndOf.AnEvictedPodIsWhenItsSandboxWent`.

# A new leader forgot that a relabelled pod is exempt

State: fixed

**Found by** an independent tester of Kubernetes (a model), in the lab.

**How it showed.** A pod that was relabelled out of an exempt Deployment was held once the leader had restarted.

**Cause.** Only the watch that had seen it go knew where it came from.

**Fix.** A released pod takes the limits of the workload that its name comes from, including the operator's budget. Leases also store the makers' limits, from which a new watch learns those of a pod whose maker is gone.

**Rejected.** Keeping every stored limit at a failover would have kept one that was lifted between two leaders.

**Cost.** Such a pod's limit can't be lifted until it ends.

**Test.** `FailingOver.*`.

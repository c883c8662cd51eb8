# Policies ignored a selector's expressions

State: fixed

**Found by** an independent tester of Kubernetes (a model).

**How it showed.** A Deployment selected its pods by `app In (web)`. Its policies named the label `commit` too, and the next rollout cut its calls.

**Cause.** The watch read only `matchLabels`, and the writer took a missing selector for a Job's.

**Fix.** An `In` with one value fixes its label. The leases can't hold other expressions, so a workload whose selector fixes no label is still selected by its pods' labels, but now with `MAY CUT`.

**Cost.** None.

**Test.** `EstateTest.AnExpressionWithOneValueFixesItsLabel` and `WatchedPodsTest.ADeploymentWhoseSelectorFixesNoLabelIsWarnedOf`.

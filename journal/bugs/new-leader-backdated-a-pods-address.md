# A new leader gave a restarted pod its address for a time when another had it

State: fixed

**Found by** an independent tester of Kubernetes (a model).

**How it showed.** A pod's third sandbox got an address that db had used. After a failover, db's records of that time had no name.

**Cause.** Only the watch remembered the ID of a later sandbox's lease. A new one reported the pod under its bare UID, which is the first lease's, so the present address began where that had ended.

**Fix.** A new watch goes on with the open lease that it inherits.

**Cost.** None.

**Test.** `EstateTest.ANewWatchGoesOnWithTheLeaseOfAPodsLatestSandbox`. It failed before the fix.

# `health` forgot a silent host

State: fixed

**Found by** a review of the design, and shown by an independent tester of the core (a model).

**How it showed.** With one of a caller's two agents down, a restart of the controller turned `?` into half the rate.

**Cause.** Only a host that had reported to this shard in the last ten minutes could make a rate unknown.

**Fix.** A rate is unknown until every host on which the catalog has the caller is reporting. The row with no caller waits for the hosts that were saved with it, and for those that have reported since the save.

**Cost.** A service with an instance on a host that nothing watches has no figures. The answer names the host, and still says if connections are failing.

**Test.** `HealthBookTest.AfterAFailoverARateWaitsForEveryHost`.

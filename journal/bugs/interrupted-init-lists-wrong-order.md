# After a failed `init`, the next run listed the new node late

State: fixed

**Found by** an independent tester of the operator's tools (a model). The roll-out then hung at the first collector, which waited for the new one.

**Cause.** Who arrives was worked out from the configs, which the failed run had already rewritten.

**Fix.** Before it writes any node, `init` adds the arrivals to the file `unlisted`, which already kept the changed folders through a failure.

**Test.** `ClusterFolder.ListsANewCollectorFirstAfterAFailedRun`.

# A back end was called an entry point

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Its only caller had a pool, and a flow exporter in place of an agent.

**Cause.** The pool opened no connection, so its rate was taken for 0, and the requests for those of users.

**Fix.** A pool's rate with no upper end is only a lower end.

**Test.** `Bounds.APoolThatNobodyCountsMayBringAllOfAServersRequests`.

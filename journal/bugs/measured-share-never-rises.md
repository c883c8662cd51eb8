# A measured share stayed when more requests waited

State: fixed

**Found by** an independent tester of the answers (a model).

**How it showed.** The share of a service's requests that call a database rose from 30% to 100%. Ten minutes later `blast-radius` still gave a measured 30%.

**Cause.** The share is fixed at the proof, and dropped only if today's calls are known to be too few. By reading, it lasts until the retest.

**Fix.** The calls for each request are now measured with the share, and stored as `waits.calls_per_request`. The share counts as measured only while today's calls are known to be at most a fifth more. Otherwise the row has the estimate from today's rates.

**Cost.** An older proof is taken to have had one call in each calling request, so where requests make several, its share is an estimate until the retest. If more requests call and each makes fewer calls, no rate shows that, and the share still lasts until the retest.

**Test.** `BlastRadius.AShareIsMeasuredOnlyWhileItsCallsAreAsManyAsTheyWere`, and `EngineTest.AWaitTellsHowManyRequestsCallAndNotHowManyCallsTheyMake` for the new figure.

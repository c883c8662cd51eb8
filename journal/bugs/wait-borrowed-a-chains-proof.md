# A `waits` borrowed the proof of a chain

State: fixed

**Found by** an independent tester of the map's claims (a model).

**How it showed.** `web` waited for `db` through `orders`, and also called `db` in the background. After a restart, that call got `waits`, with the chain's statistic.

**Cause.** A `depends` proof was copied to the direct call if no other chain had been used since. The proof was saved and the graph of calls was not, so after a restart no chain was known.

**Fix.** The copying is deleted. Every stored `waits` and `depends` of 0.4.0 is stale at the upgrade, and is tested again.

**Cost.** On 120 simulated services after an hour, 82 waits are proved where 112 were.

**Test.** `Depends.LendsItsProofToNoWaitAndStoresEachStep` and `SavedStateTest.WaitsAndDependenciesUnderOlderRulesAreStale`.

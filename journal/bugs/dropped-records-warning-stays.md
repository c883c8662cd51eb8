# `status` said "dropped records" until the agent restarted

State: fixed

**Found by** an independent tester of the core (a model). The case was rebuilt from the finder's summary, in a unit test only.

**Cause.** A count since the agent's start was read as its present state.

**Fix.** The agent also says how long ago the count rose, and `status` shows the problem for 10 minutes, as the alert does. Holds over 5 ms stay listed on purpose: they break a promise.

**Test.** `SiteHealth.DroppedRecordsAreAProblemForTenMinutes` fails without the fix.

**Cost.** One more field in an agent's health. An older agent's warning still stays.
